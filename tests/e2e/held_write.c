// Preloaded into one node. While the file $HOLD exists, a write to its log waits just before it is
// made, and links that file's name to $HELD.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  char link[64];
  char path[4096] = "";
  (void)snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (access(getenv("HOLD"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, "/log/") != NULL) {
    (void)!symlink(path, getenv("HELD"));
    while (access(getenv("HOLD"), F_OK) == 0) usleep(1000);
  }
  return syscall(SYS_pwrite64, file, bytes, size, offset);
}
