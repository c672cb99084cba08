#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char path[300];
  sprintf(path, "%s.%d", getenv("SLOW"), getpid());
  if (!access(path, F_OK)) usleep(500000);
  return syscall(SYS_fdatasync, fd);
}
