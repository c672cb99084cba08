#include "engine/salvager.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/rare.h"
#include "engine/intake.h"

namespace neap::engine {
namespace {

constexpr std::size_t kKeysPerTurn = 1024;

template <class T>
bool IsDamage(const Result<T>& result) {
  return !result && result.error().kind == ErrorKind::kDamaged;
}

// With its root index damaged, a file is one lost block.
Task<Result<std::optional<table::BlockSpan>>> BlockAt(const RunFile& run, std::uint64_t offset) {
  auto block = co_await run.reader().BlockAt(offset);
  if (!IsDamage(block)) co_return block;
  co_return table::BlockSpan{run.summary().first_key, run.summary().last_key, 0, run.size_bytes()};
}

// Returns whether the block was sound.
Task<Result<bool>> CopyBlock(const RunFile& run, const table::BlockSpan& block,
                             RunBuilder& builder) {
  if (block.entries == 0) co_return false;
  const std::unique_ptr<table::Cursor> cursor = run.reader().Scan(block.first_key);
  const Result<> loaded = co_await cursor->Load();
  if (IsDamage(loaded)) co_return false;
  NEAP_CO_TRY(loaded);
  for (std::uint32_t left = block.entries; left > 0; --left, cursor->Next()) {
    builder.Add(cursor->entry());
  }
  if (builder.full()) NEAP_CO_TRY(co_await builder.Spill());
  co_return true;
}

}  // namespace

Task<Result<Salvaged>> Salvager::SalvageOne(std::span<const FileId> files) {
  const auto named = [files](const RunRef& run) {
    return std::ranges::count(files, run->id()) > 0;
  };
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    for (const SliceRef& slice : tree_.slices(family)) {
      for (const RunRef& run : std::views::reverse(slice->runs)) {
        if (named(run)) co_return co_await SalvageInSlice(slice, run);
      }
    }
    for (const LiveTopRun& top : std::views::reverse(tree_.top(family))) {
      if (named(top.run)) co_return co_await SalvageInTop(family, top);
    }
  }
  co_return Salvaged{};
}

Task<Result<Salvaged>> Salvager::SalvageInSlice(SliceRef slice, RunRef run) {
  Rare<"engine: a damaged file was given up">();
  NEAP_CO_TRY(co_await OpenAllReadable(slice->runs));
  Salvaged salvaged{.files = 1};
  Merged merged{slice, {run}};
  if (run->is_open()) {
    NEAP_CO_LET(RunRef copy,
                co_await Copy(slice->family, run, slice->state.purged_through, salvaged));
    if (copy) merged.outputs.push_back(std::move(copy));
  } else if (tree_.OwesTopAtStart(*slice)) {
    salvaged.lost_bytes = SizeBytes(slice->runs);
    NEAP_CO_TRY(co_await editor_.Run([this, slice] { return Forsake(slice); }));
    co_return salvaged;
  } else if (!run->left) {
    // It may have had any key, so none beneath it can be read.
    merged.inputs.assign(std::ranges::find(slice->runs, run), slice->runs.end());
    salvaged.lost_bytes = SizeBytes(merged.inputs);
  }
  NEAP_CO_TRY(co_await editor_.Install(std::move(merged)));
  co_return salvaged;
}

// Nobody can tell which of the top's writes the slice has taken in, so none of its keys can be
// read.
Task<Result<>> Salvager::Forsake(SliceRef slice) {
  if (slice->gone) co_return {};
  slice->forsaken = true;
  Intake intake(context_, tree_, {});
  Result<> dropped = co_await intake.Add(slice);
  if (dropped) dropped = co_await intake.Commit();
  slice->forsaken = false;
  co_return dropped;
}

Task<Result<Salvaged>> Salvager::SalvageInTop(FamilyIndex family, LiveTopRun top) {
  NEAP_CO_TRY(co_await OpenAllReadable({top.run}));
  if (!top.run->is_open()) {
    co_return Fail(ErrorKind::kInvalid,
                   "file {:016x} may have hidden any key of '{}', so all of that family would be "
                   "lost; restore a backup, or clear the family with FLUSHDB",
                   static_cast<std::uint64_t>(top.run->id()), context_.settings.FamilyName(family));
  }
  Salvaged salvaged{.files = 1};
  NEAP_CO_LET(const RunRef copy, co_await Copy(family, top.run, top.floor, salvaged));
  NEAP_CO_TRY(co_await editor_.Run([this, family, old = top.run, copy] {
    Top runs = tree_.top(family);
    for (LiveTopRun& each : runs) {
      if (each.run == old) each.run = copy;
    }
    std::erase_if(runs, [](const LiveTopRun& each) { return !each.run; });
    return tree_.Commit({.tops = {{family, std::move(runs)}}});
  }));
  co_return salvaged;
}

Task<Result<RunRef>> Salvager::Copy(FamilyIndex family, RunRef run, Instant floor,
                                    Salvaged& salvaged) {
  RunBuilder builder(context_, Reach::Everything(), floor);
  for (std::uint64_t offset = 0;;) {
    NEAP_CO_LET(const std::optional<table::BlockSpan> block, co_await BlockAt(*run, offset));
    if (!block) break;
    NEAP_CO_LET(const bool sound, co_await CopyBlock(*run, *block, builder));
    if (!sound) {
      salvaged.lost_bytes += block->end - offset;
      NEAP_CO_TRY(co_await HideOlder(family, run, *block, builder));
    }
    offset = block->end;
  }
  co_return co_await builder.Finish(run->summary().deleted);
}

Task<Result<>> Salvager::HideOlder(FamilyIndex family, const RunRef& run,
                                   const table::BlockSpan& lost, RunBuilder& builder) {
  std::size_t keys = 0;
  for (std::optional<std::string> from = lost.first_key; from && *from <= lost.last_key;) {
    NEAP_CO_LET(const Place place, co_await tree_.Locate(family, *from));
    Runs older = place.slice ? tree_.Layers(*place.slice) : Runs{};
    const auto own = std::ranges::find(older, run);
    older.erase(older.begin(), own == older.end() ? own : own + 1);
    NEAP_CO_TRY(co_await OpenAll(older));

    std::vector<table::MergingCursor::Layer> layers;
    AddLayers(layers, older, *from, table::Contents::kKeys);
    for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
      if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
      if (cursor.done()) break;
      const std::string_view key = cursor.entry().key;
      if (key > lost.last_key || !place.bounds.EndsAfter(key)) break;
      // The lost block's filter clears most keys, unless that is lost too. The cache may have a
      // few.
      Result<table::Found> found = table::Found{table::Found::Kind::kDeleted};
      if (lost.entries > 0) found = co_await run->reader().Get(table::Probe(key));
      if (!found || found->kind == table::Found::Kind::kDeleted) {
        builder.Add(table::Entry::Tombstone(key));
      } else if (found->kind == table::Found::Kind::kValue) {
        builder.Add({key, found->value.view(), found->expiry});
      }
      if (builder.full()) NEAP_CO_TRY(co_await builder.Spill());
      if (++keys % kKeysPerTurn == 0) co_await io::Yield(context_.shared.runtime);
    }
    from = place.bounds.end;
  }
  co_return {};
}

}  // namespace neap::engine
