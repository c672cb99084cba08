// files/fetcher.h: copies files from other hosts' stores.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "files/file_writer.h"
#include "rpc/dialer.h"

namespace neap::files {

inline constexpr std::size_t kChunkBytes = 256 * kKiB;

// Asks for kChunkBytes, or the rest of the file.
struct ReadChunk {
  static constexpr rpc::Type kType = 20;
  using Reply = Bytes;

  DbId db{};
  FileId file{};
  std::uint64_t offset = 0;
};

// What the other side sent did not match `info`, so it should verify its copy.
struct DoubtFile {
  static constexpr rpc::Type kType = 21;
  using Reply = rpc::Done;

  DbId db{};
  FileInfo info;
};

// Where a file can be had.
struct Supply {
  DbId db{};  // Whose it is there.
  std::vector<Address> peers;
  rpc::Channel* channel = nullptr;  // If set, the only peer is at the other end of this.
  bool patient = true;              // If not, a silent peer is asked only once.
};

class Fetcher {
 public:
  Fetcher(io::Runtime& runtime, io::Network& network, FileFolder& folder);

  // Makes `file` sound, unless another call has by then.
  Task<Result<>> Fetch(FileRef file, FileInfo info, Supply supply, ErrandRef errand);

 private:
  // Small files are flushes, which commits wait for. They share no queue with large ones.
  struct Route {
    Semaphore transfers;
    rpc::Dialer dialer;
  };
  struct Source {
    Address address;
    Duration patience;
  };
  struct Transfer {
    Route& route;
    FileRef file;
    FileInfo info;
    Supply supply;
    ErrandRef errand;
    std::unique_ptr<FileWriter> writer;
    std::vector<Address> senders;  // Of the bytes in `writer`.
  };
  class Turn;

  Task<Result<>> Copy(Transfer& transfer);
  // The outer error is this host's, and the inner the source's.
  Task<Result<Result<>>> Pull(Transfer& transfer, Source source);
  static Task<> Doubt(Route& route, Address sender, DoubtFile doubt);

  FileFolder& folder_;
  Route small_;
  Route large_;
  std::set<const StoredFile*> in_transfer_;
  Signal transfer_ended_;
  Scope scope_;
};

}  // namespace neap::files
