// admin/database_view.h: one database's record and its hosts' reports, and what follows from them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "host/api.h"
#include "purge/account.h"

namespace neap::admin {

struct DatabaseView {
  // The newest that was found.
  catalog::Database record;
  // False if only hosts know of it.
  bool in_catalog = false;
  Instant asked{};
  std::map<NodeName, host::ReplicaReport> replicas;
  // Holders that did not answer. One that is in neither list has nothing of it.
  std::vector<NodeName> away;
  bool on_one_machine = false;  // All of the cluster's hosts are.
  // Only admin/proof.h sets these.
  Instant proved = purge::kUnknown;
  std::string why_unknown;

  // Whether nothing can be told of what the holder has: it is away, or the folder can't be read.
  [[nodiscard]] bool Unseen(const NodeName& host) const;
  // Null unless the host in the configuration leads it.
  [[nodiscard]] const host::ReplicaReport* primary() const;
  [[nodiscard]] const engine::EngineReport* engine() const;
  [[nodiscard]] bool serving() const { return primary() != nullptr && primary()->serving; }
  // A clause. Empty if it serves.
  [[nodiscard]] std::string WhyNotServing() const;
  // The in-sync replicas that answered, and have caught up since they last started. One that
  // returns with an old or empty disk before it is evicted is in the set, but is no copy yet.
  [[nodiscard]] std::size_t LiveCopies() const;
  // How long its oldest write has waited for a flush. Zero unless it serves, and that is far too
  // long.
  [[nodiscard]] Duration Unflushed() const;
  // It serves, but every member that answers has a file that it can't read.
  [[nodiscard]] bool Damaged() const;
  // How near it is to `max_bytes`. Unflushed writes may shrink, so only its files make it refuse.
  enum class Quota : std::uint8_t { kBelow, kNearlyRefusing, kRefusing };
  [[nodiscard]] Quota QuotaState() const;
  // Whether it is short of anything: service, a copy, a flush or a purge.
  [[nodiscard]] bool Ailing() const;
  // Of its files. Zero unless it is measured, which takes an answer from an in-sync replica.
  [[nodiscard]] std::uint64_t Bytes() const;
  [[nodiscard]] bool Measured() const;
  // The memory that its unflushed writes take. Only a primary knows, unless there are none.
  [[nodiscard]] std::optional<std::uint64_t> UnflushedBytes() const;
  // The sum of the two, which is its size as people are told it.
  [[nodiscard]] std::optional<std::uint64_t> TotalBytes() const;

  // The figure that reports show. It is kUnknown unless it has been proved.
  [[nodiscard]] Instant PurgedThrough() const { return proved; }
  // How far its holders are purged, by this one round of answers.
  [[nodiscard]] purge::Account Account() const;
  [[nodiscard]] Duration Overdue() const { return Account().Overdue(); }
  // What keeps deletions before `target` on some disk. Empty if nothing does.
  [[nodiscard]] std::string WhyNotPurged(Instant target) const;
  [[nodiscard]] std::string WhyOverdue() const;
  // Why some holder's answer shows nothing. Empty if each has measured all that it has, or may get.
  [[nodiscard]] std::string WhyUnmeasured() const;
};

}  // namespace neap::admin
