#include "transfer/conversion.h"

#include <boost/endian/buffers.hpp>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "collections/builder.h"
#include "rdb/reader.h"
#include "table/compaction.h"
#include "table/writer.h"
#include "transfer/records.h"

namespace neap::transfer {
namespace {

// How many families there are is known only at the snapshot's end.
constexpr std::uint8_t kHidden = UINT8_MAX;
// Each is merged by one thread, and ends a slice.
constexpr std::size_t kMostRanges = 16;
constexpr std::size_t kWriteBytes = kMiB;

// With several partitions, each key is sorted behind the number of its own.
using PartitionMark = boost::endian::big_uint16_buf_t;
// Likewise a hash's field, behind its expiry.
using ExpiryMark = boost::endian::big_int64_buf_t;

// Turns a snapshot's keys into a database's entries.
class EntryMaker final : public rdb::Sink {
 public:
  EntryMaker(Scratch& scratch, const ConversionPlan& plan, Sorter& entries)
      : most_families_(plan.most_families),
        format_(plan.format),
        now_(plan.position ? table::Expiry::min()
                           : std::chrono::floor<std::chrono::milliseconds>(plan.now)),
        families_(plan.settings.families.size()),
        entries_(entries),
        items_(scratch, plan.sort),
        builder_([this](const table::Entry& entry) { Add(kHidden, entry); }) {
    for (std::uint16_t number = 0; plan.partitions > 1 && number < plan.partitions; ++number)
      owners_.resize(owners_.size() + SlotSet::EvenShare(number, plan.partitions).Count(), number);
  }

  [[nodiscard]] const SnapshotCounts& counts() const { return counts_; }
  [[nodiscard]] std::size_t families() const { return families_; }

  Result<> OnKey(const rdb::Key& key) override {
    if (key.database >= most_families_) {
      return Fail(ErrorKind::kInvalid, "a database may have at most {} column families",
                  most_families_);
    }
    family_ = static_cast<std::uint8_t>(key.database);
    families_ = std::max(families_, key.database + 1);
    type_ = key.type;
    name_ = key.name;
    if (!owners_.empty()) mark_ = owners_[SlotOf(name_)];
    head_ = {.key = name_, .typed = type_ != rdb::Type::kString};
    head_.expiry = ExpiryFor(key.expires_ms);
    expired_ = head_.GoneAt(now_);
    if (expired_) return {};
    if (head_.typed) builder_.Begin({family_, name_}, TypeFor(type_), head_.expiry);
    return CheckSize("a key", name_.size(), table::kMaxKeyBytes);
  }

  Result<> OnItem(const rdb::Item& item) override {
    if (expired_) return {};
    NEAP_TRY(CheckItem(type_, item));
    if (const auto expiry = ExpiryFor(item.field_expires_ms)) return OnExpiringField(item, *expiry);
    if (type_ == rdb::Type::kString) {
      PutHead(item.bytes);
    } else if (type_ == rdb::Type::kSortedSet) {
      items_.Add(0, {collections::Builder::ScoredKey(item.score, item.bytes)});
    } else if (type_ == rdb::Type::kList) {
      builder_.Add({{}, item.bytes});
    } else {
      builder_.Add({item.bytes, item.field_value});
    }
    return {};
  }

  Result<> OnEntry(rdb::StreamId id, std::span<const std::string> words) override {
    return expired_ ? Result<>() : PutEntry(id, words, put_record_);
  }
  Result<> OnSummary(const rdb::StreamSummary& summary) override {
    return expired_ ? Result<>() : PutSummary(summary, put_record_);
  }
  Result<> OnGroup(const rdb::Group& group) override {
    return expired_ ? Result<>() : PutGroup(group, put_record_);
  }

  Result<> OnKeyEnd() override {
    counts_.expired_keys += expired_ ? 1 : 0;
    if (!expired_ && head_.typed) NEAP_TRY(EndCollection());
    return entries_.health();
  }

  Result<> OnOmitted(std::string_view what) override {
    ++counts_.omitted[std::string(what)];
    return {};
  }

 private:
  void Add(std::uint8_t family, table::Entry entry) {
    if (!owners_.empty())
      entry.key = marked_.assign(mark_.data(), mark_.data() + sizeof mark_).append(entry.key);
    entries_.Add(family, entry);
  }

