#include "host/leaps.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "files/common.h"

namespace neap::host {
namespace {

constexpr const char* kPath = "neap-clock-leaps";

struct Stored {
  std::uint64_t boot = 0;
  clock::Leaps leaps;
  std::uint64_t checksum = 0;  // Of `leaps`.
};

Task<Result<Stored>> Read(io::Disk& disk) {
  std::vector<std::string> paths{kPath};
  std::vector<Result<std::string>> read = co_await disk.ReadFiles(std::move(paths));
  NEAP_CO_LET(std::string file, std::move(read.front()));
  NEAP_CO_LET(Stored stored, Decode<Stored>(Bytes(std::move(file))));
  if (Checksum(Encode(stored.leaps)) == stored.checksum) co_return stored;
  co_return Fail(ErrorKind::kDamaged, "{} is damaged", kPath);
}

Task<Result<>> Write(const replication::Context& context, io::Disk& disk) {
  const clock::Leaps& leaps = context.links.NoteLeaps();
  if (leaps.steps.empty()) return files::RemoveIfThere(disk, kPath);
  const Stored stored{context.boot, leaps, Checksum(Encode(leaps))};
  return files::ReplaceFile(disk, kPath, Bytes(Encode(stored)), io::Lane::kCommit);
}

}  // namespace

Task<> RecallLeaps(const replication::Context& context, io::Disk& disk) {
  Result<Stored> stored = co_await Read(disk);
  if (stored) {
    if (stored->boot == context.boot) context.links.ResumeLeaps(std::move(stored->leaps));
    // It may be of an earlier boot, or the clock may have been put right meanwhile.
    if (context.links.NoteLeaps().steps.empty()) std::ignore = co_await Write(context, disk);
  } else if (stored.error().kind != ErrorKind::kNotFound) {
    spdlog::warn("earlier steps of the clock are forgotten: {}", stored.error().message);
  }
}

Task<> StoreLeaps(const replication::Context& context, io::Disk& disk) {
  replication::Links& links = context.links;
  for (std::string stored = Encode(std::vector<clock::Leap>());;) {
    std::string steps = Encode(links.NoteLeaps().steps);
    if (steps == stored) {
      co_await links.leaps_changed().Wait();
      continue;
    }
    if (links.one_machine()) {
      if (const Result<> written = co_await Write(context, disk)) stored = std::move(steps);
    }
    co_await io::Sleep(context.runtime, files::kDiskRetryDelay);
  }
}

}  // namespace neap::host
