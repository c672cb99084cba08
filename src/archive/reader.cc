#include "archive/reader.h"

#include <algorithm>

#include "base/checksum.h"

namespace neap::archive {
namespace {

// Two for each file that a host copies at once, and those that are read ahead.
constexpr std::size_t kRecentParts = 48;
constexpr std::size_t kMostAhead = 16;
constexpr std::size_t kPartsAtOnce = 6;  // Of one file.

}  // namespace

Reader::Reader(Vault vault, Route route, Promise<Error> broken)
    : vault_(std::move(vault)), route_(std::move(route)), broken_(std::move(broken)) {
  const Snapshot& snapshot = route_.snapshot;
  const std::vector<FileInfo> files = engine::Files(snapshot.image.manifest);
  for (std::size_t i = 0; i < files.size(); ++i)
    files_[files[i].id] = {files[i].size_bytes, snapshot.stamps[i]};
}

Task<Result<>> Reader::Check(FileInfo file) {
  RunningChecksum checksum;
  const PartName first{files_.at(file.id).stamp, file.id};
  for (PartName name = first; name.number < CountParts(file);) {
    std::vector<Task<Result<Bytes>>> gets;
    for (; name.number < CountParts(file) && gets.size() < kPartsAtOnce; ++name.number)
      gets.push_back(vault_.GetPart(db_, name));
    for (const Result<Bytes>& part : co_await WhenAll(std::move(gets))) {
      NEAP_CO_TRY(part);
      checksum.Add(part->view());
    }
  }
  if (checksum.value() == file.checksum) co_return {};
  co_return Fail(ErrorKind::kDamaged, "the archive's {} does not match its checksum",
                 ToString(first));
}

Task<Result<Bytes>> Reader::Read(FileId file, std::uint64_t offset, std::size_t size) {
  const auto found = files_.find(file);
  if (found == files_.end()) co_return Fail(ErrorKind::kNotFound, "the snapshot has no such file");
  File& known = found->second;
  std::string bytes;
  while (bytes.size() < size && offset < known.size_bytes) {
    const PartName name{known.stamp, file, offset / kPartBytes};
    const std::shared_ptr<Part> part = Recent(name);
    for (known.ahead = std::max(known.ahead, name.number + 1);
         known.ahead < name.number + kPartsAtOnce && known.ahead * kPartBytes < known.size_bytes &&
         recent_.size() < kMostAhead;
         ++known.ahead) {
      ahead_.Spawn([](auto task) -> Task<> {
        std::ignore = co_await task;
      }(Fetch(Recent({known.stamp, file, known.ahead}))));
    }
    NEAP_CO_LET(const Bytes whole, co_await Fetch(part));
    const std::size_t skipped = offset % kPartBytes;
    const std::string_view piece =
        whole.view().substr(std::min(skipped, whole.size()), size - bytes.size());
    part->read_bytes += piece.size();
    if (part->read_bytes >= whole.size()) recent_.remove(part);
    if (piece.size() == size) co_return whole.Share(piece);
    bytes += piece;
    offset += kPartBytes - skipped;
  }
  co_return Bytes(std::move(bytes));
}

Log Reader::log() { return {route_.log.size(), std::bind_front(&Reader::ReadSegment, this)}; }

Task<Result<Segment>> Reader::ReadSegment(std::size_t number) {
  if (number >= route_.log.size()) co_return Fail(ErrorKind::kInvalid, "there is no such segment");
  Result<Segment> segment = co_await vault_.GetSegment(db_, route_.log[number]);
  if (!segment && segment.error().kind == ErrorKind::kDamaged) broken_.Set(segment.error());
  if (!segment || number + 1 < route_.log.size()) co_return segment;
  const auto too_late = std::ranges::find_if(segment->writes, [&](const auto& write) {
    if (!route_.through) return segment->TimeOf(write) > route_.until;
    return replication::Position{write.entry.epoch, write.index} > *route_.through;
  });
  segment->writes.erase(too_late, segment->writes.end());
  co_return segment;
}

std::shared_ptr<Reader::Part> Reader::Recent(PartName name) {
  const auto found = std::ranges::find(recent_, name, &Part::name);
  if (found == recent_.end()) {
    recent_.push_front(std::make_shared<Part>(name));
    if (recent_.size() > kRecentParts) recent_.pop_back();
  } else {
    recent_.splice(recent_.begin(), recent_, found);
  }
  return recent_.front();
}

Task<Result<Bytes>> Reader::Fetch(std::shared_ptr<Part> part) {
  const Semaphore::Permit turn = co_await part->fetching.Acquire();
  if (part->bytes) co_return *part->bytes;
  Result<Bytes> bytes = co_await vault_.GetPart(db_, part->name);
  if (bytes) part->bytes = *bytes;
  if (!bytes && bytes.error().kind == ErrorKind::kDamaged) broken_.Set(bytes.error());
  co_return bytes;
}

}  // namespace neap::archive
