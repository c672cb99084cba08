#include "engine/quota.h"

#include <algorithm>

#include "base/rare.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// Near the limit, a flush comes whenever this share of it is in memory.
constexpr std::uint64_t kFlushesPerQuota = 16;

// Giving keys a time to live is one way to get under the limit, so there is some room for it.
constexpr std::uint64_t kSlackShare = 4;
constexpr Duration kRefusalRemembered = 3s;

}  // namespace

Result<> Quota::CheckGrowth() {
  // Unflushed writes shrink when they are flushed, so only files count for certain.
  if (Reached() && tree_.size_bytes() >= context_.settings.max_bytes) return Refusal();
  return {};
}

Task<Result<>> Quota::Vet(Attempt& attempt) {
  if (!Reached() && !context_.journal.ShortOfSpace()) co_return {};
  const Bytes writes = attempt.TakeWrites();
  for (std::string_view rest = writes.view(); !rest.empty();) {
    const auto [family, entry, deletes_range, end] = TakeWrite(rest);
    if (deletes_range) {
      KeyRange range{std::string(entry.key), std::optional<std::string>(end)};
      NEAP_CO_LET(const Page page, co_await attempt.Scan(family, range, 1, Contents::kKeys));
      if (!page.items.empty() || page.next) attempt.DeleteRange(family, std::move(range));
    } else if (entry.tombstone) {
      attempt.Delete(family, entry.key);
    } else {
      NEAP_CO_TRY(CheckReplacement());
      attempt.Put(family, entry);
    }
  }
  co_return {};
}

bool Quota::Reached() {
  const std::uint64_t limit = context_.settings.max_bytes;
  if (limit == 0 || held_bytes() < limit) return false;
  if (memtables_.active()->memory_bytes() > limit / kFlushesPerQuota) flusher_.Request();
  return true;
}

std::optional<NodeName> Quota::FullDisk() const {
  if (refused_ && context_.shared.runtime.Now() - refused_->second < kRefusalRemembered) {
    return refused_->first;
  }
  return context_.journal.ShortOfSpace();
}

Result<> Quota::CheckReplacement() {
  if (const std::optional<NodeName> full = context_.journal.ShortOfSpace()) {
    ++context_.shared.counters.writes_refused;
    refused_ = {*full, context_.shared.runtime.Now()};
    return Fail(ErrorKind::kUnavailable, "{} is short of disk space", *full);
  }
  const std::uint64_t limit = context_.settings.max_bytes;
  if (limit == 0 || tree_.size_bytes() < limit || held_bytes() - limit < limit / kSlackShare) {
    return {};
  }
  Rare<"engine: only deletes are taken">();
  return Refusal();
}

Failure Quota::Refusal() const {
  context_.shared.store.errands().Hurry(context_.db, files::Purpose::kJob);
  return Fail(ErrorKind::kInvalid,
              "the database's files hold {} bytes and its limit is {}; writes resume soon after a "
              "twentieth of its data is deleted or has expired",
              tree_.size_bytes(), context_.settings.max_bytes);
}

}  // namespace neap::engine
