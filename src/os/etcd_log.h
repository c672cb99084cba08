// os/etcd_log.h: the log in a stopped member's folder: what it says, and how to raise its term.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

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

struct EtcdFolder {
  EtcdLog log;
  // Those by whom it would count its quorum: after the changes that it knows to be committed.
  std::vector<EtcdSeat> members;
  std::vector<EtcdSeat> next_members;  // After all of the changes in its log.
};

// From the folder `member`, up to the first torn record, as etcd reads it. Nothing if not even the
// ids can be read. No members if its snapshot does not name them.
[[nodiscard]] std::optional<EtcdFolder> ReadEtcdFolder(const std::filesystem::path& folder);

// Adds the record that etcd would if a member of that term had called. Does nothing if the log has
// seen such a term. Durable on return.
Result<> RaiseEtcdTerm(const std::filesystem::path& folder, std::uint64_t term);

}  // namespace neap::os
