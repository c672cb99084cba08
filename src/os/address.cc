#include "os/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <memory>

namespace neap::os {
namespace {

Result<std::vector<SocketAddress>> LookUp(const std::string& host, std::uint16_t port, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &first)) {
    return Fail(ErrorKind::kUnavailable, "cannot look up {}: {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  std::vector<SocketAddress> found;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = found.emplace_back();
    address.size = entry->ai_addrlen;
    std::memcpy(&address.storage, entry->ai_addr, address.size);
  }
  return found;
}

}  // namespace

Result<HostPort> SplitAddress(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  std::string host(address.substr(0, colon));
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  int port = 0;
  if (colon == std::string_view::npos || !(bracketed ? IsIpAddress(host) : IsHostName(host)) ||
      !absl::SimpleAtoi(std::string(address.substr(colon + 1)), &port) || port < 1 ||
      port > UINT16_MAX) {
    return Fail(ErrorKind::kInvalid, "'{}' is not an address such as 10.0.0.5:7400", address);
  }
  return HostPort{std::move(host), static_cast<std::uint16_t>(port)};
}

Address JoinAddress(const HostPort& parts) {
  const bool ipv6 = parts.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", ipv6 ? "[" + parts.host + "]" : parts.host, parts.port);
}

bool IsIpAddress(const std::string& host) { return LookUp(host, 0, AI_NUMERICHOST).has_value(); }

bool IsHostName(std::string_view host) {
  return !host.empty() && absl::ascii_isalnum(host.front()) &&
         std::ranges::all_of(host, [](char c) {
           return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
         });
}

bool IsLoopback(std::string_view address) {
  const Result<HostPort> parts = SplitAddress(address);
  const std::optional<SocketAddress> found = parts ? ResolveLocally(*parts) : std::nullopt;
  if (!found) return false;
  if (found->storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(found->get())->sin6_addr);
  }
  const in_addr ip = reinterpret_cast<const sockaddr_in*>(found->get())->sin_addr;
  return ntohl(ip.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::optional<SocketAddress> ResolveLocally(const HostPort& parts) {
  const auto found =
      LookUp(parts.host == "localhost" ? "127.0.0.1" : parts.host, parts.port, AI_NUMERICHOST);
  return found ? std::optional(found->front()) : std::nullopt;
}

Result<std::vector<SocketAddress>> Resolve(const HostPort& parts) {
  return LookUp(parts.host, parts.port, 0);
}

}  // namespace neap::os