  Result<> OnExpiringField(const rdb::Item& item, table::Expiry expiry) {
    if (expiry <= std::max(now_, table::Expiry())) {
      ++counts_.expired_fields;
      return {};
    }
    if (format_ < Format::kV6) {
      return Fail(ErrorKind::kInvalid,
                  "a hash's fields can't expire until the cluster's upgrade is finished");
    }
    const ExpiryMark mark(expiry.time_since_epoch().count());
    const std::string key = std::string(mark.data(), mark.data() + sizeof mark).append(item.bytes);
    items_.Add(0, {key, item.field_value, expiry});
    return {};
  }

  void PutHead(std::string_view value) {
    head_.value = value;
    Add(family_, head_);
    ++counts_.keys;
  }

  Result<> EndCollection() {
    std::string previous;  // No item's key is empty.
    NEAP_TRY(items_.Drain([&](std::uint8_t, const table::Entry& item) -> Result<> {
      if (item.key == previous) return Fail(ErrorKind::kDamaged, "it has a member twice");
      previous = item.key;
      if (item.expiry) {
        builder_.AddExpiring({item.key.substr(sizeof(ExpiryMark)), item.value}, *item.expiry);
      } else {
        builder_.Add({item.key, item.value});
      }
      return {};
    }));
    NEAP_LET(const std::string_view head, builder_.Finish());
    head_.expiry = builder_.expiry();
    // An empty collection is no key, and Redis passes it over too.
    if (!head.empty()) PutHead(head);
    return {};
  }

  const std::size_t most_families_;
  const Format format_;
  const table::Expiry now_;
  std::size_t families_;
  SnapshotCounts counts_;
  Sorter& entries_;
  Sorter items_;  // Of the present sorted set or stream, or of the fields that expire.
  const std::function<void(std::string_view, std::string_view)> put_record_ =
      [this](std::string_view key, std::string_view value) { items_.Add(0, {key, value}); };
  collections::Builder builder_;
  std::vector<std::uint16_t> owners_;  // Of each slot. Empty with one partition.
  std::string marked_;

  PartitionMark mark_{};
  std::uint8_t family_ = 0;
  rdb::Type type_{};
  std::string name_;
  table::Entry head_;
  bool expired_ = false;
};

struct MadeRun {
  std::uint16_t partition = 0;
  std::uint8_t family = 0;
  engine::Run record;
  ScratchFile file;
};

// Cuts entries that come in order into one run for each slice.
class RunMaker {
 public:
  RunMaker(Scratch& scratch, const ConversionPlan& plan, ConversionProgress& progress)
      : scratch_(scratch),
        settings_(plan.settings),
        marked_(plan.partitions > 1),
        progress_(progress) {}

  Result<> Add(std::uint8_t family, table::Entry entry) {
    PartitionMark mark{};
    if (marked_)
      entry.key.remove_prefix(entry.key.copy(reinterpret_cast<char*>(&mark), sizeof mark));
    const bool same_family =
        !runs_.empty() && runs_.back().family == family && runs_.back().partition == mark.value();
    if (same_family && entry.key == last_key_) return Twice(family);
    last_key_ = entry.key;
    if (!same_family || writer_->size_bytes() >= settings_.slice_bytes ||
        writer_->root_bytes() >= table::kFullRootBytes) {
      NEAP_TRY(EndRun());
      runs_.push_back({mark.value(), family, {}, ScratchFile(scratch_)});
      checksum_ = {};
      writer_ = std::make_unique<table::Writer>(
          settings_.compression,
          std::min(settings_.slice_bytes / table::Plan::kLeastBlocksInSlice, table::kBlockBytes));
    }
    if (family == kHidden && entry.key.size() == prefix_bytes_) owner_ = entry.value;
    writer_->Add(entry);
    return writer_->untaken_bytes() < kWriteBytes ? Result<>() : Write();
  }

  Result<std::vector<MadeRun>> Finish() {
    NEAP_TRY(EndRun());
    return std::move(runs_);
  }

 private:
  [[nodiscard]] Failure Twice(std::uint8_t family) const {
    if (family != kHidden) {
      return Fail(ErrorKind::kDamaged, "it has key '{}' of database {} twice",
                  rdb::Shown(last_key_), family);
    }
    if (owner_.empty()) return Fail(ErrorKind::kDamaged, "a large collection has a member twice");
    const Bytes stored(nullptr, owner_);
    const auto owner = Decoder(stored).Take<engine::Owner>();
    return Fail(ErrorKind::kDamaged, "it has a member twice (in key '{}' of database {})",
                rdb::Shown(owner.key), owner.family);
  }

