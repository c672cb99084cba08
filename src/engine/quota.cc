#include "engine/quota.h"

#include <algorithm>

#include <map>

#include "base/rare.h"
#include "engine/members.h"
#include "engine/patch.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// Near the limit, a flush comes whenever this share of it is in memory.
constexpr std::uint64_t kFlushesPerQuota = 16;

// The allowance is at least a sixteenth of what the database holds, so that dead space is found and
// reclaimed before it runs out. On a full disk it must fit the reserve, beside other databases'.
constexpr std::uint64_t kShareOfData = 16;
constexpr std::uint64_t kShareOfQuota = 4;
constexpr std::uint64_t kLeastShareOfMemtable = 64;
constexpr std::uint64_t kMostShareOfMemtableOnFullDisk = 4;
constexpr Duration kFlushWait = 1s;
constexpr std::string_view kFullWords = "is short of disk space";
constexpr std::string_view kQuotaWords = "the database's files hold";
constexpr Duration kRefusalRemembered = 3s;
// A collection's head or page is larger only if it holds a large value. One may have three members.
constexpr std::size_t kMostPageBytes = 4 * kMaxKeyBytes;
constexpr std::size_t kUsualPageBytes = 4 * kKiB;
constexpr std::size_t kWeighingBytes = 128;  // For each key.
// A worker records a job within this of taking it, and stores it in no more than twice its size.
constexpr Duration kRecordingTime = 1min;
constexpr std::uint64_t kFiledPerPoppedByte = 2;

bool IsCachedScript(const Attempt& attempt, FamilyIndex family, const table::Entry& entry) {
  return family == attempt.hidden_family() && entry.key.starts_with(kScriptMark) && entry.expiry;
}

// The one longer key has the number of the last SCRIPT FLUSH. That is no cache, and must be kept.
bool NamesScript(std::string_view key) {
  constexpr std::size_t kShaDigits = 40;
  return key.size() <= 1 + kShaDigits;
}

bool MayPopItsOwn(const QueueWork& work) { return work.popped_bytes > 0 && work.added != 0; }

struct Weight {
  bool removal = false;
  std::uint64_t more_bytes = 0;  // Than it replaces.
  std::uint64_t fewer_bytes = 0;
};

// Taking a member out of a collection stores its head and a few pages again, so puts can't all be
// refused. But each removal must leave less, or a tenant could fill the disk with them.
Task<Result<Weight>> Weigh(Attempt& attempt, std::string_view writes, bool grows) {
  // The size of each key's last value, unless it is deleted.
  std::map<std::pair<FamilyIndex, std::string_view>, std::optional<std::size_t>> last;
  std::uint64_t restated_bytes = 0;   // Of whole values, which may be of any size.
  std::uint64_t long_page_bytes = 0;  // They count as such, unless a member goes.
  bool puts = false;
  const FamilyIndex hidden = attempt.hidden_family();
  Meter& meter = attempt.meter();
  while (!writes.empty()) {
    const auto [family, entry, deletes_range, end, patches] = TakeWrite(writes);
    meter.Spend(kOperationCost);
    if (meter.MustRest()) co_await meter.Rest();
    if (deletes_range || IsCachedScript(attempt, family, entry)) continue;
    if (!meter.Take(kWeighingBytes)) co_return Meter::Starved();
    const std::size_t value_bytes =
        patches ? Measure(entry.value).value_or(PatchSizes{}).result_bytes : entry.value.size();
    last[{family, entry.key}] = entry.tombstone ? std::nullopt : std::optional(value_bytes);
    if (entry.tombstone) continue;
    puts = true;
    const bool structure = entry.typed || (family == hidden && IdOfMember(entry.key));
    if (!structure || (grows && value_bytes > kMostPageBytes)) {
      restated_bytes += entry.key.size() + value_bytes;
    } else if (grows && value_bytes > kUsualPageBytes) {
      long_page_bytes += value_bytes;
    }
  }
  if (!puts && !MayPopItsOwn(*attempt.queue_work())) co_return Weight{.removal = true};

  std::uint64_t before_bytes = 0;
  std::uint64_t after_bytes = 0;
  std::int64_t fewer_members = 0;
  bool new_key = false;
  for (const auto& [name, value_bytes] : last) {
    const auto [family, key] = name;
    NEAP_CO_LET(const std::optional<Value> old, co_await attempt.Get(family, key));
    if (old) before_bytes += key.size() + old->bytes.size();
    if (value_bytes) after_bytes += key.size() + *value_bytes;
    if (family == hidden) fewer_members += (old ? 1 : 0) - (value_bytes ? 1 : 0);
    new_key = new_key || (family != hidden && !old && value_bytes.has_value());
  }
  // A longer member may have come to be first in a page, and so be named in the pages above.
  const bool less = after_bytes < before_bytes || (!grows && !new_key && fewer_members > 0);
  if (fewer_members <= 0) restated_bytes += long_page_bytes;
  const bool removal = !puts || (restated_bytes <= before_bytes / 2 && less);
  const std::uint64_t kept_bytes = std::min(after_bytes, before_bytes);
  co_return Weight{.removal = removal,
                   .more_bytes = removal ? 0 : after_bytes - kept_bytes,
                   .fewer_bytes = before_bytes - kept_bytes};
}

