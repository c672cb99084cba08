#include "engine/sampler.h"

#include <utility>

#include "engine/heavy_jobs.h"
#include "table/keys.h"

namespace neap::engine {
namespace {

// By the bytes that each entry takes: one large value may share its block with many tiny ones.
Task<Result<std::string>> DrawKey(table::Run& run, const table::BlockSpan& block, Random& random) {
  constexpr std::size_t kEntryBytes = 3;
  if (block.entries == 1) co_return block.first_key;
  const std::unique_ptr<table::Cursor> cursor = run.Scan(block.first_key);
  NEAP_CO_TRY(co_await cursor->Load());
  std::string drawn;
  std::string previous;
  std::uint64_t total_bytes = 0;
  for (std::uint32_t left = block.entries; left > 0; --left, cursor->Next()) {
    const table::Entry& entry = cursor->entry();
    const std::size_t bytes = kEntryBytes + entry.key.size() -
                              table::CommonPrefix(previous, entry.key) + entry.value.size();
    total_bytes += bytes;
    if (random.Below(total_bytes) < bytes) drawn = entry.key;
    previous = entry.key;
  }
  co_return drawn;
}

Task<Result<bool>> HaveLargeValues(const Runs& runs) {
  for (const RunRef& run : runs) {
    if (run->size_bytes() <= HeavyJobs::kLightBytes) continue;
    NEAP_CO_LET(const std::uint64_t bytes, co_await run->reader().LargestSectionBytes());
    if (bytes > HeavyJobs::kLightBytes) co_return true;
  }
  co_return false;
}

}  // namespace

Task<std::vector<Fate>> Sampler::Draw(const std::vector<SliceRef>& slices, std::size_t count) {
  const std::vector<Spot> spots = Choose(slices, count);
  std::vector<Fate> fates(spots.size());
  const auto draw = [&](std::size_t at) -> Task<Result<>> {
    Fate& fate = fates[at] = {spots[at].slice};
    if (fate.slice->gone) co_return {};
    const Byte byte = Find(spots[at]);
    if (!IsHidden(byte) && SurelyAlive(byte)) co_return {};
    fate = (co_await Judge(byte)).value_or(fate);
    co_await io::Yield(context_.shared.runtime);
    co_return {};
  };
  std::ignore = co_await ForEach(spots.size(), at_once_, draw);
  co_return fates;
}

// One from each of `count` equal parts, which errs less than independent draws.
std::vector<Sampler::Spot> Sampler::Choose(const std::vector<SliceRef>& slices, std::size_t count) {
  std::uint64_t total = 0;
  for (const SliceRef& slice : slices) total += SizeBytes(slice->runs);
  const std::uint64_t stride = total / count + 1;
  Random& random = context_.shared.runtime.random();

  std::vector<Spot> spots;
  std::uint64_t start = 0;
  std::uint64_t next = random.Below(stride);
  for (const SliceRef& slice : slices) {
    const std::uint64_t bytes = SizeBytes(slice->runs);
    while (next < start + bytes) {
      spots.push_back(
          {slice, (static_cast<double>(next - start) + 0.5) / static_cast<double>(bytes)});
      next = spots.size() * stride + random.Below(stride);
    }
    start += bytes;
  }
  return spots;
}

Sampler::Byte Sampler::Find(const Spot& spot) const {
  const Runs& runs = spot.slice->runs;
  auto offset = static_cast<std::uint64_t>(spot.share * static_cast<double>(SizeBytes(runs)));
  auto run = runs.begin();
  while (offset >= (*run)->size_bytes() && run + 1 != runs.end()) offset -= (*run++)->size_bytes();
  Runs layers = tree_.Layers(*spot.slice);
  layers.resize(layers.size() - (runs.end() - run - 1));
  return {spot.slice, std::move(layers), offset};
}

bool Sampler::SurelyAlive(const Byte& byte) const {
  if (foreign_end_ < Expiry::max() && context_.MayHoldForeignKeys(byte.slice->state.purged_through))
    return false;
  const table::Counts& counts = byte.runs.back()->record().counts;
  return byte.runs.size() == 1 && memtables_.memory_bytes() == 0 && counts.tombstones == 0 &&
         counts.deleted_ranges == 0 && !counts.first_expiry;
}

Task<Result<Fate>> Sampler::Judge(const Byte& byte) {
  const Fate dead{byte.slice, Expiry::min()};
  NEAP_CO_TRY(co_await OpenAll(byte.runs));
  table::Run& run = byte.runs.back()->reader();
  NEAP_CO_LET(const std::optional<table::BlockSpan> block, co_await run.BlockAt(byte.offset));
  // The end of a file is its deleted ranges, if it has any.
  if (!block && !run.summary().deleted.empty()) co_return dead;
  if (!block || block->entries == 0) co_return Fate{byte.slice};

  // Several such samples at once would take too much memory.
  NEAP_CO_LET(const bool large, co_await HaveLargeValues(byte.runs));
  std::optional<Semaphore::Permit> alone;
  if (large || block->entries == 1) alone.emplace(co_await large_values_.Acquire());

  NEAP_CO_LET(const std::string key,
              co_await DrawKey(run, *block, context_.shared.runtime.random()));
  const std::unique_ptr<table::Cursor> cursor = run.Scan(key);
  NEAP_CO_TRY(co_await cursor->Load());
  const table::Entry& entry = cursor->entry();
  if (context_.Hides(byte.slice->family, entry.key)) co_return Fate{byte.slice, foreign_end_};
  if (entry.tombstone) co_return dead;
  NEAP_CO_LET(
      const table::Found newer,
      co_await GetFrom(RunSpan(byte.runs).first(byte.runs.size() - 1), table::Probe(entry.key)));
  if (newer.kind != table::Found::Kind::kNothing) co_return dead;
  const Fate own = AfterUnflushed(byte, entry);
  if (!IsHidden(byte) || own.dies == Expiry::min()) co_return own;
  NEAP_CO_LET(const Expiry end, co_await orphans_.EndOf(entry.key, foreign_end_));
  co_return end < own.dies ? Fate{byte.slice, end} : own;
}

// A value that is merely replaced frees nothing, since its successor has yet to be stored.
Fate Sampler::AfterUnflushed(const Byte& byte, const table::Entry& entry) const {
  for (const auto& memtable : {memtables_.active(), memtables_.frozen()}) {
    const FamilyKeys* keys = memtable ? memtable->keys(byte.slice->family) : nullptr;
    const auto hit = keys != nullptr ? keys->Find(memtables_.Hash(entry.key)) : std::nullopt;
    if (!hit) continue;
    const bool frees = hit->entry.tombstone || hit->entry.value.size() < entry.value.size() / 2;
    return {byte.slice, frees ? Expiry::min() : hit->entry.expiry.value_or(Expiry::max()), false,
            true};
  }
  const bool oldest = !byte.slice->gone && byte.runs.back() == byte.slice->runs.back();
  return {byte.slice, entry.expiry.value_or(Expiry::max()), oldest};
}

}  // namespace neap::engine
