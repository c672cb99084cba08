/* The file $CLOCKS holds a pid, or -1 for all, and the nanoseconds to add to its wall clock and to
 * its other clocks. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long *set, self;
__attribute__((constructor)) static void init(void) {
  int fd = open(getenv("CLOCKS"), O_RDONLY);
  set = mmap(0, 24, PROT_READ, MAP_SHARED, fd, 0), self = getpid(), close(fd);
}
int clock_gettime(clockid_t clock, struct timespec* now) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, now);
  if (!set || (set[0] != self && set[0] != -1) || clock == CLOCK_PROCESS_CPUTIME_ID ||
      clock == CLOCK_THREAD_CPUTIME_ID)
    return result;
  long ns = now->tv_sec * 1000000000 + now->tv_nsec +
            set[clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? 1 : 2];
  return now->tv_sec = ns / 1000000000, now->tv_nsec = ns % 1000000000, result;
}
