// catalog/live_import.h: what a database's record has while it follows a Redis or Valkey server.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"

namespace neap::catalog {

// Only `address` may be shown.
struct SourceServer {
  Address address;
  // Absent without TLS. Otherwise the certificates to trust, as PEM, or none for the system's.
  std::optional<std::string> authorities;
  std::string user;
  std::string password;

  bool operator==(const SourceServer&) const = default;
};

// How far it has got is stored with the data: see transfer/position.h.
struct LiveImport {
  SourceServer source;
  std::string trouble;   // Why it is not in step, as its primary last said.
  bool stopped = false;  // That trouble is for good.

  bool operator==(const LiveImport&) const = default;
};

}  // namespace neap::catalog