Task<Result<>> PatchAgain(Attempt& attempt, FamilyIndex family, table::Entry entry) {
  NEAP_CO_LET(const std::optional<Value> base, co_await attempt.Get(family, entry.key));
  const auto value = base ? Patched(base->bytes.view(), entry.value) : std::nullopt;
  if (!value) {
    // Another write has changed the base, and so the transaction will be run again.
    if (attempt.Outdated()) co_return {};
    co_return Fail(ErrorKind::kUnavailable, "a value changed while its write was being weighed");
  }
  if (attempt.PatchBack(family, entry, base->bytes.view())) co_return {};
  entry.value = *value;
  attempt.PutBack(family, entry);
  co_return {};
}

}  // namespace

bool IsRefusalForSpace(const Error& error) {
  return error.message.ends_with(kFullWords) ||
         error.message.find(kQuotaWords) != std::string::npos;
}

bool Quota::Limits(bool grows, std::size_t write_bytes) {
  // Unflushed writes shrink when they are flushed, so only files count for certain.
  const bool reached = Reached();
  if (AtLimit(write_bytes)) {
    least_held_bytes_ = std::min(least_held_bytes_.value_or(UINT64_MAX), held_bytes());
    return true;
  }
  least_held_bytes_.reset();
  return reached && !grows;
}

Task<Result<>> Quota::Vet(Attempt& attempt, bool grows) {
  if (context_.settings.max_bytes > 0 && AtLimit(0)) co_await traces_.Update();
  const Bytes writes = attempt.TakeWrites();
  const bool at_limit = AtLimit(writes.size());
  if (at_limit) {
    const Failure refusal = Refusal();
    NEAP_CO_LET(const Weight weight, co_await Weigh(attempt, writes.view(), grows));
    QueueWork& work = *attempt.queue_work();
    if (MayPopItsOwn(work)) {
      // Not zero, since its client may hold a job all the same.
      work.popped_bytes = std::clamp<std::size_t>(weight.fewer_bytes, 1, work.popped_bytes);
    }
    // Even if all that it held were jobs, and none were reclaimed. More takes jobs that go round.
    const bool all_filed =
        least_held_bytes_ &&
        tree_.own_bytes() > ((1 + kFiledPerPoppedByte) * *least_held_bytes_) + AllowanceBytes();
    const bool filed =
        !work.pipelined && work.files_job() && !all_filed && weight.more_bytes <= fileable_bytes_;
    work.filed_bytes = filed ? weight.more_bytes : 0;
    // A pop is never refused, so to refuse its job a place would lose that.
    bool taken = weight.removal || (work.filed_bytes > 0 && !context_.journal.ShortOfSpace());
    if (const auto part = taken ? std::nullopt : PartFor(work, grows, weight.more_bytes)) {
      taken = co_await Allow(writes.size(), *part);
    }
    if (!taken) {
      NoteRefusal();
      co_return refusal;
    }
  }
  for (std::string_view rest = writes.view(); !rest.empty();) {
    const auto [family, entry, deletes_range, end, patches] = TakeWrite(rest);
    if (attempt.meter().MustRest()) co_await attempt.meter().Rest();
    if (deletes_range) {
      KeyRange range{std::string(entry.key), std::optional<std::string>(end)};
      NEAP_CO_LET(const Page page, co_await attempt.Scan(family, range, 1, Contents::kKeys));
      // A child may yet begin from these files, and must not get heads without their members.
      if (!page.items.empty() || page.next || context_.manifest.cession)
        attempt.DeleteRange(family, std::move(range));
    } else if (entry.tombstone) {
      attempt.Delete(family, entry.key);
    } else if (patches) {
      NEAP_CO_TRY(co_await PatchAgain(attempt, family, entry));
    } else if (at_limit && IsCachedScript(attempt, family, entry) && NamesScript(entry.key)) {
      NEAP_CO_LET(const std::optional<Value> cached, co_await attempt.Get(family, entry.key));
      if (cached) attempt.PutBack(family, entry);
    } else {
      attempt.PutBack(family, entry);
    }
  }
  co_return {};
}

void Quota::OnLogged(const QueueWork& work) {
  fileable_bytes_ -= std::min<std::uint64_t>(fileable_bytes_, work.filed_bytes);
  if (work.takes) job_taken_ = context_.shared.runtime.Now();
  if (const std::uint64_t room = kFiledPerPoppedByte * work.popped_bytes; room > 0) {
    // Most pops are never filed, and their room must not add up without end.
    constexpr std::uint64_t kJobsInHand = 64;
    const std::uint64_t most = std::max({AllowanceBytes(), kJobsInHand * room, fileable_bytes_});
    fileable_bytes_ = std::min(fileable_bytes_ + room, most);
  }
}

bool Quota::Reached() {
  const std::uint64_t limit = context_.settings.max_bytes;
  if (limit == 0 || held_bytes() < limit + exempt_bytes()) return false;
  if (memtables_.active()->memory_bytes() > limit / kFlushesPerQuota) flusher_.Request();
  return true;
}

