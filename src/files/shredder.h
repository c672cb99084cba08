// files/shredder.h: gives the space of large files back a little at a time.
//
// Freeing a file's blocks and pages at once holds up commits for a millisecond in every 10 MB. So
// while tenants are active a file loses its name, durably, and is then cut from its end in turns. A
// crash frees the rest, and never brings a short file back. One that is open elsewhere or has
// another name is not cut: whoever has it can still read all of it.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "base/ids.h"
#include "files/pace.h"
#include "files/space.h"
#include "io/disk.h"

namespace neap::files {

// It works on one file at a time, the earliest due first. Files that this has made late go whole,
// and together. The work goes on if a caller is cancelled.
class Shredder {
 public:
  Shredder(io::Runtime& runtime, io::Disk& disk, Pace& pace, const Space& space)
      : runtime_(runtime), disk_(disk), pace_(pace), space_(space) {}

  // Whether a file of that size needs this now.
  [[nodiscard]] bool Worthwhile(std::uint64_t size_bytes) const;
  // The file is durably gone on return, as are its bytes. It keeps its name until its turn. It may
  // be gone already.
  Task<Result<>> Remove(std::string path, std::uint64_t size_bytes, Duration within, DbId db = {});
  // Renames at once. That is durable on return, and the bytes that were at `to` are gone.
  Task<Result<>> Replace(std::string from, std::string to, Duration within, DbId db = {});

  void Hasten(DbId db, Duration within);
  [[nodiscard]] std::uint64_t BytesToGo(DbId db) const;

 private:
  struct Doomed {
    DbId db{};
    Uptime due;
    std::uint64_t size_bytes = 0;
    std::string path;                // Until it has lost its name.
    std::shared_ptr<io::File> file;  // From then on.
    Promise<Result<>> gone;
  };

  Task<Result<>> Add(Doomed doomed);
  Task<> Run();
  Task<> Rush(std::list<Doomed>::iterator doomed);
  Task<Result<>> Unlink(Doomed& doomed);
  Task<Result<>> Step(Doomed& doomed);
  [[nodiscard]] Duration LongestGap(Duration base_time) const;
  Task<Result<>> SyncFolderOf(std::string path);

  io::Runtime& runtime_;
  io::Disk& disk_;
  Pace& pace_;
  const Space& space_;
  std::list<Doomed> queue_;  // By due time.
  std::list<Doomed> rushed_;
  Uptime last_cut_;
  Scope scope_;
};

}  // namespace neap::files
