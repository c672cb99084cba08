// Preloaded into a node. While the file that NEAP_AILMENT names is there, it holds a number and a
// path. Each sync under that path takes so many milliseconds longer, or fails if that is negative.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int Fails(int file) {
  FILE* ailment = fopen(getenv("NEAP_AILMENT"), "re");
  if (ailment == NULL) return 0;
  int delay_ms = 0;
  char under[PATH_MAX] = "", link[32], path[PATH_MAX] = "";
  const int fields = fscanf(ailment, "%d %4095[^\n]", &delay_ms, under);
  fclose(ailment);
  snprintf(link, sizeof(link), "/proc/self/fd/%d", file);
  if (fields != 2 || readlink(link, path, sizeof(path) - 1) < 0) return 0;
  if (strncmp(path, under, strlen(under)) != 0) return 0;
  if (delay_ms > 0) usleep(1000 * delay_ms);
  errno = EIO;
  return delay_ms < 0;
}

int fdatasync(int file) { return Fails(file) ? -1 : REAL(fdatasync)(file); }

int fsync(int file) { return Fails(file) ? -1 : REAL(fsync)(file); }
