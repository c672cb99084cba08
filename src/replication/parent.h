// replication/parent.h: a child's view of this host's replica of the partition that it splits off.
//
// That may be on another shard. A file belongs to its shard, which keeps it while it is linked.
#pragma once

#include <optional>
#include <vector>

#include "replication/context.h"

namespace neap::replication {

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

  Parent(Commons& commons, DbId id) : commons_(commons), id_(id) {}

  [[nodiscard]] DbId id() const { return id_; }
  // Absent unless it is fit to take files from. It lists none if it still has `known_edits`.
  Task<std::optional<Moment>> Look(std::optional<std::uint64_t> known_edits) const;
  // Those of the files that it has sound copies of.
  Task<std::vector<Kept>> Keep(std::vector<FileInfo> files) const;
  // See FileStore::Link. It leaves out those that lie in another folder.
  static Task<std::vector<files::FileRef>> Link(std::vector<Kept> kept, Context& into, DbId child,
                                                Instant floor);
  Task<Result<Bytes>> Read(files::ReadChunk request) const;

 private:
  template <class Work>
  auto Ask(Work work) const {
    return commons_.shards.Ask(commons_.shards.Of(id_), std::move(work));
  }

  Commons& commons_;
  const DbId id_;
};

}  // namespace neap::replication