  Result<> Write() {
    const Bytes bytes = writer_->Take();
    checksum_.Add(bytes.view());
    progress_.written_bytes += bytes.size();
    return runs_.back().file.Append(bytes.view());
  }

  Result<> EndRun() {
    if (runs_.empty()) return {};
    MadeRun& run = runs_.back();
    run.record.counts = writer_->Finish();
    NEAP_TRY(Write());
    const std::uint64_t checksum = checksum_.value();
    run.record.file = {FileId{Checksum(Encode(checksum), run.family)}, run.file.size_bytes(),
                       checksum};
    return {};
  }

  Scratch& scratch_;
  const engine::Settings& settings_;
  const bool marked_;
  ConversionProgress& progress_;
  const std::size_t prefix_bytes_ = engine::PrefixOf({}).size();
  std::vector<MadeRun> runs_;
  std::unique_ptr<table::Writer> writer_;
  RunningChecksum checksum_;
  std::string last_key_;
  std::string owner_;  // Of the latest members, unless they began in another range.
};

Result<std::vector<MadeRun>> MakeRuns(Sorter& entries, Scratch& scratch, const ConversionPlan& plan,
                                      ConversionProgress& progress) {
  NEAP_LET(const std::vector<Sorter::Place> starts, entries.Divide(kMostRanges));
  const auto make = [&](std::size_t range) -> Result<std::vector<MadeRun>> {
    RunMaker maker(scratch, plan, progress);
    NEAP_TRY(entries.Merge(
        starts[range], range + 1 < starts.size() ? std::optional(starts[range + 1]) : std::nullopt,
        [&](std::uint8_t family, const table::Entry& entry) { return maker.Add(family, entry); }));
    return maker.Finish();
  };
  std::vector<Result<std::vector<MadeRun>>> made(starts.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t range = next++; range < made.size(); range = next++) made[range] = make(range);
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() < std::min(plan.sort.threads, made.size() - 1))
      threads.emplace_back(work);
    work();
  }
  std::vector<MadeRun> runs;
  for (auto& of_range : made) {
    NEAP_LET(std::vector<MadeRun> more, std::move(of_range));
    std::ranges::move(more, std::back_inserter(runs));
  }
  return runs;
}

void Schedule(engine::Family& family, const ConversionPlan& plan) {
  if (family.slices.empty()) return;
  const schedule::SliceState first = family.slices.front().state = schedule::FirstSlice(plan.now);
  const std::vector<schedule::SliceState> others =
      schedule::SplitOff(first, family.slices.size() - 1, {&first, 1}, plan.settings.interval);
  for (std::size_t i = 0; i < others.size(); ++i) family.slices[i + 1].state = others[i];
}

}  // namespace

Result<Converted> Convert(rdb::Source source, Scratch& scratch, const ConversionPlan& plan,
                          ConversionProgress& progress) {
  NEAP_CHECK(plan.most_families < kHidden);
  NEAP_CHECK(plan.partitions == 1 || !plan.position);
  RunningChecksum checksum;
  const auto watched = [&]() -> Result<std::string_view> {
    NEAP_LET(const std::string_view piece, source());
    checksum.Add(piece);
    progress.read_bytes += piece.size();
    return piece;
  };
  Sorter entries(scratch, plan.sort);
  EntryMaker maker(scratch, plan, entries);
  NEAP_TRY(rdb::Read(watched, maker));
  if (plan.position) entries.Add(kHidden, {kPositionKey, Encode(*plan.position)});
  NEAP_LET(std::vector<MadeRun> runs, MakeRuns(entries, scratch, plan, progress));

  Converted converted{maker.counts(), checksum.value()};
  converted.manifests.assign(plan.partitions, {std::vector<engine::Family>(maker.families() + 1)});
  for (MadeRun& run : runs) {
    std::vector<engine::Family>& families = converted.manifests[run.partition].families;
    engine::Family& family = run.family == kHidden ? families.back() : families[run.family];
    family.slices.push_back({.runs = {run.record}, .apart = true});
    const bool is_new = converted.files.emplace(run.record.file.id, std::move(run.file)).second;
    NEAP_CHECK(is_new);
  }
  for (engine::Manifest& manifest : converted.manifests) {
    for (engine::Family& family : manifest.families) Schedule(family, plan);
  }
  return converted;
}

}  // namespace neap::transfer
