#include "engine/manifest.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>
#include <span>

namespace neap::engine {
namespace {

// Far more than a database may have. It keeps a malformed edit from allocating without bound.
constexpr FamilyIndex kFamilyLimit = 1 << 16;

bool AllHaveRuns(const std::vector<Slice>& slices) {
  return std::ranges::none_of(slices, [](const Slice& slice) { return slice.runs.empty(); });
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
  return true;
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

}  // namespace

Result<> CheckManifest(const Manifest& manifest, std::size_t families, LogIndex last) {
  if (manifest.families.size() > families || manifest.flushed_index > last ||
      !std::ranges::all_of(manifest.families, AllHaveRuns, &Family::slices)) {
    return Fail(ErrorKind::kInvalid, "it has a manifest that no engine could make");
  }
  return {};
}

Result<> CheckEdit(const Edit& edit, std::size_t families, LogIndex last) {
  const auto known = [families](const Splice& splice) { return splice.family < families; };
  if (edit.flushed_index > last || !std::ranges::all_of(edit.splices, known)) {
    return Fail(ErrorKind::kInvalid, "it has an edit that no engine could make");
  }
  return {};
}

std::vector<FileId> Apply(Manifest& manifest, const Edit& edit) {
  std::vector<FileId> left;
  if (!Fits(manifest, edit)) return left;
  ++manifest.edits;
  // Backwards, so that each splice leaves the positions of the rest alone.
  for (const Splice& splice : std::views::reverse(edit.splices)) {
    Apply(manifest, splice, left);
  }
  if (edit.schedule) manifest.schedule = *edit.schedule;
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
  }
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
  return files;
}

std::optional<Instant> PurgedThrough(const Manifest& manifest) {
  std::optional<Instant> least;
  for (const Family& family : manifest.families) {
    for (const Slice& slice : family.slices) {
      least = std::min(least.value_or(Instant::max()), slice.state.purged_through);
    }
  }
  return least;
}

std::vector<FileId> Ids(const std::vector<Run>& runs) {
  std::vector<FileId> ids;
  ids.reserve(runs.size());
  for (const Run& run : runs) ids.push_back(run.file.id);
  return ids;
}

std::uint64_t SizeBytes(const Slice& slice) {
  std::uint64_t bytes = 0;
  for (const Run& run : slice.runs) bytes += run.file.size_bytes;
  return bytes;
}

}  // namespace neap::engine
