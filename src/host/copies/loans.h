// host/copies/loans.h: the exporting side of a copy. It keeps files on disk while a channel is
// copying them, but holds up no purge, drop or drain for that.
//
// A file that is about to be purged is sealed: see host/copies/sealing.h. That needs nothing more
// of the borrower, which may be stopped. If a file has gone all the same, it asks for a new moment.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "engine/engine.h"
#include "host/api.h"
#include "replication/replicas.h"

namespace neap::host {

class Loans {
 public:
  explicit Loans(replication::Replicas& replicas)
      : replicas_(replicas), runtime_(replicas.context().runtime), timer_(runtime_) {}

  void Lend(rpc::Channel& borrower, DbId db, const engine::Snapshot& snapshot, Instant now);
  void OnBorrow(const rpc::Channel& borrower, Borrow message);
  [[nodiscard]] Result<FileId> Find(const rpc::Channel& borrower, FindSealed request) const;

 private:
  struct Lent {
    files::FileRef file;
    Instant floor{};  // See engine::AgedFile.
    std::string key;  // Empty unless the borrower has given one.
  };
  struct Loan {
    std::weak_ptr<rpc::Channel> borrower;
    DbId db{};
    // The database's time, less the uptime. It goes on if a clock stands still.
    Duration clock_offset{};
    Uptime began;
    Uptime heard = began;
    Uptime next_try = began;  // After a file could not be sealed.
    std::uint64_t received_bytes = 0;
    std::map<FileId, Lent> files;
    std::map<FileId, files::FileRef> sealed;  // By the original's id.
    Scope sealing;
  };

  [[nodiscard]] Instant TimeOf(const Loan& loan) const;
  void Review();
  // False once it has ended.
  bool Review(Loan& loan);
  void Recall(Loan& loan, const replication::Store& store);
  void SealInTime(Loan& loan, const replication::Store& store);
  Task<Result<>> Seal(Loan& loan, FileId file, Duration within);

  replication::Replicas& replicas_;
  io::Runtime& runtime_;
  std::list<Loan> loans_;
  io::Timer timer_;
};

}  // namespace neap::host
