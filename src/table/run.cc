#include "table/run.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/rare.h"
#include "io/crunch.h"
#include "table/block.h"
#include "table/fetches.h"
#include "table/index.h"
#include "table/keys.h"
#include "table/large_block.h"
#include "table/pick.h"

namespace neap::table {
namespace {

// A block with fewer is hardly larger than a row, so it is always cached whole.
constexpr std::size_t kManyEntries = 3;
// Nobody is charged for the memory of a read that a glance makes, or that is made ahead of need.
constexpr std::size_t kMostUnchargedBytes = 32 * kKiB;
// What is read around a trail's second miss, and around later ones.
constexpr std::size_t kFirstWindowBytes = 32 * kKiB;
constexpr std::size_t kWidestWindowBytes = 128 * kKiB;

// The index page whose keys span `key`, or null.
const Child* Spanning(const Index& root, std::string_view key) {
  const Child& section = root.From(key);
  return Before(key, section.first_key) ? nullptr : &section;
}

// The blocks to read along with the one `at`, in the direction that the trail is taking.
std::pair<std::size_t, std::size_t> Around(const BlockMap& map, std::size_t at,
                                           std::string_view prefix, std::size_t window_bytes,
                                           bool backwards) {
  const std::size_t least = map.Nearest(prefix);
  const std::size_t most = map.Nearest(std::string(prefix) + '\xff');
  std::size_t bytes = map.extent(at).size_bytes;
  const auto take = [&](std::size_t other) {
    const std::size_t more = map.extent(other).size_bytes;
    if (bytes + more > window_bytes) return false;
    bytes += more;
    return true;
  };
  std::size_t first = at;
  std::size_t last = at;
  while (backwards && first > least && take(first - 1)) --first;
  while (last < most && take(last + 1)) ++last;
  while (first > least && take(first - 1)) --first;
  const auto cached = [&](std::size_t other) {
    const Cache::Slot* slot = map.blocks().Find(other);
    return slot != nullptr && slot->Borrow<Block>();
  };
  while (first < at && cached(first)) ++first;
  while (last > at && cached(last)) --last;
  return {first, last};
}

}  // namespace

Task<Result<std::shared_ptr<Run>>> Run::Open(std::shared_ptr<Source> source, Cache& cache) {
  NEAP_CO_LET(Outline outline, co_await ReadOutline(*source, cache.runtime()));
  co_return std::make_shared<Run>(std::move(source), cache, std::move(outline));
}

Run::Run(std::shared_ptr<Source> source, Cache& cache, Outline outline)
    : source_(std::move(source)), cache_(cache), outline_(std::move(outline)) {
  cache_.OnOpened(outline_.root.offset);
}

Run::~Run() {
  cache_.OnClosed(outline_.root.offset);
  RangeSet& deleted = outline_.summary.deleted;
  const std::size_t bytes = deleted.memory_bytes();
  if (cache_.runtime() != nullptr) io::Discard(*cache_.runtime(), bytes, std::move(deleted));
}

// ---- Lookups

template <Run::Holding How>
Run::Lead Run::Consult(const Pages& pages, const Probe& probe) const {
  if (!pages.map) return {};
  const BlockMap& map = *pages.map;
  const std::size_t at = map.At(probe.key);
  if (map.HasOnlyAnother(at, probe.key)) return {Missing(probe.key)};
  // A section that has had every key so far, as those of an oldest run do, is spared its filter.
  const bool doubtful = map.wants_filters();
  std::optional<Found> found = doubtful ? std::nullopt : Recall<How>(map, at, probe);
  if (found) return {std::move(found)};

  const Filters* filters = pages.filters.get();
  if (filters == nullptr) filters = map.filters().Borrow<Filters>().get();
  if (filters != nullptr && !filters->MayContain(at, probe.hash)) {
    map.NoteAbsentKey();
    map.filters().MarkUsed();
    return {Missing(probe.key)};
  }
  if (doubtful) found = Recall<How>(map, at, probe);
  if (found || (doubtful && filters == nullptr)) return {std::move(found)};
  return {.block = at};
}

template <Run::Holding How>
std::optional<Found> Run::Recall(const BlockMap& map, std::size_t at, const Probe& probe) const {
  const Cache::Slot* const slot = map.blocks().Find(at);
  if (slot == nullptr) return std::nullopt;
  constexpr bool kShared = How == Holding::kShared;
  if (const Ref<Rows> rows = kShared ? slot->Peek<Rows>() : slot->Borrow<Rows>()) {
    return Rows::Find(rows, probe);
  }
  Ref<Block> block = kShared ? slot->Peek<Block>() : slot->Borrow<Block>();
  // One hot key must not hold a block of cold ones in the cache. It will come back as a row.
  if (map.entries(at) < kManyEntries) slot->MarkUsed();
  return Search(map, std::move(block), probe.key);
}

std::optional<Found> Run::GetCached(const Probe& probe) {
  if (!Spans(probe.key)) return Missing(probe.key);
  MarkUsed(in_demand_);
  Ref<Index> root = cache_.Get<Index>(root_slot_);
  if (!root) {
    const std::optional<Bytes> stored = ReadCached(outline_.root);
    if (stored) root = AdmitRoot(*stored).value_or(nullptr);
    if (!root) return std::nullopt;
  }
  const Child* section = Spanning(*root, probe.key);
  if (section == nullptr) return Missing(probe.key);
  Pages pages{cache_.Get<BlockMap>(root->slot(*section))};
  Lead lead = Consult<Holding::kShared>(pages, probe);
  if (lead.needs_page()) {
    const std::optional<Bytes> stored = ReadCached(section->extent);
    if (!stored) return std::nullopt;
    pages = AdmitSection(*root, *section, *stored, &probe).value_or(Pages{});
    lead = Consult<Holding::kShared>(pages, probe);
  }
  if (!lead.block) return std::move(lead.found);

  const Child line = pages.map->line(*lead.block);
  if (line.extent.size_bytes > kMostDecodedOnLoopBytes) return std::nullopt;
  const std::optional<Bytes> stored = ReadCached(line.extent);
  if (!stored || LargeValueBytes(line, *stored, outline_.style) > 0) return std::nullopt;
  Result<Found> found = Learn({*section, *pages.map, *lead.block}, *stored, probe, false);
  return found ? std::optional(std::move(*found)) : std::nullopt;
}

std::optional<Found> Run::Glance(const Probe& probe, GlanceDepth depth) const {
  if (!Spans(probe.key)) return Missing(probe.key);
  MarkUsed(in_demand_);
  root_slot_.MarkUsed();
  const Ref<Index> root = root_slot_.Borrow<Index>();
  if (!root) return std::nullopt;
  const Child* section = Spanning(*root, probe.key);
  if (section == nullptr) return Missing(probe.key);
  root->slot(*section).MarkUsed();
  const Pages pages{root->slot(*section).Borrow<BlockMap>()};
  Lead lead = Consult<Holding::kBorrowed>(pages, probe);
  if (!lead.block) return std::move(lead.found);

  const Child line = pages.map->line(*lead.block);
  if (depth.fetches == nullptr || line.extent.size_bytes > kMostUnchargedBytes) return std::nullopt;
  std::optional<Bytes> at_hand;
  const Bytes* stored = depth.fetches->Find(line.extent);
  if (stored == nullptr) {
    if (cache_.has_room()) return std::nullopt;
    at_hand = source_->Glance(line.extent.offset, line.extent.size_bytes);
    if (!at_hand) return depth.fetches->Want(source_->Lend(), line.extent), std::nullopt;
    probe.meter->Spend(line.extent.size_bytes);
    stored = &*at_hand;
  }
  if (LargeValueBytes(line, *stored, outline_.style) > 0) return std::nullopt;
  probe.meter->Spend(line.extent.size_bytes / 2);
  Result<Found> found = PickFrom({*section, *pages.map, *lead.block}, *stored, probe.key);
  return found ? std::optional(std::move(*found)) : std::nullopt;
}

Task<Result<Found>> Run::Get(Probe probe) {
  if (!Spans(probe.key)) co_return Missing(probe.key);
  NEAP_CO_LET(const Ref<Index> root, co_await LoadRoot());
  const Child* section = Spanning(*root, probe.key);
  if (section == nullptr) co_return Missing(probe.key);
  Pages pages{cache_.Get<BlockMap>(root->slot(*section))};
  Lead lead = Consult<Holding::kShared>(pages, probe);
  if (lead.needs_page()) {
    NEAP_CO_LET(const Bytes page, co_await Read(section->extent));
    NEAP_CO_LET(pages, Reported(*source_, AdmitSection(*root, *section, page, &probe)));
    lead = Consult<Holding::kShared>(pages, probe);
  }
  if (lead.found) co_return std::move(*lead.found);
  NEAP_CHECK(lead.block.has_value());

  const Spot spot{*section, *pages.map, *lead.block};
  const Child line = spot.map.line(spot.at);
  const Found unread{Found::Kind::kValue};
  if (probe.warming &&
      (probe.warming == Warmth::kIndex || line.extent.size_bytes > kMostUnchargedBytes)) {
    co_return unread;
  }
  if (probe.trail != nullptr) {
    NEAP_CO_TRY(co_await FollowTrail(spot, probe));
    if (auto found = Recall<Holding::kShared>(spot.map, spot.at, probe))
      co_return std::move(*found);
  }
  Meter::Loan loan(*probe.meter);
  NEAP_CO_TRY(loan.Resize(line.extent.size_bytes));
  NEAP_CO_LET(const Bytes stored, co_await Read(line.extent));
  if (probe.meter->MustRest()) co_await probe.meter->Rest();
  // Another reader may have missed at the same time.
  if (auto found = Recall<Holding::kShared>(spot.map, spot.at, probe)) co_return std::move(*found);
  const std::size_t large_bytes = LargeValueBytes(line, stored, outline_.style);
  if (large_bytes == 0) {
    const bool whole =
        probe.trail != nullptr || (probe.warming == Warmth::kBlock && cache_.has_room());
    co_return Reported(*source_, Learn(spot, stored, probe, whole));
  }
  if (probe.warming) co_return unread;

  NEAP_CO_TRY(loan.Resize(stored.size() + large_bytes));
  auto decoded = co_await DecodeLarge(cache_.runtime(), line, stored, outline_.style);
  NEAP_CO_LET(Ref<Block> block, Reported(*source_, InPlace(spot, std::move(decoded))));
  cache_.Put(spot.map.blocks(), spot.at, block);
  co_return Search(spot.map, std::move(block), probe.key);
}

// Damage among the neighbours is no reason to fail the lookup, which reads its own block again.
Task<Result<>> Run::FollowTrail(Spot spot, const Probe& probe) {
  Trail& trail = *probe.trail;
  const std::uint64_t offset = spot.map.extent(spot.at).offset;
  const std::uint64_t before = std::exchange(trail.offset, offset);
  const std::string_view prefix = probe.key.substr(0, trail.prefix_bytes);
  const std::uint64_t group = HashKey(prefix);
  const bool near = std::exchange(trail.group, group) == group &&
                    std::max(offset, before) - std::min(offset, before) <= 2 * kWidestWindowBytes;
  trail.window_bytes = !near ? 0 : trail.window_bytes == 0 ? kFirstWindowBytes : kWidestWindowBytes;
  const auto [first, last] = Around(spot.map, spot.at, prefix, trail.window_bytes, offset < before);
  if (first == last) co_return {};

  Rare<"table: a lookup read its neighbours too">();
  Extent all = spot.map.extent(first);
  all.size_bytes = spot.map.extent(last).end() - all.offset;
  Meter::Loan loan(*probe.meter);
  NEAP_CO_TRY(loan.Resize(all.size_bytes));
  const Result<Bytes> bytes = co_await Read(all);
  for (std::size_t at = first; bytes && at <= last; ++at) {
    if (probe.meter->MustRest()) co_await probe.meter->Rest();
    const Child line = spot.map.line(at);
    const Bytes stored =
        bytes->Share(bytes->view().substr(line.extent.offset - all.offset, line.extent.size_bytes));
    if (LargeValueBytes(line, stored, outline_.style) > 0) continue;
    const Result<Ref<Block>> block = AdmitBlock({spot.section, spot.map, at}, stored);
    if (block) probe.meter->Spend((*block)->memory_bytes());
  }
  co_return {};
}

Result<Found> Run::Learn(Spot spot, const Bytes& stored, const Probe& probe, bool whole) {
  Cache::Slots& slots = spot.map.blocks();
  if (whole || spot.map.entries(spot.at) < kManyEntries ||
      (!probe.warming && cache_.WantsWholeBlock(slots.Find(spot.at)))) {
    NEAP_LET(Ref<Block> block, AdmitBlock(spot, stored));
    return Search(spot.map, std::move(block), probe.key);
  }
  NEAP_LET(Found found, PickFrom(spot, stored, probe.key));
  cache_.PutRow(slots, spot.at, probe, found);
  return found;
}

Result<Found> Run::PickFrom(Spot spot, const Bytes& stored, std::string_view key) const {
  NEAP_LET(Found found, Pick(spot.map.line(spot.at), stored, outline_.style, key));
  if (found.kind != Found::Kind::kNothing) return found;
  spot.map.NoteAbsentKey();
  return Missing(key);
}

bool Run::Spans(std::string_view key) const {
  return outline_.has_entries() && !Before(key, summary().first_key) &&
         !Before(summary().last_key, key);
}

Found Run::Missing(std::string_view key) const {
  return {summary().deleted.Covers(key) ? Found::Kind::kDeleted : Found::Kind::kNothing};
}

Found Run::Search(const BlockMap& map, Ref<Block> block, std::string_view key) const {
  block->Prefetch();
  const std::size_t at = block->From(key);
  if (at == block->size() || block->key(at) != key) {
    map.NoteAbsentKey();
    return Missing(key);
  }
  const Entry entry = block->entry(at);
  if (entry.tombstone) return {Found::Kind::kDeleted};
  return {Found::Kind::kValue, Bytes(std::move(block), entry.value), entry.expiry, entry.typed,
          entry.expiry_owner};
}

// ---- Pages

Task<Result<Bytes>> Run::Read(const Extent& extent) {
  return ReadExactly(*source_, extent.offset, extent.size_bytes, io::Lane::kRead);
}

std::optional<Bytes> Run::ReadCached(const Extent& extent) {
  return source_->ReadCached(extent.offset, extent.size_bytes);
}

Task<Result<Run::Ref<Index>>> Run::LoadRoot() {
  if (Ref<Index> root = cache_.Get<Index>(root_slot_)) co_return root;
  NEAP_CO_LET(const Bytes stored, co_await Read(outline_.root));
  // Another reader may have missed at the same time, and be filling the root's slots.
  if (Ref<Index> root = cache_.Get<Index>(root_slot_)) co_return root;
  co_return Reported(*source_, AdmitRoot(stored));
}

Result<Run::Ref<Index>> Run::AdmitRoot(const Bytes& stored) {
  // What was read may lie in a much larger buffer.
  NEAP_LET(Ref<Index> root, Index::DecodeRoot(root_line_, Bytes(std::string(stored.view()))));
  cache_.PutIndex(root_slot_, root);
  return root;
}

Result<Run::Pages> Run::AdmitSection(const Index& root, const Child& section, const Bytes& stored,
                                     const Probe* probe) {
  NEAP_LET(Pages pages, BlockMap::Decode(section, stored));
  // It was read for its filters, or another reader missed at the same time.
  if (Ref<BlockMap> known = cache_.Get<BlockMap>(root.slot(section))) {
    pages.map = std::move(known);
  } else {
    cache_.PutIndex(root.slot(section), pages.map);
  }
  if (probe == nullptr) return pages;
  const bool cheap =
      pages.filters->memory_bytes() <= pages.map->memory_bytes() && cache_.wanted_bytes() == 0;
  if (pages.map->wants_filters() || cheap || cache_.has_room() ||
      !pages.filters->MayContain(pages.map->At(probe->key), probe->hash)) {
    cache_.PutIndex(pages.map->filters(), pages.filters);
  }
  pages.map->NoteFiltersRead();
  return pages;
}

Result<Run::Ref<Block>> Run::AdmitBlock(Spot spot, const Bytes& stored) {
  NEAP_LET(Ref<Block> block,
           InPlace(spot, Block::Decode(spot.map.line(spot.at), stored, outline_.style)));
  cache_.Put(spot.map.blocks(), spot.at, block);
  return block;
}

Result<Run::Ref<Block>> Run::InPlace(Spot spot, Result<Ref<Block>> block) {
  if (!block || spot.map.Fits(spot.section, spot.at, **block)) return block;
  return Damaged("a malformed block", spot.map.extent(spot.at).offset);
}

// ---- For chores

bool Run::ListWarm(std::size_t section, std::vector<WarmKey>& keys) const {
  const Ref<Index> root = root_slot_.Peek<Index>();
  if (!root || section >= root->children().size()) return false;
  const Child& line = root->children()[section];
  const Ref<BlockMap> map = root->slot(line).Peek<BlockMap>();
  if (!map) return true;
  keys.push_back({std::string(line.first_key), Warmth::kIndex});
  for (std::size_t at = 0; at < map->size(); ++at) {
    const Cache::Slot* const slot = map->blocks().Find(at);
    if (slot == nullptr) continue;
    if (const Ref<Block> block = slot->Peek<Block>()) {
      keys.push_back({std::string(block->key(block->size() / 2)), Warmth::kBlock});
      continue;
    }
    for (std::string& key : slot->Peek<Rows>()->HotKeys()) {
      keys.push_back({std::move(key), Warmth::kRow});
    }
  }
  return true;
}

Task<Result<std::uint64_t>> Run::LargestSectionBytes() {
  if (!outline_.has_entries()) co_return 0;
  NEAP_CO_LET(const Ref<Index> root, co_await LoadRoot());
  std::uint64_t largest = 0;
  for (std::uint64_t start = 0; const Child& section : root->children()) {
    largest = std::max(largest, section.extent.end() - std::exchange(start, section.extent.end()));
  }
  co_return largest;
}

Task<Result<std::optional<std::uint64_t>>> Run::OffsetOf(std::string key) {
  if (!outline_.has_entries() || key > summary().last_key) co_return std::nullopt;
  const auto line_in = [&key](const Index& page) -> const Child& {
    return *std::ranges::lower_bound(page.children(), key, {}, &Child::last_key);
  };
  NEAP_CO_LET(const Ref<Index> root, co_await LoadRoot());
  const Child& section = line_in(*root);
  NEAP_CO_LET(const Bytes page, co_await Read(section.extent));
  NEAP_CO_LET(const Ref<Index> index, Reported(*source_, Index::Decode(section, page)));
  co_return line_in(*index).extent.offset;
}

Task<Result<std::optional<BlockSpan>>> Run::BlockAt(std::uint64_t offset) {
  if (!outline_.has_entries() || offset >= outline_.root.offset) co_return std::nullopt;
  const auto line_in = [offset](const Index& page) -> const Child& {
    const std::span<const Child> lines = page.children();
    return *std::partition_point(lines.begin(), lines.end() - 1,
                                 [&](const Child& line) { return line.extent.end() <= offset; });
  };
  NEAP_CO_LET(const Ref<Index> root, co_await LoadRoot());
  const Child& section = line_in(*root);
  const Result<Ref<Index>> index = (co_await Read(section.extent)).and_then([&](const Bytes& page) {
    return Reported(*source_, Index::Decode(section, page));
  });
  if (!index && index.error().kind != ErrorKind::kDamaged) co_return Failure(index.error());
  const Child& line = index ? line_in(**index) : section;
  const bool last = !index || (*index)->After(line) == nullptr;
  co_return BlockSpan{std::string(line.first_key), std::string(line.last_key), line.entries,
                      std::max((last ? section : line).extent.end(), offset + 1)};
}

}  // namespace neap::table
