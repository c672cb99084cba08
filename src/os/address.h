// os/address.h: addresses as text ("10.0.0.5:7400", "[::1]:7400", "db7:7400") and for sockets.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace neap::os {

struct HostPort {
  std::string host;
  std::uint16_t port = 0;
};

Result<HostPort> SplitAddress(std::string_view address);
[[nodiscard]] Address JoinAddress(const HostPort& parts);

[[nodiscard]] bool IsIpAddress(const std::string& host);
[[nodiscard]] bool IsHostName(std::string_view host);
// False for a malformed address.
[[nodiscard]] bool IsLoopback(std::string_view address);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// For an IP address or "localhost", which need no name server.
[[nodiscard]] std::optional<SocketAddress> ResolveLocally(const HostPort& parts);
// Blocks. Never returns an empty list.
Result<std::vector<SocketAddress>> Resolve(const HostPort& parts);

}  // namespace neap::os
