// host/sealing.h: lets a slow copy outlast the purge of the files that it is copying.
//
// A lender keeps no file past its purge deadline. So shortly before that, the borrower has each
// file that it still lacks *sealed*: encrypted, at the lender's own speed, under a key that only
// the borrower keeps. The file is then purged on time, and what stays is of no use to anyone else.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/sync.h"
#include "files/file_store.h"
#include "host/api.h"

namespace neap::host {

// The lender's side. It holds the original only while it reads a chunk, so it delays no purge.
Task<Result<files::FileRef>> WriteSealed(files::FileStore& store, Seal request, Instant now);

// The borrower's side, for one Export. The channel must outlive it.
class Borrower {
 public:
  Borrower(io::Runtime& runtime, rpc::Channel& channel, DbId db, const Image& image,
           Duration interval);

  // It needs that file no more.
  void Have(FileId file) { wanted_.erase(file); }
  // As the lender would answer if it still had the file.
  Task<Result<Bytes>> Read(files::ReadChunk request, Duration limit);

 private:
  struct Wanted {
    Uptime purge{};
    std::string key;
    std::optional<FileId> sealed;
  };

  Task<> SealInTime();
  Task<Result<>> SealOne(FileId file, Duration within);

  io::Runtime& runtime_;
  rpc::Channel& channel_;
  DbId db_;
  Duration interval_;
  std::map<FileId, Wanted> wanted_;
  Scope scope_;
};

}  // namespace neap::host
