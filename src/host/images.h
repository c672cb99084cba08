// host/images.h: copying one moment of a database, for clones, backups and restores.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "catalog/catalog.h"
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

// Exports `from` at its primary's address, and copies the files unless `vet` then fails.
Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into, Duration interval, Task<Result<>> vet);

// A manifest knows families by number. So a copy that has no data yet needs those of its source
// first, as they are once the source has been exported. If it lacks any, this gives it them and
// fails.
Task<Result<>> MatchFamilies(catalog::Catalog& catalog, catalog::Database copy, DbId source);

// The exporting side: keeps files on disk while a channel is busy copying them.
class Loans {
 public:
  explicit Loans(io::Runtime& runtime) : runtime_(runtime), timer_(runtime) {}

  // `interval` gives the database's, which may change meanwhile.
  void Lend(rpc::Channel& borrower, std::vector<files::FileRef> files,
            std::function<Duration()> interval);

 private:
  struct Loan {
    std::weak_ptr<rpc::Channel> borrower;
    std::vector<files::FileRef> files;
    std::function<Duration()> interval;
    Uptime heard;
    std::uint64_t received_bytes = 0;
  };

  void Review();

  io::Runtime& runtime_;
  std::list<Loan> loans_;
  io::Timer timer_;
};

}  // namespace neap::host
