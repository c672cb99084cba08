// Preloaded into one node, so that making a folder whose path has "stuck" in it never returns. Nor
// does asking about the file system of one with "remote".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

int mkdir(const char* path, mode_t mode) {
  while (strstr(path, "/stuck") != NULL) pause();
  return mkdirat(AT_FDCWD, path, mode);
}

int statvfs(const char* path, struct statvfs* status) {
  while (strstr(path, "/remote") != NULL) pause();
  int (*next)(const char*, struct statvfs*) = dlsym(RTLD_NEXT, "statvfs");
  return next(path, status);
}
