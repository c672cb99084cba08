// host/copies/sealing.h: lets a slow copy outlast the purge of the files that it is copying.
//
// A lender keeps no file past its purge. So shortly before that, it *seals* each file that the
// borrower still lacks: it encrypts it under a key that the borrower gave it, and forgets the key.
// The file is then purged on time, and what stays is of no use to anyone else.
#pragma once

#include <map>
#include <string>

#include "files/file_store.h"
#include "host/api.h"

namespace neap::host {

// The lender's side. It holds the original only while it reads a chunk, so it delays no purge.
Task<Result<files::FileRef>> WriteSealed(files::FileStore& store, DbId db, FileId file,
                                         std::string key, Duration within, Instant now);

// The borrower's side, for one Export. The channel must outlive it.
class Borrower {
 public:
  Borrower(rpc::Channel& channel, const Image& image);

  // It needs that file no more.
  void Have(FileId file);
  // As the lender would answer if it still had the file.
  Task<Result<Bytes>> Read(files::ReadChunk request, Duration limit);

 private:
  struct Wanted {
    std::string key;
    std::optional<FileId> sealed;
  };

  rpc::Channel& channel_;
  std::map<FileId, Wanted> wanted_;
};

}  // namespace neap::host
