#include "admin/backup_loss.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "engine/members.h"
#include "table/merging_cursor.h"
#include "table/run.h"

namespace neap::admin {
namespace {

constexpr std::size_t kCacheBytes = 16 * kMiB;
constexpr std::uint64_t kEntriesPerReport = 4096;
// A family with less of both is not judged by itself: a few locks or jobs would stop every backup.
constexpr Weight kLeastJudgedAlone{.entries = 1000, .bytes = kMiB};

using Runs = std::vector<std::shared_ptr<table::Run>>;
using Members = std::map<engine::CollectionId, Weight>;

void operator+=(Weight& sum, Weight more) {
  sum.entries += more.entries;
  sum.bytes += more.bytes;
}

Weight Shrinkage(Weight before, Weight after) {
  return {before.entries - std::min(before.entries, after.entries),
          before.bytes - std::min(before.bytes, after.bytes)};
}

Weight Weigh(const table::Entry& entry) { return {1, entry.key.size() + entry.value.size()}; }

// Members are alive only through their head, so they count as part of it.
Weight Weigh(const table::Entry& entry, const Members& members) {
  Weight weight = Weigh(entry);
  if (!entry.typed) return weight;
  const Bytes value(nullptr, entry.value);
  const auto id = Decoder(value).Take<engine::Head>().id;
  if (const auto found = id ? members.find(*id) : members.end(); found != members.end())
    weight += found->second;
  return weight;
}

// Its own time is the log's, which runs ahead of the keys' once a clock has been set back.
table::Expiry ExpiredBy(const host::Image& image) {
  const engine::Manifest& manifest = image.manifest;
  return std::chrono::floor<table::Expiry::duration>(
      std::max(image.time - manifest.schedule.setback.offset, manifest.clock.expired_through));
}

// What the readers of one comparison share.
struct Reading {
  Cluster& cluster;
  BackupFolder& folder;
  table::Expiry now;
  table::Cache cache{kCacheBytes};
  std::uint64_t entries = 0;
};

// The live keys of one family of a backup, in order. It keeps two slices open at a time.
class LiveKeys {
 public:
  LiveKeys(Reading& reading, const engine::Manifest& manifest, FamilyIndex family)
      : reading_(reading),
        family_(family < manifest.families.size() ? manifest.families[family] : engine::Family{}) {}

  // Null after the last. The entry is good until the next call.
  Task<Result<const table::Entry*>> Next() {
    if (cursor_) cursor_->Next();
    while (true) {
      if (cursor_ && cursor_->blocked()) NEAP_CO_TRY(co_await cursor_->Load());
      if (!cursor_ || cursor_->done() || !bounds_.EndsAfter(cursor_->entry().key)) {
        cursor_.reset();
        if (next_slice_ == family_.slices.size()) co_return nullptr;
        NEAP_CO_TRY(co_await EnterNextSlice());
        continue;
      }
      if (++reading_.entries % kEntriesPerReport == 0) {
        reading_.cluster.Report(
            fmt::format("compared {} entries with the last backup", reading_.entries));
      }
      if (!cursor_->entry().GoneAt(reading_.now)) co_return &cursor_->entry();
      cursor_->Next();
    }
  }

 private:
  Task<Result<>> Open(const engine::Run& run, Runs& into) {
    NEAP_CO_LET(auto source, co_await reading_.folder.Open(run.file));
    NEAP_CO_LET(auto opened, co_await table::Run::Open(std::move(source), reading_.cache));
    into.push_back(std::move(opened));
    co_return {};
  }

  // Opens the slice after the present one, whose least key ends that.
  Task<Result<>> LookAhead() {
    ahead_.clear();
    bounds_.end.reset();
    if (next_slice_ == family_.slices.size()) co_return {};
    for (const engine::Run& run : family_.slices[next_slice_].runs) {
      NEAP_CO_TRY(co_await Open(run, ahead_));
      const table::Summary& summary = ahead_.back()->summary();
      if (summary.counts.entries > 0 && bounds_.EndsAfter(summary.first_key))
        bounds_.end = summary.first_key;
    }
    co_return {};
  }

