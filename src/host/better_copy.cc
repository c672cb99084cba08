#include "host/better_copy.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/rare.h"
#include "control/messages.h"
#include "host/api.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using replication::Standing;

// A host that is replaced for its slow network may need over a second for one round trip.
constexpr Duration kAskLimit = 3s;
constexpr std::size_t kFilesAtOnce = 64;

template <class Message>
Task<Result<typename Message::Reply>> Call(replication::Context& context, NodeName host,
                                           Message message, Duration limit) {
  const catalog::Node* const node = context.directory.Find(host);
  if (node == nullptr) co_return Fail(ErrorKind::kUnavailable, "{} is not registered", host);
  co_return co_await context.commons.detouring.Call(rpc::Peer{node->peer, host}, std::move(message),
                                                    limit);
}

// Its own record must count it in, or it may be about to erase itself too. And a rebuild from an
// earlier record would take the empty place of the one that left for a drop.
bool IsBetter(const NodeName& host, const ReplicaReport& copy, std::uint64_t version,
              replication::Position last) {
  return copy.record && copy.HasStored(version) &&
         std::ranges::count(copy.record->config.in_sync, host) > 0 && !copy.InFailedFolder() &&
         copy.missing_files == 0 &&
         (copy.standing == Standing::kCurrent ||
          (copy.standing == Standing::kRestarted && copy.last >= last));
}

Task<bool> AskIfBetter(replication::Context& context, NodeName host,
                       const replication::Stake& stake) {
  const DescribeReplicas request{{stake.record.id}, true};
  const auto copies = co_await Call(context, host, request, kAskLimit);
  co_return copies && !copies->empty() &&
      IsBetter(host, copies->front(), stake.record.version, stake.last);
}

// A connection to a machine that has lost power shows that only once something is sent over it.
Task<Result<>> FailOnceSilent(replication::Context& context, NodeName host) {
  while (true) {
    co_await io::Sleep(context.runtime, replication::kSilence);
    NEAP_CO_TRY(co_await Call(context, host, control::Ping{}, replication::kCatchUp));
  }
}

Task<Result<>> HaveItRead(replication::Context& context, NodeName host,
                          const replication::Stake& stake) {
  const Verify request{stake.record.id, stake.files};
  NEAP_CO_LET(const Verified verified, co_await Call(context, host, request, stake.reading_limit));
  if (verified.problems.empty()) co_return {};
  co_return Fail(ErrorKind::kDamaged, "{}", verified.problems.front());
}

// A file that the host does not have passes. If it needs that one, its next report says so.
Task<Result<>> ReadFileOf(replication::Context& context, NodeName host, DbId db, FileInfo file,
                          files::Errand& errand) {
  RunningChecksum checksum;
  for (std::uint64_t offset = 0; offset < file.size_bytes;) {
    const Duration within =
        Scale(errand.terms().within,
              static_cast<double>(files::kChunkBytes) /
                  static_cast<double>(errand.terms().read_bytes + files::kChunkBytes));
    const Result<Bytes> chunk = co_await Call(
        context, host, files::ReadChunk{db, file.id, offset, within}, replication::kCatchUp);
    if (!chunk && chunk.error().kind == ErrorKind::kNotFound) co_return {};
    NEAP_CO_TRY(chunk);
    if (chunk->empty()) break;
    checksum.Add(chunk->view());
    offset += chunk->size();
    co_await errand.TurnToRead(chunk->size());
  }
  if (checksum.value() == file.checksum) co_return {};
  std::ignore = co_await Call(context, host, files::DoubtFile{db, file}, replication::kSilence);
  co_return Fail(ErrorKind::kDamaged, "{} has a damaged copy", host);
}

// Before format 3 a host that is asked to verify reads all of its log, again for each database. So
// its files are read from here, unless it has one whose checksum is unknown here.
Task<Result<>> ReadFromHere(replication::Context& context, NodeName host,
                            const replication::Stake& stake, std::vector<FileInfo> known) {
  const DbId db = stake.record.id;
  std::set<FileId> unknown(stake.files.begin(), stake.files.end());
  std::erase_if(known, [&](const FileInfo& file) { return unknown.erase(file.id) == 0; });
  for (const FileId id : unknown) {
    const Result<Bytes> chunk =
        co_await Call(context, host, files::ReadChunk{db, id}, replication::kCatchUp);
    if (chunk) co_return co_await HaveItRead(context, host, stake);
    if (chunk.error().kind != ErrorKind::kNotFound) NEAP_CO_TRY(chunk);
  }
  files::Terms terms{.within = files::Unhurried(stake.record.settings.interval).copy, .db = db};
  for (const FileInfo& file : known) terms.read_bytes += file.size_bytes;
  const files::ErrandRef errand = context.files.errands().Begin(terms);
  // Small files go a chunk's worth at a time. A slow network has no time for a round trip each.
  for (auto file = known.begin(); file != known.end();) {
    std::vector<Task<Result<>>> readings;
    for (std::uint64_t bytes = 0; file != known.end() && bytes < files::kChunkBytes; ++file) {
      readings.push_back(ReadFileOf(context, host, db, *file, *errand));
      bytes += std::max<std::uint64_t>(file->size_bytes, files::kChunkBytes / kFilesAtOnce);
    }
    NEAP_CO_TRY(co_await AllSucceed(std::move(readings)));
  }
  co_return {};
}

}  // namespace

Task<bool> HasBetterCopy(const replication::Replica& leaver, NodeName host,
                         replication::Stake stake) {
  replication::Context& context = leaver.context();
  if (!co_await AskIfBetter(context, host, stake)) co_return false;
  if (stake.files.empty()) co_return true;
  // It knows only of the damage that it has met. To have fetched a file proves no more: that checks
  // the bytes that came, not those that the disk has kept.
  Rare<"host: a leaving replica had a member check its files">();
  Task<Result<>> reading =
      context.runtime.format() >= Format::kV3
          ? HaveItRead(context, host, stake)
          : io::WithTimeout(context.runtime, stake.reading_limit,
                            ReadFromHere(context, host, stake, leaver.store().NeededFiles()));
  co_return co_await WhenEither(std::move(reading), FailOnceSilent(context, host)) &&
      co_await AskIfBetter(context, host, stake);
}

}  // namespace neap::host
