/* Host i dials from 127.0.1.(i+1). */
#define _GNU_SOURCE
#include <netinet/in.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int self = -1;
__attribute__((constructor)) static void init(int count, char** words) {
  for (int i = 3; i < count; i++)
    if (strstr(words[i], "config/host-")) self = atoi(strstr(words[i], "config/host-") + 12);
}
int connect(int fd, const struct sockaddr* to, socklen_t size) {
  struct sockaddr_in own = {AF_INET, 0, {htonl(0x7f000101 + self)}};
  if (self >= 0 && to->sa_family == AF_INET) bind(fd, (void*)&own, sizeof own);
  return syscall(SYS_connect, fd, to, size);
}