  Task<Result<>> EnterNextSlice() {
    if (next_slice_ == 0) {
      for (const engine::TopRun& top : family_.top) NEAP_CO_TRY(co_await Open(top.run, top_));
      NEAP_CO_TRY(co_await LookAhead());
    } else {
      bounds_.start = bounds_.end.value_or(bounds_.start);
    }
    const engine::Slice& slice = family_.slices[next_slice_++];
    runs_.clear();
    for (std::size_t i = 0; i < top_.size() && family_.top[i].index > slice.top_index; ++i)
      runs_.push_back(top_[i]);
    runs_.insert(runs_.end(), ahead_.begin(), ahead_.end());
    NEAP_CO_TRY(co_await LookAhead());
    std::vector<table::MergingCursor::Layer> layers;
    for (const auto& run : runs_)
      layers.push_back({run->Scan(bounds_.start), &run->summary().deleted});
    cursor_.emplace(std::move(layers));
    co_return {};
  }

  Reading& reading_;
  const engine::Family family_;
  std::size_t next_slice_ = 0;
  Runs top_;
  Runs runs_;  // All that speak for the present slice, newest first.
  Runs ahead_;
  table::KeyRange bounds_;
  std::optional<table::MergingCursor> cursor_;
};

Task<Result<Members>> WeighMembers(Reading& reading, const BackupIndex& index) {
  LiveKeys keys(reading, index.image.manifest, index.settings.hidden_family());
  Members members;
  while (true) {
    NEAP_CO_LET(const table::Entry* entry, co_await keys.Next());
    if (entry == nullptr) co_return members;
    if (const auto id = engine::IdOfMember(entry->key)) members[*id] += Weigh(*entry);
  }
}

}  // namespace

double BackupLoss::share() const {
  const auto ratio = [](std::uint64_t part, std::uint64_t all) {
    return all == 0 ? 0 : static_cast<double>(part) / static_cast<double>(all);
  };
  return std::max(ratio(lost.entries, held.entries), ratio(lost.bytes, held.bytes));
}

Task<Result<BackupLoss>> MeasureLoss(Cluster& cluster, BackupFolder& folder,
                                     const BackupIndex& earlier, const BackupIndex& later) {
  Reading reading{cluster, folder, ExpiredBy(later.image)};
  NEAP_CO_LET(const Members members_before, co_await WeighMembers(reading, earlier));
  NEAP_CO_LET(const Members members_after, co_await WeighMembers(reading, later));
  BackupLoss whole;
  BackupLoss worst;
  for (FamilyIndex family = 0; family < earlier.settings.all_families(); ++family) {
    if (family == earlier.settings.hidden_family()) continue;
    BackupLoss loss{.family = std::string(earlier.settings.FamilyName(family))};
    LiveKeys before(reading, earlier.image.manifest, family);
    LiveKeys after(reading, later.image.manifest, family);
    NEAP_CO_LET(const table::Entry* kept, co_await after.Next());
    while (true) {
      NEAP_CO_LET(const table::Entry* old, co_await before.Next());
      if (old == nullptr) break;
      while (kept != nullptr && kept->key < old->key) {
        NEAP_CO_LET(kept, co_await after.Next());
      }
      const Weight held = Weigh(*old, members_before);
      const bool stays = kept != nullptr && kept->key == old->key;
      loss.held += held;
      loss.lost += Shrinkage(held, stays ? Weigh(*kept, members_after) : Weight{});
    }
    whole.held += loss.held;
    whole.lost += loss.lost;
    const bool small =
        loss.held.entries < kLeastJudgedAlone.entries && loss.held.bytes < kLeastJudgedAlone.bytes;
    if (!small && loss.share() > worst.share()) worst = loss;
  }
  co_return worst.share() > whole.share() ? worst : whole;
}

}  // namespace neap::admin
