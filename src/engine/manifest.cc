#include "engine/manifest.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>
#include <span>

#include "base/check.h"

namespace neap::engine {
namespace {

// Far more than a database may have. It keeps a malformed edit from allocating without bound.
constexpr FamilyIndex kFamilyLimit = 1 << 16;

bool Has(const std::vector<FileId>& ids, FileId id) { return std::ranges::count(ids, id) > 0; }

bool AllHaveRuns(const std::vector<Slice>& slices) {
  return std::ranges::none_of(slices, [](const Slice& slice) { return slice.runs.empty(); });
}

bool NewestFirst(const std::vector<TopRun>& top) {
  return std::ranges::adjacent_find(top, std::less_equal(), &TopRun::index) == top.end();
}

bool InRange(const clock::Record& record, const clock::Setback& setback) {
  const auto sane = [](Duration time) { return time >= 0s && time < std::chrono::years(20'000); };
  const clock::Mark mark = record.mark.value_or(clock::Mark{});
  return sane(setback.offset) && sane(record.expired_through.time_since_epoch()) &&
         sane(mark.time.time_since_epoch()) && sane(mark.uptime.time_since_epoch()) &&
         sane(mark.unadjusted);
}

bool Sound(const Family& family) { return AllHaveRuns(family.slices) && NewestFirst(family.top); }

bool Fits(const Manifest& manifest, const TopChange& change) {
  return change.family < manifest.families.size() &&
         change.before == Ids(manifest.families[change.family].top) && NewestFirst(change.after);
}

bool Fits(const Manifest& manifest, const Splice& splice) {
  std::span<const Slice> slices;
  if (splice.family < manifest.families.size()) slices = manifest.families[splice.family].slices;
  if (splice.family >= kFamilyLimit) return false;
  if (splice.position + splice.before.size() > slices.size()) return false;
  if (splice.before.empty() && !slices.empty()) return false;
  if (!AllHaveRuns(splice.after)) return false;
  return std::equal(
      splice.before.begin(), splice.before.end(), slices.begin() + splice.position,
      [](const std::vector<FileId>& ids, const Slice& slice) { return ids == Ids(slice.runs); });
}

bool Precedes(const Splice& left, const Splice& right) {
  if (left.family != right.family) return left.family < right.family;
  return !left.before.empty() && left.position + left.before.size() <= right.position;
}

bool Fits(const Manifest& manifest, const Edit& edit) {
  if (edit.flushed_index && *edit.flushed_index <= manifest.flushed_index) return false;
  for (std::size_t i = 0; i < edit.splices.size(); ++i) {
    if (!Fits(manifest, edit.splices[i])) return false;
    if (i > 0 && !Precedes(edit.splices[i - 1], edit.splices[i])) return false;
  }
  return std::ranges::adjacent_find(edit.tops, std::greater_equal(), &TopChange::family) ==
             edit.tops.end() &&
         std::ranges::all_of(edit.tops, [&](const TopChange& top) { return Fits(manifest, top); });
}

void Apply(Manifest& manifest, const Splice& splice, std::vector<FileId>& left) {
  std::set<FileId> kept;
  for (const Slice& slice : splice.after) {
    for (const Run& run : slice.runs) kept.insert(run.file.id);
  }
  for (const std::vector<FileId>& ids : splice.before) {
    std::copy_if(ids.begin(), ids.end(), std::back_inserter(left),
                 [&](FileId id) { return !kept.contains(id); });
  }

  if (splice.family >= manifest.families.size()) manifest.families.resize(splice.family + 1);
  std::vector<Slice>& slices = manifest.families[splice.family].slices;
  const auto first = slices.begin() + splice.position;
  if (splice.before.size() == splice.after.size()) {
    std::copy(splice.after.begin(), splice.after.end(), first);
  } else {
    slices.insert(slices.erase(first, first + std::ssize(splice.before)), splice.after.begin(),
                  splice.after.end());
  }
}

bool SlotsAreSound(const std::optional<SlotSet>& slots, const std::optional<Cession>& cession) {
  if (!slots) return !cession;
  return slots->Sound() && (!cession || (cession->slots.Sound() && slots->Count() > 0));
}

// For a partition that had `before` slots, and now has `after`. It supposes that they are alike.
void EstimateForeignBytes(Manifest& manifest, std::size_t before, std::size_t after) {
  for (Family& family : manifest.families) {
    for (Slice& slice : family.slices) {
      const std::uint64_t all = SizeBytes(slice);
      const std::uint64_t own = (all - std::min(all, slice.foreign_bytes)) * after / before;
      slice.foreign_bytes = all - std::min(all, own);
    }
  }
}

}  // namespace

Result<> CheckManifest(const Manifest& manifest, std::size_t families, LogIndex last) {
  if (manifest.families.size() > families || manifest.flushed_index > last ||
      !std::ranges::all_of(manifest.families, Sound) ||
      !SlotsAreSound(manifest.slots, manifest.cession) ||
      !InRange(manifest.clock, manifest.schedule.setback)) {
    return Fail(ErrorKind::kInvalid, "it has a manifest that no engine could make");
  }
  return {};
}

Result<> CheckEdit(const Edit& edit, std::size_t families, LogIndex last) {
  const auto known = [families](const auto& change) { return change.family < families; };
  if (edit.flushed_index > last || !std::ranges::all_of(edit.splices, known) ||
      !std::ranges::all_of(edit.tops, known) || !SlotsAreSound(edit.slots, edit.cession) ||
      (edit.clock &&
       (edit != Edit{.clock = edit.clock} || !InRange(edit.clock->record, edit.clock->setback)))) {
    return Fail(ErrorKind::kInvalid, "it has an edit that no engine could make");
  }
  return {};
}

std::vector<FileId> Apply(Manifest& manifest, const Edit& edit) {
  std::vector<FileId> left;
  const clock::Setback setback = manifest.schedule.setback;
  if (edit.clock) {
    manifest.clock = edit.clock->record;
    manifest.schedule.setback = std::max(setback, edit.clock->setback);
    return left;
  }
  if (!Fits(manifest, edit)) return left;
  ++manifest.edits;
  // Backwards, so that each splice leaves the positions of the rest alone.
  for (const Splice& splice : std::views::reverse(edit.splices)) {
    Apply(manifest, splice, left);
  }
  for (const TopChange& change : edit.tops) {
    std::ranges::copy_if(change.before, std::back_inserter(left),
                         [kept = Ids(change.after)](FileId id) { return !Has(kept, id); });
    manifest.families[change.family].top = change.after;
  }
  if (edit.slots) manifest.slots = edit.slots;
  if (edit.slots && edit.cession) {
    manifest.cession = edit.cession;
    const std::size_t kept = edit.slots->Count();
    EstimateForeignBytes(manifest, kept + edit.cession->slots.Count(), kept);
  }
  if (edit.shared_through) {
    manifest.cession.reset();
    manifest.shared_through = edit.shared_through;
  }
  if (edit.schedule) {
    manifest.schedule = *edit.schedule;
    // A change to the clock may have come between the making of this edit and its logging.
    manifest.schedule.setback = std::max(setback, edit.schedule->setback);
  }
  if (edit.flushed_index) {
    manifest.flushed_index = *edit.flushed_index;
    for (Family& family : manifest.families) {
      for (Slice& slice : family.slices) slice.ahead_index = 0;
    }
  }
  return left;
}

std::vector<FileInfo> Files(const Manifest& manifest) {
  std::vector<FileInfo> files;
  for (const Family& family : manifest.families) {
    for (const Slice& slice : family.slices) {
      for (const Run& run : slice.runs) files.push_back(run.file);
    }
    for (const TopRun& top : family.top) files.push_back(top.run.file);
  }
  return files;
}

std::vector<AgedFile> OldestFirst(const Manifest& manifest) {
  std::vector<AgedFile> files;
  for (const Family& family : manifest.families) {
    for (const Slice& slice : family.slices) {
      for (const Run& run : slice.runs) files.push_back({run.file, slice.state.purged_through});
    }
    for (const TopRun& top : family.top) files.push_back({top.run.file, top.floor});
  }
  std::ranges::sort(files, {},
                    [](const AgedFile& each) { return std::pair(each.floor, each.file.id); });
  return files;
}

std::vector<FileInfo> NewFiles(const Edit& edit) {
  std::vector<FileInfo> files;
  for (const Splice& splice : edit.splices) {
    std::set<FileId> old;
    for (const std::vector<FileId>& ids : splice.before) old.insert(ids.begin(), ids.end());
    for (const Slice& slice : splice.after) {
      for (const Run& run : slice.runs) {
        if (!old.contains(run.file.id)) files.push_back(run.file);
      }
    }
  }
  for (const TopChange& change : edit.tops) {
    for (const TopRun& top : change.after) {
      if (!Has(change.before, top.run.file.id)) files.push_back(top.run.file);
    }
  }
  return files;
}

std::optional<Instant> PurgedThrough(const Manifest& manifest) {
  std::optional<Instant> least;
  for (const Family& family : manifest.families) {
    for (const Slice& slice : family.slices) {
      least = std::min(least.value_or(Instant::max()), slice.state.purged_through);
    }
    for (const TopRun& top : family.top) least = std::min(least.value_or(top.floor), top.floor);
  }
  return least;
}

std::vector<FileId> Ids(const std::vector<Run>& runs) {
  std::vector<FileId> ids;
  ids.reserve(runs.size());
  for (const Run& run : runs) ids.push_back(run.file.id);
  return ids;
}

std::vector<FileId> Ids(const std::vector<TopRun>& top) {
  std::vector<FileId> ids;
  ids.reserve(top.size());
  for (const TopRun& each : top) ids.push_back(each.run.file.id);
  return ids;
}

std::uint64_t SizeBytes(const Family& family) {
  std::uint64_t bytes = 0;
  for (const Slice& slice : family.slices) bytes += SizeBytes(slice);
  for (const TopRun& top : family.top) bytes += top.run.file.size_bytes;
  return bytes;
}

std::uint64_t SizeBytes(const Slice& slice) {
  std::uint64_t bytes = 0;
  for (const Run& run : slice.runs) bytes += run.file.size_bytes;
  return bytes;
}

std::uint64_t ForeignBytes(const Manifest& manifest) {
  std::uint64_t bytes = 0;
  for (const Family& family : manifest.families) {
    for (const Slice& slice : family.slices) bytes += slice.foreign_bytes;
  }
  return bytes;
}

Manifest ManifestOfChild(Manifest parent, Instant time) {
  NEAP_CHECK(parent.slots && parent.cession);
  const std::size_t before = parent.slots->Count();
  const SlotSet slots = parent.cession->slots;
  Manifest child = std::move(parent);
  EstimateForeignBytes(child, before, slots.Count());
  child.slots = slots;
  child.cession.reset();
  child.shared_through = time;

  // Its slices keep their deadlines, and steer to its own phases from now on. With the parent's
  // basis it would count as having been away, and a slice that is due would be put off.
  schedule::DatabaseState& state = child.schedule;
  state.catch_ups = schedule::CatchUps(state.current().begin(), state.current().end());
  state.resumed = time;
  state.basis.reset();
  return child;
}

}  // namespace neap::engine
