// replication/shelf.h: one data folder's log, and its way to the replicas that lie in that folder.
#pragma once

#include <map>
#include <optional>
#include <vector>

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

  // Opens the file store and the log, and recovers the replicas.
  Task<Result<>> Open();
  // After Open has failed or been cancelled. It then touches the disk no more.
  void Abandon();
  // Whether it is known which replicas lie here.
  [[nodiscard]] bool opened() const { return context_.opened; }

 private:
  Result<> Replay(DbId db, Bytes record) override;
  void OnLost(std::optional<DbId> db) override;
  log::Summary Summarize(DbId db) override;
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId db) const override;
  void WantFlush(DbId db) override;
  void OnDurable(DbId db) override;
  void OnFailure(const Error& error) override;

  log::Log& MakeLog(const Services& services, const Storage& storage);
  Task<Result<>> FindFiles();
  [[nodiscard]] std::vector<Replica*> Concerned() const;
  Task<> RemoveSetAsideOnceReplaced();
  [[nodiscard]] Replica* Find(DbId db) const;
  Replica& Claim(DbId db);

  Replicas& replicas_;
  const std::uint64_t log_bytes_;
  std::optional<log::Log> log_;
  Context context_;
  // Until the log says which are needed. Letting go would remove them, even if Open fails or is
  // cancelled.
  std::map<DbId, std::vector<files::FileRef>> found_files_;
  Scope scope_;
};

}  // namespace neap::replication
