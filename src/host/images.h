// host/images.h: copying one moment of a database, for clones, backups and restores.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "catalog/catalog.h"
#include "engine/engine.h"
#include "files/file_store.h"
#include "host/api.h"

namespace neap::host {

struct CopiedImage {
  Image image;
  std::vector<files::FileRef> files;
};

// Copies the files of `manifest` that `store` lacks, from the store at the other end of `channel`.
// They belong to `from` there, and to `into` here.
Task<Result<std::vector<files::FileRef>>> CopyFiles(files::FileStore& store, rpc::Channel& channel,
                                                    const engine::Manifest& manifest, DbId from,
                                                    DbId into, Duration interval);

// Exports `from` at its primary's address, and copies the files unless `vet` then fails. If it
// fails after some new files, it keeps them and goes on with a new moment.
Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into, Duration interval,
                                    std::function<Task<Result<>>()> vet);

// A manifest knows families by number. So a copy that has no data yet needs those of its source
// first, as they are once the source has been exported. A clone needs its passwords of that
// moment too. If the copy lacks either, this gives it them and fails.
Task<Result<>> MatchSource(catalog::Catalog& catalog, catalog::Database copy, DbId source);

// The exporting side: keeps files on disk while a channel is busy copying them, but none past its
// purge deadline. So a borrower takes the oldest first, has the rest sealed in time, and asks for a
// new moment if one has gone all the same.
class Loans {
 public:
  explicit Loans(io::Runtime& runtime) : runtime_(runtime), timer_(runtime) {}

  // The database as it is now.
  struct Lender {
    Duration interval{};
    const engine::Manifest* manifest = nullptr;  // Null if the host no longer has it.
  };
  void Lend(rpc::Channel& borrower, const engine::Snapshot& snapshot, Instant now,
            std::function<Lender()> lender);
  // Keeps it until the loan ends. See host/sealing.h.
  [[nodiscard]] Result<> AddSealed(const rpc::Channel& borrower, FileId original,
                                   files::FileRef sealed);

 private:
  struct Lent {
    files::FileRef file;
    Instant floor{};  // See engine::AgedFile.
  };
  struct Loan {
    std::weak_ptr<rpc::Channel> borrower;
    std::deque<Lent> files;  // Oldest first.
    // The database's time, less the uptime. It goes on if a clock stands still.
    Duration clock_offset{};
    std::function<Lender()> lender;
    Uptime heard;
    std::uint64_t received_bytes = 0;
    std::map<FileId, files::FileRef> sealed;
  };

  void Review();
  void Recall(Loan& loan, const Lender& lender);

  io::Runtime& runtime_;
  std::list<Loan> loans_;
  io::Timer timer_;
};

}  // namespace neap::host
