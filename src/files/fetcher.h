// files/fetcher.h: copies files from other hosts' stores.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "files/file_writer.h"
#include "rpc/dialer.h"

namespace neap::files {

inline constexpr std::size_t kChunkBytes = 256 * kKiB;

// Asks for the bytes at `offset`: as many as `size_bytes`, or the rest of the file.
struct ReadChunk {
  static constexpr rpc::Type kType = 20;
  static constexpr bool kAdvisory = true;
  static constexpr std::size_t kFieldsInV5 = 5;
  using Reply = Bytes;

  DbId db{};
  FileId file{};
  std::uint64_t offset = 0;
  // How long the reply may wait for its turn. If it may wait at all, it may also be shorter.
  Duration within{};
  std::uint64_t size_bytes = kChunkBytes;
  Priority priority = Priority::kRoutine;
};

// Sending costs the loop more than writing does, so a chunk is less than a piece.
[[nodiscard]] inline std::size_t ChunkBytes(std::size_t piece_bytes) {
  return std::min(piece_bytes / 2, kChunkBytes);
}

// What the other side sent did not match `info`, so it should verify its copy.
struct DoubtFile {
  static constexpr rpc::Type kType = 21;
  using Reply = rpc::Done;

  DbId db{};
  FileInfo info;
};

// Asks for up to kChunkBytes of a copy that may be damaged. The reply is short if the copy is, and
// empty if there is none.
struct ReadRemains {
  static constexpr rpc::Type kType = 23;
  using Reply = Bytes;

  DbId db{};
  FileId file{};
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  bool insist = false;  // See StoredFile::Insist.
};

// Reads one replica's copy of a file, as StoredFile::ReadRemains does.
using Remains = std::function<Task<Result<Bytes>>(std::uint64_t offset, std::size_t size)>;
// Writes a file from what remains of its copies, of which this host's comes first. Or it writes
// nothing.
using Mender = std::function<Task<Result<>>(std::vector<Remains> copies, FileWriter& writer)>;

enum class Mending : std::uint8_t {
  kWhole,  // From the peers that answer. Nothing changes unless all of the file is there.
  kBest,   // Every peer must answer. What is written replaces this host's copy, though damaged.
};

// Where a file can be had.
struct Supply {
  using Read = std::function<Task<Result<Bytes>>(ReadChunk request, Duration limit)>;

  DbId db{};  // Whose it is there.
  std::vector<Address> peers;
  // If set, this is the way to the only peer.
  Read read;
  bool patient = true;      // If not, a silent peer is asked only once.
  bool try_recipe = false;  // The first peer may have just made it from files that are here.
};

class Fetcher {
 public:
  Fetcher(io::Runtime& runtime, io::Network& network, FileFolder& folder);

  void set_detour(const rpc::Dialer::Detour& detour) {
    for (rpc::Dialer* dialer : {&prompt_, &bulk_}) dialer->set_detour(detour);
  }

  // Makes `file` sound, unless another call has by then.
  Task<Result<>> Fetch(FileRef file, FileInfo info, Supply supply, ErrandRef errand);
  // Likewise, if `mender` can. It is no failure if it can't.
  Task<Result<>> Mend(FileRef file, FileInfo info, std::vector<Address> peers, Mending mending,
                      Mender mender, ErrandRef errand);

 private:
  // A transfer waits only behind those of its own kind from the same host. So a source that stalls
  // holds up nobody else's files, and a flush, which commits wait for, is never behind a slice.
  struct Kind {
    bool large = false;
    bool leisurely = false;

    auto operator<=>(const Kind&) const = default;
  };
  struct Source {
    Address address;
    Duration patience;
  };
  struct Transfer {
    Kind kind;
    rpc::Dialer& dialer;
    FileRef file;
    FileInfo info;
    Supply supply;
    ErrandRef errand;
    std::unique_ptr<FileWriter> writer;
    std::vector<Address> senders;  // Of the bytes in `writer`.
  };
  class Claim;

  Task<> AwaitOthers(const StoredFile& file, const Errand& errand);
  Task<Result<Bytes>> ReadFrom(Address peer, ReadRemains request, Duration patience);
  Task<Result<>> Copy(Transfer& transfer);
  Task<Result<std::uint64_t>> FollowRecipe(Transfer& transfer, Source source);
  // The outer error is this host's, and the inner the source's.
  Task<Result<Result<>>> Pull(Transfer& transfer, Source source);
  Task<Semaphore::Permit> AwaitSlot(const Transfer& transfer, Address source);
  [[nodiscard]] ReadChunk Request(const Transfer& transfer, std::uint64_t offset,
                                  std::size_t size_bytes) const;
  void Doubt(const Transfer& transfer, Address sender);

  io::Runtime& runtime_;
  FileFolder& folder_;
  rpc::Dialer prompt_;
  rpc::Dialer bulk_;
  std::map<std::pair<Address, Kind>, Semaphore> slots_;
  std::map<const StoredFile*, ErrandRef> in_transfer_;
  Signal transfer_ended_;
  Scope scope_;
};

}  // namespace neap::files
