// Preloaded to give the name "twice" two addresses on loopback: 127.0.0.9, and then 127.0.0.1.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints,
                struct addrinfo** found) {
  __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (name == NULL || strcmp(name, "twice") != 0 || (hints->ai_flags & AI_NUMERICHOST)) {
    return real(name, port, hints, found);
  }
  const int first = real("127.0.0.9", port, hints, found);
  return first != 0 ? first : real("127.0.0.1", port, hints, &(*found)->ai_next);
}
