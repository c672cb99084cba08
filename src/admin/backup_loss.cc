#include "admin/backup_loss.h"

#include <algorithm>
#include <deque>
#include <map>

#include "admin/exporting.h"
#include "base/codec.h"
#include "collections/stored_members.h"
#include "engine/members.h"
#include "table/merging_cursor.h"
#include "table/run.h"

namespace neap::admin {
namespace {

constexpr std::size_t kCacheBytes = 16 * kMiB;
constexpr std::uint64_t kEntriesPerReport = 4096;

using collections::Type;
using Runs = std::vector<std::shared_ptr<table::Run>>;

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

// Calls `visit` with what each backup has under a key, or null, for every key that either has.
template <class Visit>
Task<Result<>> Merge(LiveKeys& before, LiveKeys& after, Visit visit) {
  NEAP_CO_LET(const table::Entry* earlier, co_await before.Next());
  NEAP_CO_LET(const table::Entry* later, co_await after.Next());
  while (earlier != nullptr || later != nullptr) {
    const bool has_earlier = later == nullptr || (earlier != nullptr && earlier->key <= later->key);
    const bool has_later = earlier == nullptr || (later != nullptr && later->key <= earlier->key);
    NEAP_CO_TRY(visit(has_earlier ? earlier : nullptr, has_later ? later : nullptr));
    if (has_earlier) {
      NEAP_CO_LET(earlier, co_await before.Next());
    }
    if (has_later) {
      NEAP_CO_LET(later, co_await after.Next());
    }
  }
  co_return {};
}

engine::Head HeadOf(const table::Entry& entry) {
  const Bytes value(nullptr, entry.value);
  return entry.typed ? Decoder(value).Take<engine::Head>() : engine::Head{};
}

// One key of the earlier backup, while its entries are matched with the later one's.
class KeyLoss {
 public:
  // It `stays` if the later backup has that key, with that type.
  KeyLoss(BackupLoss& family, Type type, bool stays)
      : family_(family), type_(type), stays_(stays) {}

  [[nodiscard]] Type type() const { return type_; }

  // Takes what the backups store under one key. `unpack` visits the entries in either.
  template <class Unpack>
  Result<> Add(const table::Entry* earlier, const table::Entry* later, Unpack unpack) {
    const bool same = earlier != nullptr && later != nullptr && earlier->value == later->value;
    if (earlier != nullptr) {
      NEAP_TRY(unpack(*earlier, [&](std::string_view name, std::size_t bytes) {
        Count(held_, bytes);
        if (!stays_) Count(lost_, bytes);
        if (stays_ && !same) earlier_.push_back({Checksum(name), bytes});
      }));
    }
    if (later == nullptr || same) return {};
    return unpack(*later, [this](std::string_view name, std::size_t bytes) {
      later_.push_back({Checksum(name), bytes});
    });
  }

  // Adds it to its family's loss.
  void Finish() {
    std::ranges::sort(earlier_, {}, &Unmatched::name);
    std::ranges::sort(later_, {}, &Unmatched::name);
    auto match = later_.begin();
    for (const auto& [name, bytes] : earlier_) {
      while (match != later_.end() && match->name < name) ++match;
      if (match != later_.end() && match->name == name) {
        lost_.bytes += bytes - std::min(bytes, (match++)->bytes);
      } else {
        Count(lost_, bytes);
      }
    }
    lost_.keys = !stays_ || 2 * lost_.entries > held_.entries ? 1 : 0;
    Sum(family_.held, held_);
    Sum(family_.lost, lost_);
  }

 private:
  struct Unmatched {
    std::uint64_t name;  // Its checksum.
    std::uint64_t bytes;
  };

  static void Sum(Weight& sum, Weight more) {
    sum = {sum.keys + more.keys, sum.entries + more.entries, sum.bytes + more.bytes};
  }
  static void Count(Weight& sum, std::size_t bytes) { Sum(sum, {.entries = 1, .bytes = bytes}); }

  BackupLoss& family_;
  Type type_;
  bool stays_;
  Weight held_{.keys = 1};
  Weight lost_;
  std::vector<Unmatched> earlier_;
  std::vector<Unmatched> later_;
};

// It is given the tenant's families first, which say whose the hidden family's members are.
class Comparison {
 public:
  Result<> AddKey(BackupLoss& family, const table::Entry* earlier, const table::Entry* later) {
    if (earlier == nullptr) return {};
    const engine::Head was = HeadOf(*earlier);
    if (later != nullptr && HeadOf(*later).type != was.type) later = nullptr;
    KeyLoss key(family, Type{was.type}, later != nullptr);
    NEAP_TRY(key.Add(earlier, later, UnpackKey));
    const auto id = later != nullptr ? HeadOf(*later).id : std::nullopt;
    if (!was.id && !id) {
      key.Finish();
      return {};
    }
    large_.push_back(std::move(key));
    if (was.id) earlier_owners_[*was.id] = &large_.back();
    if (id) later_owners_[*id] = &large_.back();
    return {};
  }

