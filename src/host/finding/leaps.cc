#include "host/finding/leaps.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "files/common.h"
#include "replication/witnesses.h"

namespace neap::host {
namespace {

constexpr const char* kPath = "neap-clock-leaps";
constexpr Duration kLookEvery = 1s;

std::string DraftPath() { return fmt::format("{}{}", kPath, files::kPartSuffix); }

struct Stored {
  std::uint64_t boot = 0;
  clock::Leaps leaps;
  std::uint64_t checksum = 0;  // Of `leaps`.
};

Result<Stored> Parse(Result<std::string> read) {
  NEAP_LET(std::string file, std::move(read));
  NEAP_LET(Stored stored, Decode<Stored>(Bytes(std::move(file))));
  if (Checksum(Encode(stored.leaps)) == stored.checksum) return stored;
  return Fail(ErrorKind::kDamaged, "{} is damaged", kPath);
}

Task<Result<>> Write(const replication::Context& context, io::Disk& disk) {
  const clock::Leaps& leaps = context.links.NoteLeaps();
  const Stored stored{context.boot, leaps, Checksum(Encode(leaps))};
  return files::ReplaceFile(disk, kPath, Bytes(Encode(stored)), io::Lane::kCommit);
}

// A host that stored no step saw none for as long as it logged anything. So one that it finds as it
// starts came after that, and takes back no figure of a rewrite.
Task<> SkipToLastEntry(clock::Leaps& leaps, replication::Replicas& replicas) {
  const auto find = [read = leaps.read](replication::Replicas& shard) {
    Duration longest{};
    for (const auto& [id, replica] : shard.all()) {
      const replication::Store& store = replica->store();
      longest = std::max(longest, store.history().time() - store.setback().offset - read);
    }
    return longest;
  };
  Duration watched = std::ranges::max(co_await replicas.shards().AskAll(find));
  watched = std::min(watched, replicas.context().runtime.Now() - leaps.read_at);
  leaps.read += watched;
  leaps.read_at += watched;
}

// Whether the machine's clock has been set back, so that the file would hide a step forward. If
// other hosts' are ahead of it, no database goes by this one, and that step will only put it right.
bool SetBackSince(const clock::Leaps& stored, replication::Links& links) {
  const clock::Leaps& now = links.NoteLeaps();
  if (now.read + clock::kTolerance > stored.read + (now.read_at - stored.read_at)) return false;
  replication::Witnesses heard(links, now.read_at);
  heard.Complete();
  return heard.clocks().empty() ||
         std::ranges::any_of(heard.clocks(), [&](const clock::Reading& other) {
           return other.earliest <= now.read + clock::kLeastStep;
         });
}

}  // namespace

Task<> RecallLeaps(replication::Replicas& replicas, io::Disk& disk) {
  std::vector<std::string> paths{kPath};
  const auto read = co_await disk.ReadFiles(std::move(paths));
  Result<Stored> stored = Parse(read.front());
  if (stored && stored->boot == replicas.context().boot) {
    if (stored->leaps.steps.empty()) co_await SkipToLastEntry(stored->leaps, replicas);
    replicas.shards().TellIfMain([leaps = stored->leaps](replication::Replicas& shard) {
      shard.context().links.ResumeLeaps(leaps);
    });
    replicas.context().links.ResumeLeaps(std::move(stored->leaps));
  } else if (!stored && stored.error().kind != ErrorKind::kNotFound) {
    spdlog::warn("earlier steps of the clock are forgotten: {}", stored.error().message);
  }
}

Task<> RemoveLeapsDraft(io::Runtime& runtime, io::Disk& disk) {
  while (!co_await files::RemoveIfThere(disk, DraftPath())) co_await io::Sleep(runtime, kLookEvery);
}

Task<> StoreLeaps(const replication::Context& context, io::Disk& disk) {
  replication::Links& links = context.links;
  const std::string part = DraftPath();
  std::vector<std::string> paths{kPath, part};
  const auto read = co_await disk.ReadFiles(std::move(paths));
  std::optional<clock::Leaps> stored;
  if (const Result<Stored> found = Parse(read.front()); found && found->boot == context.boot) {
    stored = found->leaps;
  }
  // A write that was cut off may never be repeated, if the cluster has gained a machine since.
  bool may_have_part = read.back() || read.back().error().kind != ErrorKind::kNotFound;
  const Uptime links_up = context.runtime.Now() + clock::kDoubt;
  while (true) {
    clock::Leaps leaps = links.NoteLeaps();
    // With no steps, the file is what shows one that comes while the host is stopped.
    const bool counts = links.one_machine() || stored;
    const bool outdated = !stored || Encode(stored->steps) != Encode(leaps.steps) ||
                          (leaps.read_at >= links_up && SetBackSince(*stored, links));
    if (counts && outdated) {
      const Result<> written = co_await Write(context, disk);
      if (written) stored = std::move(leaps);
      may_have_part = !written;
    } else if (may_have_part) {
      may_have_part = !co_await files::RemoveIfThere(disk, part);
    }
    co_await io::WaitAtMost(context.runtime, kLookEvery, links.leaps_changed());
  }
}

}  // namespace neap::host
