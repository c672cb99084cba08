// Preloaded into a cluster on loopback, so that a relay can stand between its hosts. A connection
// to one of the ports in NEAP_BENCH_DETOUR, such as ",7710,7713,", goes to that port of 127.0.0.2.
#include <arpa/inet.h>
#include <dlfcn.h>

#include <cstdlib>
#include <cstring>
#include <string>

// NOLINTNEXTLINE(readability-*): the name and parameters are the C library's.
extern "C" int connect(int socket, const sockaddr* to, socklen_t size) {
  static const auto real = reinterpret_cast<decltype(&connect)>(dlsym(RTLD_NEXT, "connect"));
  const char* const ports = std::getenv("NEAP_BENCH_DETOUR");
  if (ports == nullptr || to->sa_family != AF_INET) return real(socket, to, size);
  sockaddr_in address{};
  std::memcpy(&address, to, sizeof(address));
  const std::string port = "," + std::to_string(ntohs(address.sin_port)) + ",";
  if (std::strstr(ports, port.c_str()) != nullptr) {
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 1);
  }
  return real(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}