  Result<> AddHidden(const table::Entry* earlier, const table::Entry* later) {
    KeyLoss* const was = OwnerOf(earlier_owners_, earlier);
    KeyLoss* const is = OwnerOf(later_owners_, later);
    if (was == is) return AddMembers(was, earlier, later);
    NEAP_TRY(AddMembers(was, earlier, nullptr));
    return AddMembers(is, nullptr, later);
  }

  void Finish() { std::ranges::for_each(large_, &KeyLoss::Finish); }

 private:
  using Owners = std::map<engine::CollectionId, KeyLoss*>;

  static KeyLoss* OwnerOf(const Owners& owners, const table::Entry* entry) {
    const auto id = entry != nullptr ? engine::IdOfMember(entry->key) : std::nullopt;
    const auto found = id ? owners.find(*id) : owners.end();
    return found == owners.end() ? nullptr : found->second;
  }

  static Result<> UnpackKey(const table::Entry& entry, collections::MemberVisitor visit) {
    if (entry.typed) return collections::VisitMembersInHead(entry.value, visit);
    visit(entry.key, entry.key.size() + entry.value.size());
    return {};
  }

  Result<> AddMembers(KeyLoss* key, const table::Entry* earlier, const table::Entry* later) const {
    if (key == nullptr) return {};
    return key->Add(earlier, later,
                    [&](const table::Entry& entry, collections::MemberVisitor visit) {
                      return VisitMembersUnderId(key->type(), entry.key.substr(prefix_bytes_),
                                                 entry.value, visit);
                    });
  }

  const std::size_t prefix_bytes_ = engine::PrefixOf({}).size();
  std::deque<KeyLoss> large_;  // In either backup.
  Owners earlier_owners_;
  Owners later_owners_;
};

// Of the keys in those slots, which both partitions have.
Task<Result<>> AddLosses(Reading& reading, const archive::Index& earlier,
                         const archive::Index& later, const SlotSet& slots,
                         std::vector<BackupLoss>& losses) {
  const engine::Settings& settings = earlier.settings;
  Comparison comparison;
  auto loss = losses.begin();
  for (FamilyIndex family = 0; family < settings.all_families() && loss != losses.end(); ++family) {
    if (family == settings.hidden_family()) continue;
    LiveKeys before(reading, earlier.image.manifest, family);
    LiveKeys after(reading, later.image.manifest, family);
    NEAP_CO_TRY(co_await Merge(before, after, [&](const auto* was, const auto* is) {
      const bool counts = was != nullptr && slots.Contains(SlotOf(was->key));
      return counts ? comparison.AddKey(*loss, was, is) : Result<>();
    }));
    ++loss;
  }
  LiveKeys before(reading, earlier.image.manifest, settings.hidden_family());
  LiveKeys after(reading, later.image.manifest, later.settings.hidden_family());
  NEAP_CO_TRY(co_await Merge(before, after, [&](const auto* was, const auto* is) {
    return comparison.AddHidden(was, is);
  }));
  comparison.Finish();
  co_return {};
}

}  // namespace

double BackupLoss::share() const {
  const auto ratio = [](std::uint64_t part, std::uint64_t all) {
    return all == 0 ? 0 : static_cast<double>(part) / static_cast<double>(all);
  };
  return std::max({ratio(lost.keys, held.keys), ratio(lost.entries, held.entries),
                   ratio(lost.bytes, held.bytes)});
}

Task<Result<std::vector<BackupLoss>>> MeasureLoss(Cluster& cluster, BackupFolder& folder,
                                                  const BackupIndex& earlier,
                                                  const BackupIndex& later) {
  Instant now{};
  for (const archive::Index& one : later.partitions) now = std::max(now, ExpiredBy(one.image));
  Reading reading{cluster, folder, std::chrono::floor<table::Expiry::duration>(now)};
  const engine::Settings& settings = earlier.first().settings;
  std::vector<BackupLoss> losses;
  for (FamilyIndex family = 0; family < settings.all_families(); ++family) {
    if (family != settings.hidden_family())
      losses.push_back({.family = std::string(settings.FamilyName(family))});
  }
  // Partitions may have split in between.
  for (std::size_t before = 0; before < earlier.partitions.size(); ++before) {
    const SlotSet had = earlier.SlotsOf(before);
    for (std::size_t after = 0; after < later.partitions.size(); ++after) {
      const SlotSet common = had.Without(had.Without(later.SlotsOf(after)));
      if (common.ranges.empty()) continue;
      NEAP_CO_TRY(co_await AddLosses(reading, earlier.partitions[before], later.partitions[after],
                                     common, losses));
    }
  }
  co_return losses;
}

}  // namespace neap::admin
