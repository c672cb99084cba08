// os/etcd_log.h: what the log in a stopped member's folder says of it.
#pragma once

#include <filesystem>
#include <optional>

#include "os/etcd_roster.h"

namespace neap::os {

struct EtcdLog {
  EtcdIdentity identity;
  // Of the last entry, or of a snapshot that lies beyond it.
  std::uint64_t last_term = 0;
  std::uint64_t last_index = 0;
  std::uint64_t term = 0;  // The latest that the member has seen.
  std::uint64_t vote = 0;  // The id that it voted for in that term, if any.
};

// From the folder `member/wal`, up to the first torn record, as etcd reads it. Nothing if not even
// the ids can be read.
[[nodiscard]] std::optional<EtcdLog> ReadEtcdLog(const std::filesystem::path& folder);

}  // namespace neap::os
