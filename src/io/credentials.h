// io/credentials.h: what a node says of the credentials that it is using.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace neap::io {

struct CredentialsReport {
  std::optional<Instant> ends;  // The soonest of its certificates.
  std::string trouble;          // Why it is not using the files that it has now.

  bool operator==(const CredentialsReport&) const = default;
};

}  // namespace neap::io
