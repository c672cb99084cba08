// host/copies/parent.h: a child's view of this host's replica of the partition that it splits off.
//
// That may be on another shard. A file belongs to its shard, which keeps it while it is linked.
#pragma once

#include <optional>
#include <vector>

#include "replication/replicas.h"

namespace neap::host {

class Parent {
 public:
  struct Moment {
    std::uint64_t edits = 0;
    Instant floor{};
    std::vector<FileInfo> files;
  };
  struct Kept {
    files::LinkSource source;
    std::uint32_t folder = 0;
  };

  Parent(replication::Replicas& replicas, DbId id) : replicas_(replicas), id_(id) {}

  [[nodiscard]] DbId id() const { return id_; }
  // Absent unless it is fit to take files from. It lists none if it still has `known_edits`.
  Task<std::optional<Moment>> Look(std::optional<std::uint64_t> known_edits) const;
  // Those of the files that it has sound copies of.
  Task<std::vector<Kept>> Keep(std::vector<FileInfo> files) const;
  Task<Result<Bytes>> Read(files::ReadChunk request) const;

 private:
  template <class Work>
  auto Ask(Work work) const {
    return replicas_.shards().Ask(replicas_.shards().Of(id_), std::move(work));
  }

  replication::Replicas& replicas_;
  const DbId id_;
};

}  // namespace neap::host
