// replication/shelf.h: one data folder's log, and its way to the replicas that lie in that folder.
//
// Each loop has one for each folder. The main loop's has the log, and opens the others.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "log/hub.h"
#include "replication/context.h"

namespace neap::replication {

class Replica;
class Replicas;

class Shelf final : log::Owner {
 public:
  Shelf(Replicas& replicas, Commons& commons, Storage storage, std::uint32_t number,
        std::uint64_t log_bytes);
  ~Shelf();

  [[nodiscard]] Context& context() { return context_; }
  [[nodiscard]] const Context& context() const { return context_; }

  // If there are several, this comes first, even if the folder has failed.
  Task<> ConnectShards();
  // Lists the files, and replays the log.
  Task<Result<>> Read();
  // Then gives the replicas their files, and lets them act.
  Task<> Open();
  // After Read has failed or been cancelled. It then touches the disk no more.
  void Abandon();
  // Whether it is known which replicas lie here.
  [[nodiscard]] bool opened() const { return context_.opened; }

 private:
  Result<> Replay(DbId db, Bytes record) override;
  void OnLost(std::optional<DbId> db) override;
  Task<log::Summary> Summarize(DbId db) override;
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId db) const override;
  void WantFlush(DbId db) override;
  void OnDurable(DbId db) override;
  void OnFailure(const Error& error) override;

  // How far one shard's replicas have come since the log was set aside.
  struct Replacement {
    bool awaited = false;
    std::set<DbId> gone_on;
    Duration keep_at_most = Duration::max();  // The old values of those.
  };

  log::Port& MakeLog(const Services& services, const Storage& storage);
  // Runs `work(Shelf&)` with each shard's shelf for this folder, on its loop.
  template <class Work>
  auto AskShards(Work work);
  Task<Result<>> FindFiles();
  void OnOpened(const std::vector<DbId>& erasing);
  [[nodiscard]] std::vector<Replica*> Concerned() const;
  Task<> AwaitListing();
  [[nodiscard]] Replacement CheckReplacement() const;
  Task<> RemoveSetAsideOnceReplaced();
  [[nodiscard]] Replica* Find(DbId db) const;
  Replica& Claim(DbId db);

  Replicas& replicas_;
  const std::uint64_t log_bytes_;
  log::ShardPort port_{*this};  // For a shard with a loop of its own. Any other has the log.
  std::optional<log::Hub> hub_;
  std::optional<log::Log> log_;
  Context context_;
  // Until the log says which are needed. Letting go would remove them, even if Read fails or is
  // cancelled.
  files::FileStore::Found found_files_;
  // If the log was set aside: the replicas that it may hold, at the start and at the first listing.
  std::set<DbId> found_;
  std::set<DbId> listed_;
  Scope scope_;
};

}  // namespace neap::replication
