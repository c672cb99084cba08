#include "replication/parent.h"

#include "base/rare.h"
#include "replication/replicas.h"

namespace neap::replication {
namespace {

using Ticket = std::pair<std::uint32_t, std::uint64_t>;

// Has another shard let go of a file when it is destroyed. It may outlast the shards.
class Keeper {
 public:
  Keeper(const Shards& shards, std::uint32_t owner, Ticket ticket)
      : here_(shards.loop(shards.own())), owner_(shards.member(owner)), ticket_(ticket) {}
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() {
    here_.Post(*owner_.loop, [replicas = owner_.replicas, ticket = ticket_] {
      replicas->context().commons.kept_files.erase(ticket);
    });
  }

 private:
  io::Loop& here_;
  const Shards::Member owner_;
  const Ticket ticket_;
};

files::FileRef FindSound(const Replica* replica, const FileInfo& info) {
  if (replica == nullptr) return nullptr;
  files::FileRef file = replica->context().files.Find(replica->store().id(), info.id);
  return file && file->size_bytes() == info.size_bytes ? file : nullptr;
}

}  // namespace

Task<std::optional<Parent::Moment>> Parent::Look(std::optional<std::uint64_t> known_edits) const {
  return Ask([id = id_, known_edits](Replicas& shard) -> std::optional<Moment> {
    const Replica* const parent = shard.Find(id);
    if (parent == nullptr || (parent->primary() == nullptr && parent->following() == nullptr) ||
        parent->store().standing() != Standing::kCurrent) {
      return std::nullopt;
    }
    const engine::Manifest& manifest = parent->store().history().manifest();
    if (manifest.edits == known_edits) return Moment{manifest.edits};
    return Moment{manifest.edits, PurgedThrough(manifest).value_or(Instant{}), Files(manifest)};
  });
}

Task<std::vector<Parent::Kept>> Parent::Keep(std::vector<FileInfo> files) const {
  const Shards& shards = commons_.shards;
  std::vector<Kept> kept;
  if (shards.Owns(id_)) {
    const Replica* const parent = shards.member(shards.own()).replicas->Find(id_);
    for (const FileInfo& info : files) {
      if (files::FileRef file = FindSound(parent, info))
        kept.push_back(
            {{id_, info.id, info.size_bytes, std::move(file)}, parent->context().folder});
    }
    co_return kept;
  }

  Rare<"replication: a child and its parent were on different shards">();
  // The keepers come first, so that nothing stays kept if this is cancelled.
  std::uint64_t& count = commons_.files_kept_elsewhere;
  const Ticket first{shards.own(), count};
  for (const FileInfo& info : files) {
    auto keeper = std::make_shared<Keeper>(shards, shards.Of(id_), Ticket{shards.own(), count++});
    kept.push_back({{id_, info.id, info.size_bytes, std::move(keeper)}});
  }
  const auto keep = [id = id_, files, ticket = first](Replicas& shard) mutable {
    const Replica* const parent = shard.Find(id);
    std::vector<std::optional<std::uint32_t>> folders(files.size());
    for (std::size_t i = 0; i < files.size(); ++i, ++ticket.second) {
      files::FileRef file = FindSound(parent, files[i]);
      if (!file) continue;
      shard.context().commons.kept_files[ticket] = std::move(file);
      folders[i] = parent->context().folder;
    }
    return folders;
  };
  std::vector<Kept> found;
  for (std::size_t i = 0; const std::optional<std::uint32_t> folder : co_await Ask(keep)) {
    if (folder) found.push_back({std::move(kept[i].source), *folder});
    ++i;
  }
  co_return found;
}

Task<std::vector<files::FileRef>> Parent::Link(std::vector<Kept> kept, Context& into, DbId child,
                                               Instant floor) {
  std::vector<files::LinkSource> sources;
  for (Kept& file : kept) {
    if (file.folder == into.folder) sources.push_back(std::move(file.source));
  }
  return into.files.Link(std::move(sources), child, floor);
}

Task<Result<Bytes>> Parent::Read(files::ReadChunk request) const {
  return Ask([request](Replicas& shard) {
    const Replica* const parent = shard.Find(request.db);
    return (parent != nullptr ? parent->context() : shard.context()).files.ServeChunk(request);
  });
}

}  // namespace neap::replication
