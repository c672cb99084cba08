#include "engine/salvager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/rare.h"
#include "engine/intake.h"

namespace neap::engine {
namespace {

// One that has left the pool is installing its outputs, which is as good.
constexpr Duration kRewriteEndsWithin = 10s;

template <class T>
bool IsDamage(const Result<T>& result) {
  return !result && result.error().kind == ErrorKind::kDamaged;
}

// With its root index damaged, a file is one lost block.
Task<Result<std::optional<table::BlockSpan>>> BlockAt(const RunFile& run, std::uint64_t offset) {
  if (offset >= run.size_bytes()) co_return std::nullopt;
  auto block = co_await run.reader().BlockAt(offset);
  if (!IsDamage(block)) co_return block;
  co_return table::BlockSpan{run.summary().first_key, run.summary().last_key, 0, run.size_bytes()};
}

// The first that can't be opened may have had any key, so none beneath it can be read.
Runs::const_iterator FirstUnopened(const Runs& runs) {
  return std::ranges::find(runs, false, &RunFile::is_open);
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

Task<Result<Salvaged>> Salvager::SalvageOne(std::span<const FileId> files, const Mend& mend) {
  ++steps_;
  const absl::Cleanup end = [this] { --steps_; };
  const Result<Salvaged> salvaged = co_await Step(files, mend);
  for (const SliceRef& slice : std::exchange(condemned_, {})) slice->condemned = false;
  if (!salvaged || salvaged->files == 0) mended_.clear();
  co_return salvaged;
}

Task<Result<Salvaged>> Salvager::Step(std::span<const FileId> files, const Mend& mend) {
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    NEAP_CO_LET(const Lost lost, co_await FindLost(family, files, mend));
    if (lost.empty()) continue;
    Rare<"engine: a damaged file was given up">();
    std::vector<SliceRef> blind;
    for (const SliceRef& slice : tree_.slices(family)) {
      const auto unopened = FirstUnopened(slice->runs);
      if (unopened == slice->runs.end() || !lost.contains(*unopened)) continue;
      blind.push_back(slice);
      condemned_.emplace_back(slice)->condemned = true;
    }
    for (const SliceRef& slice : tree_.slices(family)) {
      const auto unopened = FirstUnopened(slice->runs);
      for (const RunRef& run : std::span(slice->runs.cbegin(), unopened) | std::views::reverse) {
        if (lost.contains(run)) co_return co_await SalvageInSlice(slice, run, lost);
      }
    }
    for (const LiveTopRun& top : std::views::reverse(tree_.top(family))) {
      if (lost.contains(top.run)) co_return co_await SalvageInTop(family, top, lost);
    }
    if (!blind.empty()) co_return co_await SalvageBlind(std::move(blind), lost);
    co_return Fail(ErrorKind::kUnavailable, "another of its files has yet to be repaired");
  }
  co_return Salvaged{};
}

// No new one takes a damaged run.
Task<> Salvager::EndRewrites(const Runs& lost) {
  io::Runtime& runtime = context_.shared.runtime;
  for (const Uptime end = runtime.Now() + kRewriteEndsWithin;
       std::ranges::any_of(lost, &RunFile::reserved) && runtime.Now() < end;
       co_await io::Sleep(runtime, 50ms)) {
    for (const RunRef& run : lost) ++run->salvages;
    tree_.edited().NotifyAll();
  }
}

// A file may have been repaired since the operator was told of it.
Task<Result<Salvager::Lost>> Salvager::FindLost(FamilyIndex family, std::span<const FileId> files,
                                                const Mend& mend) {
  const auto named = [files](const RunRef& run) {
    return std::ranges::count(files, run->id()) > 0;
  };
  Runs runs;
  for (const SliceRef& slice : tree_.slices(family)) {
    if (std::ranges::any_of(slice->runs, named)) {
      runs.insert(runs.end(), slice->runs.begin(), slice->runs.end());
    }
  }
  for (const LiveTopRun& top : tree_.top(family)) {
    if (named(top.run)) runs.push_back(top.run);
  }
  for (const RunRef& run : runs) {
    if (mend && named(run) && !mended_.contains(run->id())) {
      NEAP_CO_LET(files::FileRef file, co_await mend(run->record().file));
      NEAP_CO_TRY(co_await run->TakeMended(std::move(file)));
      mended_.insert(run->id());
    } else if (!run->unreadable() || !run->damaged()) {
      const Result<> opened = co_await run->Open();
      if (!run->unreadable()) NEAP_CO_TRY(opened);
    }
  }
  const auto spared = [&](const RunRef& run) {
    return !named(run) || run->left || !run->damaged();
  };
  std::erase_if(runs, spared);
  co_await EndRewrites(runs);
  std::erase_if(runs, spared);
  co_return Lost(runs.begin(), runs.end());
}

Task<Result<Salvaged>> Salvager::SalvageInSlice(SliceRef slice, RunRef run, const Lost& lost) {
  Copying copying{slice->family, run, slice, lost};
  NEAP_CO_LET(RunRef copy, co_await Copy(copying, slice->state.purged_through));
  Merged merged{std::move(slice), {std::move(run)}};
  if (copy) merged.outputs.push_back(std::move(copy));
  NEAP_CO_TRY(co_await editor_.Install(std::move(merged)));
  co_return copying.salvaged;
}

Task<Result<Salvaged>> Salvager::SalvageInTop(FamilyIndex family, LiveTopRun top,
                                              const Lost& lost) {
  Copying copying{family, top.run, nullptr, lost};
  NEAP_CO_LET(const RunRef copy, co_await Copy(copying, top.floor));
  NEAP_CO_TRY(co_await editor_.Run([this, family, old = top.run, copy] {
    Top runs = tree_.top(family);
    for (LiveTopRun& each : runs) {
      if (each.run == old) each.run = copy;
    }
    std::erase_if(runs, [](const LiveTopRun& each) { return !each.run; });
    return tree_.Commit({.tops = {{family, std::move(runs)}}});
  }));
  co_return copying.salvaged;
}

Task<Result<Salvaged>> Salvager::SalvageBlind(std::vector<SliceRef> blind, const Lost& lost) {
  // Nobody can tell which of the top's writes a slice has taken in if its start is unknown, so none
  // of its keys can be read. Blind neighbours have no bound between them, and so go together.
  const auto apart = [](const SliceRef& left, const SliceRef& right) {
    return left->position + 1 != right->position;
  };
  std::vector<SliceRef> forsaken;
  for (auto first = blind.begin(); first != blind.end();) {
    const auto last = std::adjacent_find(first, blind.end(), apart);
    const auto end = last == blind.end() ? last : last + 1;
    // Nor can the slice before be read, unless it is known to be apart. Its strays would look like
    // any other key once the bound is lost, and may have been deleted.
    const SliceRef before = tree_.Before(**first);
    const bool unchecked = before && !before->apart && !IsBlind(*before);
    if (unchecked) forsaken.push_back(before);
    const auto in_doubt = [&](const SliceRef& slice) {
      return tree_.OwesTopAtStart(*slice) || (slice != *(end - 1) && !slice->apart);
    };
    if (unchecked || std::any_of(first, end, in_doubt)) {
      forsaken.insert(forsaken.end(), first, end);
    }
    first = end;
  }

  const Merged first{blind[0], {FirstUnopened(blind[0]->runs), blind[0]->runs.cend()}};
  Runs going = forsaken.empty() ? first.inputs : Runs{};
  for (const SliceRef& slice : forsaken) {
    going.insert(going.end(), slice->runs.begin(), slice->runs.end());
  }
  const auto files = std::ranges::count_if(going, [&](auto& run) { return lost.contains(run); });
  NEAP_CO_TRY(co_await (forsaken.empty() ? editor_.Install(first) : editor_.Run([this, forsaken] {
    return Forsake(forsaken);
  })));
  co_return Salvaged{static_cast<std::uint64_t>(files), SizeBytes(going)};
}

Task<Result<>> Salvager::Forsake(std::vector<SliceRef> slices) {
  const auto unreadable = [this](const SliceRef& slice) {
    if (slice->gone) return false;
    const SliceRef next = tree_.After(*slice);
    return IsBlind(*slice) || (!slice->apart && next && IsBlind(*next));
  };
  if (!std::ranges::all_of(slices, unreadable)) {
    co_return Fail(ErrorKind::kUnavailable, "a slice changed as it was being given up");
  }
  for (const SliceRef& slice : slices) slice->forsaken = true;
  Intake intake(context_, tree_, {});
  Result<> dropped;
  for (const SliceRef& slice : slices) {
    if (dropped) dropped = co_await intake.Add(slice);
  }
  if (dropped) dropped = co_await intake.Commit();
  for (const SliceRef& slice : slices) slice->forsaken = false;
  co_return dropped;
}

Task<Result<RunRef>> Salvager::Copy(Copying& copying, Instant floor) {
  const RunFile& run = *copying.run;
  RunBuilder builder(context_, Reach::Everything(), floor);
  if (!run.is_open()) {
    copying.salvaged.lost_bytes += run.size_bytes();
    NEAP_CO_TRY(co_await HideOlder(copying, {}, false, builder));
    co_return co_await builder.Finish({});
  }
  for (std::uint64_t offset = 0;;) {
    NEAP_CO_LET(const std::optional<table::BlockSpan> block, co_await BlockAt(run, offset));
    if (!block) break;
    NEAP_CO_LET(const bool sound, co_await CopyBlock(run, *block, builder));
    if (!sound) {
      copying.salvaged.lost_bytes += block->end - offset;
      table::KeyRange span{block->first_key, block->last_key + '\0'};
      // The slice keeps its first key, so that no neighbour has to take in the top; and its last,
      // by which a blind neighbour's start is guessed.
      if (copying.slice && offset == 0) {
        builder.Add(table::Entry::Tombstone(span.start));
        span.start += '\0';
      }
      const bool ends = copying.slice && !span.empty() && block->last_key == run.summary().last_key;
      if (ends) span.end = block->last_key;
      NEAP_CO_TRY(co_await HideOlder(copying, std::move(span), block->entries > 0, builder));
      if (ends) builder.Add(table::Entry::Tombstone(block->last_key));
    }
    offset = block->end;
  }
  co_return co_await builder.Finish(run.summary().deleted);
}

Task<Result<std::pair<Runs, table::KeyRange>>> Salvager::Beneath(const Copying& copying,
                                                                 table::KeyRange span) {
  Runs older;
  if (copying.slice) {
    older = copying.slice->runs;
  } else {
    NEAP_CO_LET(const Place place,
                co_await tree_.Locate(copying.family, span.start, Guess::kAlways));
    if (place.slice) older = tree_.Layers(*place.slice);
    if (place.bounds.end && span.EndsAfter(*place.bounds.end)) span.end = place.bounds.end;
  }
  const auto own = std::ranges::find(older, copying.run);
  older.erase(older.begin(), own == older.end() ? own : own + 1);
  // A lost run that can't be opened is about to go, with all that lies beneath it.
  const auto going = [&](const RunRef& run) {
    return !run->is_open() && copying.lost.contains(run);
  };
  older.erase(std::ranges::find_if(older, going), older.end());
  NEAP_CO_TRY(co_await OpenAll(older));
  co_return std::pair(std::move(older), std::move(span));
}

Task<Result<>> Salvager::HideOlder(Copying& copying, table::KeyRange span, bool filtered,
                                   RunBuilder& builder) {
  while (!span.empty()) {
    NEAP_CO_LET(const auto beneath, co_await Beneath(copying, span));
    const auto& [older, part] = beneath;
    std::vector<table::MergingCursor::Layer> layers;
    AddLayers(layers, older, part.start,
              filtered ? table::Contents::kKeys : table::Contents::kKeysAndValues, context_.chores);
    for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
      if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
      if (cursor.done() || !part.EndsAfter(cursor.entry().key)) break;
      const table::Entry& entry = cursor.entry();
      // The lost block's filter clears most keys, unless that is lost too. The cache may have a
      // few.
      Result<table::Found> found = table::Found{table::Found::Kind::kDeleted};
      if (filtered) {
        found = co_await copying.run->reader().Get(table::Probe(entry.key, context_.chores));
      } else if (!entry.tombstone) {
        copying.salvaged.lost_bytes += entry.key.size() + entry.value.size();
      }
      if (!IsDamage(found)) NEAP_CO_TRY(found);
      if (!found || found->kind == table::Found::Kind::kDeleted) {
        builder.Add(table::Entry::Tombstone(entry.key));
      } else if (found->kind == table::Found::Kind::kValue) {
        builder.Add({entry.key, found->value.view(), found->expiry, false, found->typed,
                     found->expiry_owner});
      }
      if (builder.full()) NEAP_CO_TRY(co_await builder.Spill());
      context_.chores.Spend(kOperationCost);
      if (context_.chores.MustRest()) co_await context_.chores.Rest();
    }
    if (part.end == span.end) break;
    span.start = *part.end;
  }
  co_return {};
}

}  // namespace neap::engine
