/* Host i dials host j at the port $BASE + 100 + 6 i + j. The file $STOOD has, for each host, how long its clocks have stood still. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *stood;
static int self = -1, base;
__attribute__((constructor)) static void init(int count, char **words) {
  for (int i = 3; i < count; i++) if (!strcmp(words[1], "serve") && strstr(words[i], "config/host-")) self = atoi(strstr(words[i], "config/host-") + 12);
  if (self < 0) return;
  int fd = open(getenv("STOOD"), O_RDONLY);
  stood = mmap(0, 64, PROT_READ, MAP_SHARED, fd, 0), base = atoi(getenv("BASE")), close(fd);
}
int connect(int fd, const struct sockaddr *to, socklen_t size) {
  struct sockaddr_in via;
  if (self >= 0 && to->sa_family == AF_INET) {
    via = *(struct sockaddr_in *)to;
    int at = ntohs(via.sin_port) - base;
    if (at >= 0 && at < 3 * atoi(getenv("HOSTS")) && at % 3 == 2)
      via.sin_port = htons(base + 100 + 6 * self + at / 3), via.sin_addr.s_addr = htonl(INADDR_LOOPBACK), to = (void *)&via;
  }
  return syscall(SYS_connect, fd, to, size);
}
int clock_gettime(clockid_t clock, struct timespec *now) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, now);
  if (!stood || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID || clock < 0) return result;
  long ns = now->tv_sec * 1000000000 + now->tv_nsec - stood[self];
  return now->tv_sec = ns / 1000000000, now->tv_nsec = ns % 1000000000, result;
}
