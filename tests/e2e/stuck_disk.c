// Preloaded into one node, so that making a folder whose path has "stuck" in it never returns.
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int mkdir(const char* path, mode_t mode) {
  while (strstr(path, "/stuck") != NULL) pause();
  return mkdirat(AT_FDCWD, path, mode);
}
