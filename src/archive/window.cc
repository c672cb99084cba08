#include "archive/window.h"

#include <algorithm>

#include "purge/grace.h"
#include "schedule/measures.h"

namespace neap::archive {
namespace {

std::string ToString(const Draft& draft) { return draft.name; }

template <class Object, class Due>
void Take(std::vector<Object>& objects, Names& names, Due due) {
  for (const Object& object : objects) {
    if (due(object)) names.push_back(ToString(object));
  }
  std::erase_if(objects, due);
}

// Of every object.
std::vector<Stamp> Stamps(const Contents& contents) {
  std::vector<Stamp> stamps;
  std::ranges::transform(contents.snapshots, std::back_inserter(stamps), &SnapshotName::stamp);
  std::ranges::transform(contents.parts, std::back_inserter(stamps), &PartName::stamp);
  std::ranges::transform(contents.segments, std::back_inserter(stamps), &SegmentName::stamp);
  std::ranges::transform(contents.drafts, std::back_inserter(stamps), &Draft::stamp);
  return stamps;
}

// The last position of an object that may have what is to be erased.
std::optional<replication::Position> LastUnclean(const Contents& contents, const Terms& terms) {
  std::optional<replication::Position> unclean;
  for (const Stamp& stamp : Stamps(contents)) {
    if (stamp.floor < terms.erase_before) unclean = std::max(unclean, {stamp.position});
  }
  return unclean;
}

}  // namespace

Terms TermsOf(const catalog::Archive& archive, const catalog::Database& record) {
  const catalog::ArchiveSwitch& own = record.archiving.state;
  std::optional<Instant> ended = archive.state.off_since;
  if (own.off_since) {
    const Instant own_end =
        std::max(*own.off_since, record.archiving.kept_from.value_or(Instant{}));
    ended = std::min(own_end, ended.value_or(Instant::max()));
  }
  // A dropped database has no purge to wait for.
  const Instant wanted = record.dropped ? record.archiving.erase_wanted : Instant{};
  return {archive.keep,
          ended,
          archive.state.resumed + own.resumed,
          std::max(record.archiving.erase_before, wanted),
          record.dropped,
          record.archiving.replaced_by,
          record.partition ? std::optional(record.partition->first) : std::nullopt,
          own.off_since.has_value()};
}

std::string_view WhyLeftOut(const catalog::Archive& archive, const catalog::Database& record) {
  if (record.archiving.replaced_by) return "a rewind has replaced it";
  if (record.dropped) return "it was dropped";
  if (archive.state.off_since) return "the archive is off";
  if (record.archiving.state.off_since) return "it has --no-archive";
  return "";
}

std::string EndNoteName(std::uint64_t series, bool excluded) {
  return fmt::format("ended-{:x}-{:d}", series, excluded);
}

bool HasLeft(const Contents& contents, std::optional<bool> excluded) {
  if (!excluded) return HasLeft(contents, true) || HasLeft(contents, false);
  return !contents.snapshots.empty() &&
         std::ranges::count(contents.drop_notes,
                            EndNoteName(contents.snapshots.back().stamp.series, *excluded)) > 0;
}

std::size_t CountDue(const Contents& contents, const Terms& terms, Instant now) {
  const std::optional<replication::Position> unclean = LastUnclean(contents, terms);
  // A snapshot stands for every moment up to the next one's.
  const std::vector<SnapshotName>& all = contents.snapshots;
  std::size_t due = 0;
  for (std::size_t next = 1; next < all.size(); ++next) {
    if (all[next].moment <= now - terms.keep || all[next - 1].stamp.position <= unclean) due = next;
  }
  return due;
}

bool AllDue(const Contents& contents, const Terms& terms, Instant now) {
  if (terms.erase_before == Instant::max()) return true;  // Only a dropped database has that.
  if (!terms.ended) return false;
  if (*terms.ended <= now - terms.keep) return true;
  // An erasure takes everything only if no clean snapshot is there, since none will come.
  const std::optional<replication::Position> unclean = LastUnclean(contents, terms);
  return unclean &&
         (contents.snapshots.empty() || contents.snapshots.back().stamp.position <= unclean);
}

std::size_t CountDueMarks(const Contents& contents, const Terms& terms, bool over, Instant now) {
  const std::vector<MarkName>& all = contents.marks;
  std::size_t due = 0;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (all[i].moment <= now - terms.keep) due = i;
    if (over && all[i].stamp.series <= terms.series) due = i + 1;
  }
  return due;
}

std::optional<Instant> NextDue(const Contents& contents, const Terms& terms) {
  std::optional<Instant> first;
  if (!Stamps(contents).empty()) first = terms.ended;
  for (std::size_t next = 1; next < contents.snapshots.size(); ++next) {
    first = std::min(first.value_or(Instant::max()), contents.snapshots[next].moment);
  }
  if (!first) return std::nullopt;
  return std::min(*first, Instant::max() - terms.keep) + terms.keep;
}

Names TakeOldestSnapshots(Contents& contents, std::size_t count) {
  Names names;
  if (count == 0) return names;
  Take(contents.snapshots, names,
       [last = contents.snapshots[count - 1]](const SnapshotName& one) { return one <= last; });
  return names;
}

Names TakeOldestMarks(Contents& contents, std::size_t count) {
  Names names;
  if (count == 0) return names;
  const MarkName last = contents.marks[count - 1];
  Take(contents.marks, names, [&](const MarkName& one) { return one <= last; });
  Take(contents.drafts, names,
       [&](const Draft& draft) { return contents.marks.empty() || draft.stamp <= last.stamp; });
  return names;
}

Names TakeUnneededParts(Contents& contents, const std::set<FileId>& of_oldest) {
  const replication::Position oldest = contents.snapshots.front().stamp.position;
  Names names;
  Take(contents.parts, names, [&](const PartName& part) {
    return part.stamp.position <= oldest && !of_oldest.contains(part.file);
  });
  Take(contents.segments, names,
       [&](const SegmentName& one) { return one.stamp.position < oldest; });
  Take(contents.drafts, names, [&](const Draft& draft) {
    if (!draft.file) return draft.stamp.position < oldest;
    return draft.stamp.position <= oldest && !of_oldest.contains(*draft.file);
  });
  return names;
}

Names TakeSnapshotsThrough(Contents& contents, std::uint64_t series) {
  Names names;
  Take(contents.snapshots, names, [&](const auto& one) { return one.stamp.series <= series; });
  return names;
}

Names TakePartsThrough(Contents& contents, std::uint64_t series) {
  const auto due = [&](const auto& one) { return one.stamp.series <= series; };
  Names names;
  Take(contents.parts, names, due);
  Take(contents.segments, names, due);
  Take(contents.drafts, names, due);
  return names;
}

Instant Floor(const Contents& contents) {
  // Earlier parts are of the oldest snapshot's files, so its floor holds for them.
  replication::Position from;
  if (!contents.snapshots.empty()) from = contents.snapshots.front().stamp.position;
  Instant floor = Instant::max();
  for (const Stamp& stamp : Stamps(contents)) {
    if (stamp.position >= from) floor = std::min(floor, stamp.floor);
  }
  return floor;
}

Duration Lateness(Instant through, const catalog::Database& record, const Terms& terms,
                  Instant now) {
  if (through >= now) return {};
  const Duration interval = record.settings.interval;
  const Instant purged = std::max(through, purge::GraceFrom(record)) + interval;
  const Duration lateness = now - std::min(purged, terms.ended.value_or(purged)) - terms.keep;
  return lateness > schedule::Allowance(interval + terms.keep) ? lateness : Duration::zero();
}

}  // namespace neap::archive
