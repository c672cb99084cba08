#include "admin/backup_loss.h"

#include <algorithm>
#include <map>

#include "admin/exporting.h"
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

Task<Result<Members>> WeighMembers(Reading& reading, const archive::Index& index) {
  LiveKeys keys(reading, index.image.manifest, index.settings.hidden_family());
  Members members;
  while (true) {
    NEAP_CO_LET(const table::Entry* entry, co_await keys.Next());
    if (entry == nullptr) co_return members;
    if (const auto id = engine::IdOfMember(entry->key)) members[*id] += Weigh(*entry);
  }
}

// One family of a partition of the later backup, asked for its keys in order.
class Survivors {
 public:
  Survivors(Reading& reading, const archive::Index& index, FamilyIndex family,
            const Members& members)
      : keys_(reading, index.image.manifest, family), members_(members) {}

  // Nothing if the key has gone.
  Task<Result<Weight>> WeightOf(std::string_view key) {
    while (!std::exchange(begun_, true) || (kept_ != nullptr && kept_->key < key)) {
      NEAP_CO_LET(kept_, co_await keys_.Next());
    }
    if (kept_ == nullptr || kept_->key != key) co_return Weight{};
    co_return Weigh(*kept_, members_);
  }

 private:
  LiveKeys keys_;
  const Members& members_;
  bool begun_ = false;
  const table::Entry* kept_ = nullptr;
};

// The partition of each slot.
std::vector<std::size_t> OwnersIn(const BackupIndex& index) {
  std::vector<std::size_t> owners(kHashSlots);
  for (std::size_t number = 0; number < index.partitions.size(); ++number) {
    const SlotSet slots = index.SlotsOf(number);
    for (const SlotRange& range : slots.ranges)
      std::fill(owners.begin() + range.first, owners.begin() + range.last + 1, number);
  }
  return owners;
}

// Looks for each key where the later backup has its slot, since partitions may have split.
class Comparison {
 public:
  Comparison(Reading& reading, const BackupIndex& earlier, const BackupIndex& later)
      : reading_(reading), earlier_(earlier), later_(later) {}

  // Adds that partition of the earlier backup to the losses, which are by family.
  Task<Result<>> Add(std::size_t number, std::vector<BackupLoss>& losses) {
    const archive::Index& partition = earlier_.partitions[number];
    NEAP_CO_LET(members_before_, co_await WeighMembers(reading_, partition));
    members_after_.clear();
    for (FamilyIndex family = 0; family < losses.size(); ++family) {
      if (family != partition.settings.hidden_family())
        NEAP_CO_TRY(co_await AddFamily(number, family, losses[family]));
    }
    co_return {};
  }

 private:
  Task<Result<>> AddFamily(std::size_t number, FamilyIndex family, BackupLoss& loss) {
    LiveKeys before(reading_, earlier_.partitions[number].image.manifest, family);
    std::map<std::size_t, Survivors> after;
    while (true) {
      NEAP_CO_LET(const table::Entry* old, co_await before.Next());
      if (old == nullptr) co_return {};
      const HashSlot slot = SlotOf(old->key);
      if (owners_before_[slot] != number) continue;
      const std::size_t heir = owners_after_[slot];
      const archive::Index& index = later_.partitions[heir];
      if (!members_after_.contains(heir)) {
        NEAP_CO_LET(members_after_[heir], co_await WeighMembers(reading_, index));
      }
      Survivors& survivors =
          after.try_emplace(heir, reading_, index, family, members_after_[heir]).first->second;
      const Weight held = Weigh(*old, members_before_);
      NEAP_CO_LET(const Weight kept, co_await survivors.WeightOf(old->key));
      loss.held += held;
      loss.lost += Shrinkage(held, kept);
    }
  }

  Reading& reading_;
  const BackupIndex& earlier_;
  const BackupIndex& later_;
  const std::vector<std::size_t> owners_before_ = OwnersIn(earlier_);
  const std::vector<std::size_t> owners_after_ = OwnersIn(later_);
  Members members_before_;
  std::map<std::size_t, Members> members_after_;  // By partition.
};

}  // namespace

double BackupLoss::share() const {
  const auto ratio = [](std::uint64_t part, std::uint64_t all) {
    return all == 0 ? 0 : static_cast<double>(part) / static_cast<double>(all);
  };
  return std::max(ratio(lost.entries, held.entries), ratio(lost.bytes, held.bytes));
}

Task<Result<BackupLoss>> MeasureLoss(Cluster& cluster, BackupFolder& folder,
                                     const BackupIndex& earlier, const BackupIndex& later) {
  Instant now{};
  for (const archive::Index& one : later.partitions) now = std::max(now, ExpiredBy(one.image));
  Reading reading{cluster, folder, std::chrono::floor<table::Expiry::duration>(now)};
  const engine::Settings& settings = earlier.first().settings;
  std::vector<BackupLoss> losses(settings.all_families());
  Comparison comparison(reading, earlier, later);
  for (std::size_t number = 0; number < earlier.partitions.size(); ++number)
    NEAP_CO_TRY(co_await comparison.Add(number, losses));
  BackupLoss whole;
  BackupLoss worst;
  for (FamilyIndex family = 0; family < losses.size(); ++family) {
    BackupLoss& loss = losses[family];
    loss.family = settings.FamilyName(family);
    whole.held += loss.held;
    whole.lost += loss.lost;
    const bool small =
        loss.held.entries < kLeastJudgedAlone.entries && loss.held.bytes < kLeastJudgedAlone.bytes;
    if (!small && loss.share() > worst.share()) worst = loss;
  }
  co_return worst.share() > whole.share() ? worst : whole;
}

}  // namespace neap::admin
