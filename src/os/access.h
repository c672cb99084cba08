// os/access.h: what a process must know to take part in a cluster.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace neap::os {

struct Access {
  [[nodiscard]] std::string ListenAddress(const std::string& advertised) const {
    const auto other = listen_instead.find(advertised);
    return other == listen_instead.end() ? advertised : other->second;
  }

  std::vector<std::string> etcd;      // "https://10.0.0.5:2379", or "http://..." without TLS.
  std::filesystem::path credentials;  // A folder: see credentials.h.
  // Unless these say otherwise, TLS is used on every address but loopback.
  std::optional<bool> tls;         // Between members: nodes and operators' commands.
  std::optional<bool> client_tls;  // For tenants and for HTTP.
  // For an address that others know this process by, where it listens instead.
  std::map<std::string, std::string> listen_instead;
};

}  // namespace neap::os
