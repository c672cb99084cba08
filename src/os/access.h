// os/access.h: what a process must know to take part in a cluster.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace neap::os {

struct Access {
  std::vector<std::string> etcd;      // "https://10.0.0.5:2379", or "http://..." without TLS.
  std::filesystem::path credentials;  // A folder: see credentials.h.
  // Unless these say otherwise, TLS is used on every address but loopback.
  std::optional<bool> tls;         // Between members: nodes and operators' commands.
  std::optional<bool> client_tls;  // For tenants and for HTTP.
};

}  // namespace neap::os
