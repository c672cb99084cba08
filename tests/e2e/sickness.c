// Preloaded into one node to give it a wrong clock, slow fsyncs and a nearly full disk.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = REAL(clock_gettime)(clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 90 * 60;
  return result;
}

int fdatasync(int file) {
  usleep(150 * 1000);
  return REAL(fdatasync)(file);
}

// One part in twenty is free, and that is still room enough to take writes.
int statvfs(const char* path, struct statvfs* status) {
  const int result = REAL(statvfs)(path, status);
  status->f_blocks = 20 * status->f_bavail;
  return result;
}
