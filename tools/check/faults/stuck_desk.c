// Preloaded into a node. While the file that NEAP_STICK names is there, one of its desks is stuck.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

static void StickIfTold(void) {
  static atomic_flag one_is_stuck;
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  if (strcmp(thread, "annex") != 0 || atomic_flag_test_and_set(&one_is_stuck)) return;
  while (access(getenv("NEAP_STICK"), F_OK) == 0) usleep(5000);
  atomic_flag_clear(&one_is_stuck);
}

int epoll_wait(int set, struct epoll_event* events, int most, int limit_ms) {
  StickIfTold();
  return ((__typeof__(&epoll_wait))dlsym(RTLD_NEXT, "epoll_wait"))(set, events, most, limit_ms);
}
