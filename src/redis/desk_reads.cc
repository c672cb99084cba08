#include "redis/desk_reads.h"

#include <vector>

#include "base/check.h"
#include "base/rare.h"
#include "base/sync.h"

namespace neap::redis {
namespace {

// The cache learns only from reads on the loop. So one batch in so many goes there if it misses.
constexpr std::uint64_t kBatchesPerLesson = 64;
// A collection's head, then its member, and one to spare for a filter that was wrong.
constexpr int kMostRounds = 3;
// No tenant is charged for this memory.
constexpr std::size_t kMostDeskBytes = 2 * kMiB;
constexpr Duration kPatience = 100ms;

}  // namespace

table::GlanceDepth DeskReads::NextDepth() {
  const bool lesson = rounds_ == 0 && runtime_.random().Below(kBatchesPerLesson) == 0;
  return {lesson ? nullptr : &fetches_};
}

bool DeskReads::Start(std::function<void()> then) {
  NEAP_CHECK(!under_way_);
  std::size_t bytes = 0;
  for (const table::Fetches::Fetch& fetch : fetches_.wanted()) bytes += fetch.extent.size_bytes;
  if (bytes == 0 || rounds_ == kMostRounds || desk_bytes_ + bytes > kMostDeskBytes) {
    Forget();
    return false;
  }
  ++rounds_;
  bytes_ += bytes;
  desk_bytes_ += bytes;
  under_way_ = true;
  scope_.Spawn(Run(std::move(then)));
  return true;
}

void DeskReads::Forget() {
  if (std::exchange(under_way_, false)) scope_.Cancel();
  fetches_.Clear();
  desk_bytes_ -= std::exchange(bytes_, 0);
  rounds_ = 0;
}

Task<> DeskReads::Run(std::function<void()> then) {
  std::vector<Task<Result<>>> reads;
  for (table::Fetches::Fetch& fetch : fetches_.wanted()) reads.push_back(Read(fetch));
  Task<Result<>> all = reads.size() == 1 ? std::move(reads[0]) : AllSucceed(std::move(reads));
  if (co_await io::WithTimeout(runtime_, kPatience, std::move(all))) {
    Rare<"redis: a desk read from the disk">();
    fetches_.OnFetched();
  } else {
    Rare<"redis: a desk's read of the disk failed or was slow">();
    fetches_.DropWanted();
    rounds_ = kMostRounds;
  }
  under_way_ = false;
  then();
}

Task<Result<>> DeskReads::Read(table::Fetches::Fetch& fetch) {
  // A file can't be removed while it is held, so it is let go as soon as may be.
  const std::shared_ptr<io::File> file = std::move(fetch.file);
  std::optional<Bytes> stored =
      co_await file->TryRead(runtime_, fetch.extent.offset, fetch.extent.size_bytes);
  if (!stored) co_return Fail(ErrorKind::kUnavailable, "a desk could not read a block");
  fetch.stored = *std::move(stored);
  co_return {};
}

}  // namespace neap::redis
