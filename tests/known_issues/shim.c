/* Fails the calls that the rules in the file $FAULTS name, and adds $SKEW_S seconds to the wall
 * clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
enum {
  WRITE = 1,
  SYNC = 2,
  READ = 4,
  RENAME = 8,
  UNLINK = 16,
  CREATE = 32,
  SYNC_FOLDER = 64,
  OPEN = 128
};
enum { FAIL, SHORT, DONE_ANYWAY, DROP_NOW, DROP_LATER, NONE = -1 };
static volatile struct {
  int calls, how, error, left, permille, hits;
  char path[104];
}* rules;
static long skew;
static __thread struct {
  int fd;
  off_t at;
  size_t size;
} last;
static __thread int error;
__attribute__((constructor)) static void init(void) {
  if (getenv("SKEW_S")) skew = atol(getenv("SKEW_S"));
  int fd = getenv("FAULTS") ? syscall(SYS_openat, AT_FDCWD, getenv("FAULTS"), O_RDWR) : -1;
  if (fd >= 0) rules = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), close(fd);
}
static char* name(int fd, char* to) {
  char link[40];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, to, 511);
  return to[n < 0 ? 0 : n] = 0, to;
}
static int fault(int call, int fd, const char* path) {
  char text[512];
  for (int i = 0; rules && i < 32; i++) {
    if (!(rules[i].calls & call) || rules[i].left <= 0) continue;
    if (!path) path = name(fd, text);
    if (!strstr(path, (char*)rules[i].path) || random() % 1000 >= rules[i].permille) continue;
    if (__sync_fetch_and_sub(&rules[i].left, 1) <= 0) continue;
    __sync_fetch_and_add(&rules[i].hits, 1);
    return error = rules[i].error, rules[i].how;
  }
  return NONE;
}
#define REFUSE return errno = error, -1
#define CALL(call, fd, path, ...)                               \
  int how = fault(call, fd, path);                              \
  if (how == NONE || how == SHORT) return syscall(__VA_ARGS__); \
  if (how == DONE_ANYWAY) syscall(__VA_ARGS__);                 \
  REFUSE
#define PART (how == SHORT ? (size + 1) / 2 : size)
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) {
  if (last.fd == fd && last.at + last.size == at && last.size)
    last.size += size;
  else
    last.fd = fd, last.at = at, last.size = size;
  int how = fault(WRITE, fd, 0);
  if (how == NONE) return syscall(SYS_pwrite64, fd, from, size, at);
  size_t part = how == SHORT && size >= 8192 ? size / 8192 * 4096 : (size + 1) / 2;
  if (how == SHORT) return last.size -= size - part, syscall(SYS_pwrite64, fd, from, part, at);
  if (how == DONE_ANYWAY) syscall(SYS_pwrite64, fd, from, part, at); /* a torn write */
  REFUSE;
}
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  CALL(READ, fd, 0, SYS_pread64, fd, to, PART, at);
}
ssize_t read(int fd, void* to, size_t size) { CALL(READ, fd, 0, SYS_read, fd, to, PART); }
ssize_t preadv2(int fd, const struct iovec* to, int count, off_t at, int flags) {
  if (fault(READ, fd, 0) != NONE) return errno = flags & RWF_NOWAIT ? EAGAIN : error, -1;
  return syscall(SYS_preadv2, fd, to, count, at, 0, flags);
}
static int synced(int fd) { /* A sync that fails may lose what this thread wrote last, at once or
                               when the test says. */
  int how = fault(SYNC, fd, 0);
  size_t size = last.fd == fd ? last.size : 0;
  last.size = 0;
  if (how == DROP_NOW && size) {
    void* zeros = calloc(size, 1);
    syscall(SYS_pwrite64, fd, zeros, size, last.at);
    free(zeros);
  }
  if (how == DROP_LATER && size) {
    char text[512], list[600];
    snprintf(list, sizeof list, "%s.dropped", getenv("FAULTS"));
    int to = syscall(SYS_openat, AT_FDCWD, list, O_WRONLY | O_CREAT | O_APPEND, 0600);
    dprintf(to, "%ld %zu %s\n", (long)last.at, size, name(fd, text)), close(to);
  }
  return how == NONE || how == SHORT;
}
int fdatasync(int fd) {
  if (synced(fd)) return syscall(SYS_fdatasync, fd);
  REFUSE;
}
int sync_file_range(int fd, off64_t at, off64_t size, unsigned flags) {
  if (synced(fd)) return syscall(SYS_sync_file_range, fd, at, size, flags);
  REFUSE;
}
int fsync(int fd) { CALL(SYNC_FOLDER, fd, 0, SYS_fsync, fd); }
int rename(const char* from, const char* to) {
  CALL(RENAME, -1, from, SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}
int unlink(const char* path) { CALL(UNLINK, -1, path, SYS_unlinkat, AT_FDCWD, path, 0); }
int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  int how = fault(flags & O_CREAT ? CREATE : OPEN, -1, path);
  if (how == NONE || how == SHORT) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  REFUSE;
}
static const char* under(int at, const char* path, char* to) {
  if (at == AT_FDCWD || *path == '/') return path;
  name(at, to);
  return strcat(strcat(to, "/"), path);
}
int renameat(int at, const char* from, int to_at, const char* to) {
  char full[1100];
  CALL(RENAME, -1, under(at, from, full), SYS_renameat, at, from, to_at, to);
}
int unlinkat(int at, const char* path, int flags) {
  char full[1100];
  CALL(UNLINK, -1, under(at, path, full), SYS_unlinkat, at, path, flags);
}
int openat(int at, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  char full[1100];
  int how = fault(flags & O_CREAT ? CREATE : OPEN, -1, under(at, path, full));
  if (how == NONE || how == SHORT) return syscall(SYS_openat, at, path, flags, mode);
  REFUSE;
}
int clock_gettime(clockid_t clock, struct timespec* now) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += skew;
  return result;
}
