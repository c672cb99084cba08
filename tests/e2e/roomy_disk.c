// Preloaded into every node, so that no test depends on what else the machine keeps on its disk.
// Neap judges a disk by the share that is free. This leaves the free bytes as they are, and reports
// a disk of at most twice that size. The small disks that tests make, in order to fill them, are
// left alone.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>

int statvfs(const char* path, struct statvfs* status) {
  const int result = ((__typeof__(&statvfs))dlsym(RTLD_NEXT, "statvfs"))(path, status);
  if (result == 0 && status->f_blocks * status->f_frsize > 8ULL << 30 &&
      status->f_blocks > 2 * status->f_bavail) {
    status->f_blocks = 2 * status->f_bavail;
  }
  return result;
}
