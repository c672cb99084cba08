#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char link[40], path[512];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t size = readlink(link, path, 500);
  path[size < 0 ? 0 : size] = 0;
  char* log = strstr(path, "/log/");
  if (log && strcpy(log, ".slow") && access(path, F_OK) == 0) usleep(200000);
  return syscall(SYS_fdatasync, fd);
}