std::optional<NodeName> Quota::FullDisk() const {
  if (refused_ && context_.shared.runtime.Now() - refused_->second < kRefusalRemembered) {
    return refused_->first;
  }
  return WithoutRoomFor(0);
}

std::optional<NodeName> Quota::WithoutRoomFor(std::size_t write_bytes) const {
  std::optional<NodeName> full = context_.journal.ShortOfSpace();
  if (full && held_bytes() + write_bytes < context_.journal.CeilingBytes()) return std::nullopt;
  return full;
}

bool Quota::AtLimit(std::size_t write_bytes) const {
  const std::uint64_t limit = context_.settings.max_bytes;
  return (limit > 0 && tree_.own_bytes() >= limit + exempt_bytes()) || WithoutRoomFor(write_bytes);
}

std::uint64_t Quota::AllowanceBytes() const {
  const std::uint64_t memtable_bytes = context_.shared.memory.limits().flush_bytes;
  const std::uint64_t share = least_held_bytes_.value_or(held_bytes()) / kShareOfData;
  return std::max(memtable_bytes / kLeastShareOfMemtable,
                  context_.journal.ShortOfSpace()
                      ? std::min(share, memtable_bytes / kMostShareOfMemtableOnFullDisk)
                      : std::max(share, context_.settings.max_bytes / kShareOfQuota));
}

// Overwrites must not keep a queue from being drained. So they get half of it, and none on a full
// disk, whose slack all of its databases share. Nor may workers' notes end the subscriptions.
std::optional<Quota::Part> Quota::PartFor(const QueueWork& work, bool grows,
                                          std::uint64_t more_bytes) const {
  if ((!grows && work.added == 0) || work.filed_bytes > 0) return Part{.quarters = 4};
  if (!work.pipelined && work.files_job() && inherited_ &&
      context_.shared.runtime.Now() - *inherited_ < kRecordingTime) {
    return Part{.quarters = 4};
  }
  if (!work.pipelined && more_bytes <= kMostNoteBytes) {
    if (work.added == QueueWork::kSetup) return Part{.quarters = 4};
    const bool has_job = job_taken_ && context_.shared.runtime.Now() - *job_taken_ < kRecordingTime;
    if (work.takes || (work.records_job() && has_job)) return Part{.quarters = 3};
  }
  if (more_bytes == 0) return Part{.quarters = 2, .on_full_disk = false};
  return std::nullopt;
}

Task<bool> Quota::Allow(std::size_t bytes, Part part) {
  io::Runtime& runtime = context_.shared.runtime;
  for (const Uptime deadline = runtime.Now() + kFlushWait;;) {
    const std::uint64_t allowance = AllowanceBytes();
    if (context_.journal.ShortOfSpace() &&
        (!part.on_full_disk || bytes > allowance || context_.journal.OutOfSlack())) {
      co_return false;
    }
    if (least_held_bytes_ &&
        tree_.own_bytes() >= *least_held_bytes_ + (allowance * part.quarters / 4)) {
      Rare<"engine: only deletes are taken">();
      co_return false;
    }
    if (allowed_after_ != context_.manifest.flushed_index) allowed_bytes_ = 0;
    allowed_after_ = context_.manifest.flushed_index;
    if (allowed_bytes_ < allowance) {
      allowed_bytes_ += bytes;
      if (allowed_bytes_ > allowance / 2) flusher_.Request();
      co_return true;
    }
    const LogIndex before = allowed_after_;
    if (runtime.Now() >= deadline ||
        !co_await io::WithTimeout(runtime, deadline - runtime.Now(), flusher_.Flush())) {
      co_return false;
    }
    // What was allowed may never have been logged, and then there was nothing to flush.
    if (context_.manifest.flushed_index == before) allowed_bytes_ = 0;
  }
}

void Quota::NoteRefusal() {
  if (const std::optional<NodeName> full = context_.journal.ShortOfSpace()) {
    ++context_.shared.counters.writes_refused;
    refused_ = {*full, context_.shared.runtime.Now()};
  } else {
    context_.shared.store.errands().Hurry(context_.db, files::Purpose::kJob);
  }
}

Failure Quota::Refusal() const {
  if (const std::optional<NodeName> full = context_.journal.ShortOfSpace()) {
    return Fail(ErrorKind::kUnavailable, "{} {}", *full, kFullWords);
  }
  if (const std::optional<std::uint64_t> limit = context_.journal.WholeMaxBytes()) {
    return Fail(ErrorKind::kInvalid,
                "{} {} bytes in this key's partition, and its limit is {}, of which that "
                "partition has {} for now; writes resume soon if the whole has room, or after a "
                "twentieth of its data is deleted or has expired",
                kQuotaWords, tree_.own_bytes() - exempt_bytes(), *limit,
                context_.settings.max_bytes);
  }
  return Fail(ErrorKind::kInvalid,
              "{} {} bytes and its limit is {}; writes resume soon after a "
              "twentieth of its data is deleted or has expired",
              kQuotaWords, tree_.own_bytes() - exempt_bytes(), context_.settings.max_bytes);
}

}  // namespace neap::engine
