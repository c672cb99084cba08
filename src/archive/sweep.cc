#include "archive/sweep.h"

#include <algorithm>
#include <map>

#include "archive/chain.h"
#include "base/rare.h"

namespace neap::archive {
namespace {

// How much of one database is due.
struct Due {
  std::size_t snapshots = 0;  // From the oldest on.
  bool all = false;
};

// One partition's view of its database's marks. Its position only grows from one to the next.
class Marks {
 public:
  Marks(const Vault& vault, DbId first, DbId own, Contents contents)
      : vault_(vault), first_(first), own_(own), contents_(std::move(contents)) {}

  [[nodiscard]] const std::vector<MarkName>& all() const { return contents_.marks; }

  // The one that DeleteDue failed at, if it was missing or damaged.
  [[nodiscard]] const std::optional<MarkName>& unreadable() const { return unreadable_; }

  // Deletes those that are due, and returns how much of the partition is, given that
  // each mark that is left must stay whole.
  Task<Result<Due>> DeleteDue(const Contents& own, Terms terms, Instant now) {
    bool over = AllDue(own, terms, now);
    NEAP_CO_TRY(co_await DeleteOldest(CountDueMarks(contents_, terms, over, now)));
    if (const std::size_t erased = CountDue(own, terms, Instant{}); erased > 0) {
      NEAP_CO_LET(const Found any, co_await FirstFrom({}));
      NEAP_CO_LET(const Found clean, co_await FirstFrom(own.snapshots[erased].stamp.position));
      if (clean.position && clean.number > any.number)
        NEAP_CO_TRY(co_await DeleteOldest(clean.number));
      // A clean snapshot that no mark has passed can't be restored, and no mark will come.
      if (!clean.position && terms.ended) {
        over = true;
        NEAP_CO_TRY(co_await DeleteOldest(CountDueMarks(contents_, terms, over, now)));
      }
    }
    std::size_t due = CountDue(own, terms, now);
    if (due == 0) co_return Due{due, over};
    NEAP_CO_LET(const Found oldest, co_await FirstFrom({}));
    while (due > 0 && own.snapshots[due].stamp.position > oldest.position) --due;
    co_return Due{due, over};
  }

 private:
  struct Found {
    std::size_t number = 0;
    std::optional<replication::Position> position;  // Absent if there is none.
  };

  // The first mark that has the partition, at that position or later.
  Task<Result<Found>> FirstFrom(replication::Position least) {
    Found found{all().size()};
    for (std::size_t low = 0; low < found.number;) {
      const std::size_t tried = low == 0 ? 0 : (low + found.number) / 2;
      Result<Mark> read = co_await vault_.GetMark(first_, all()[tried]);
      if (!read && read.error().kind == ErrorKind::kDamaged) unreadable_ = all()[tried];
      NEAP_CO_LET(const Mark mark, std::move(read));
      if (mark.PositionOf(own_) >= least) {
        found = {tried, mark.PositionOf(own_)};
      } else {
        low = tried + 1;
      }
    }
    co_return found;
  }

  Task<Result<>> DeleteOldest(std::size_t count) {
    return vault_.DeleteMarks(first_, TakeOldestMarks(contents_, count));
  }

  const Vault& vault_;
  DbId first_;
  DbId own_;
  Contents contents_;
  std::optional<MarkName> unreadable_;
};

// Another partition's sweep may delete a mark that this one has listed. One that is damaged leads
// to no moment either, and must hold up no erasure. A later sweep deletes it when its time comes.
Task<Result<Due>> SweepMarks(const Vault& vault, DbId first, const Contents& contents, Terms terms,
                             Instant now, Holding& holding) {
  constexpr int kTries = 3;  // One read may be wrong by itself.
  for (std::map<MarkName, int> failures;;) {
    NEAP_CO_LET(Contents listed, co_await vault.ListMarks(first));
    std::erase_if(listed.marks, [&](const MarkName& one) {
      return failures.contains(one) && failures[one] >= kTries;
    });
    Marks marks(vault, first, holding.id, std::move(listed));
    Result<Due> due = co_await marks.DeleteDue(contents, terms, now);
    if (const std::optional<MarkName>& failed = marks.unreadable()) {
      // Under another key they would all seem damaged.
      if (failures.empty()) NEAP_CO_TRY(co_await vault.CheckLabel());
      ++failures[*failed];
      continue;
    }
    if (!marks.all().empty()) {
      holding.first_marked = marks.all().front().moment;
      holding.marked = marks.all().back().moment;
    }
    co_return due;
  }
}

// Marks go before their snapshots, and those before their parts and their log, so that any that is
// listed can be restored.
Task<Result<>> DeleteDue(const Vault& vault, Contents& contents, Terms terms, Instant now,
                         Holding& holding) {
  const DbId db = holding.id;
  Due due{CountDue(contents, terms, now), AllDue(contents, terms, now)};
  if (terms.first_partition) {
    NEAP_CO_LET(due,
                co_await SweepMarks(vault, *terms.first_partition, contents, terms, now, holding));
  }
  if (due.snapshots > 0) Rare<"archive: a snapshot left the window">();
  NEAP_CO_TRY(co_await vault.Delete(db, TakeOldestSnapshots(contents, due.snapshots)));
  if (due.all) {
    NEAP_CO_TRY(co_await vault.Delete(db, TakeSnapshotsThrough(contents, terms.series)));
    NEAP_CO_TRY(co_await vault.Delete(db, TakePartsThrough(contents, terms.series)));
  }
  if (contents.snapshots.empty()) co_return {};
  NEAP_CO_LET(const Snapshot oldest, co_await vault.GetSnapshot(db, contents.snapshots.front()));
  // Moments from before its first split need no mark.
  if (terms.first_partition && CountSlots(oldest.image.manifest, oldest.record) == kHashSlots)
    holding.first_marked =
        std::min(contents.snapshots.front().moment, holding.first_marked.value_or(Instant::max()));
  std::set<FileId> files;
  for (const FileInfo& file : engine::Files(oldest.image.manifest)) files.insert(file.id);
  co_return co_await vault.Delete(db, TakeUnneededParts(contents, files));
}

// A note stays for as long as anything else does. One sweep may put it while another deletes the
// rest, so each looks again afterwards.
Task<Result<>> NoteEnd(const Vault& vault, DbId db, const Contents& contents, const Terms& terms,
                       bool was_empty) {
  if (was_empty) co_return co_await vault.Delete(db, contents.drop_notes);
  if (!contents.empty()) {
    const std::string name =
        terms.dropped ? std::string(kDropName) : EndNoteName(terms.series, terms.excluded);
    if ((!terms.dropped && !terms.ended) || std::ranges::count(contents.drop_notes, name) > 0)
      co_return {};
    const auto nothing = []() -> Task<Result<Bytes>> { co_return Bytes(std::string()); };
    NEAP_CO_TRY(co_await (terms.dropped ? vault.PutDrop(db, {terms.replaced_by})
                                        : vault.Put(db, name, nothing)));
  }
  NEAP_CO_LET(const Contents left, co_await vault.List(db));
  if (left.empty()) NEAP_CO_TRY(co_await vault.Delete(db, left.drop_notes));
  co_return {};
}

}  // namespace

Task<Result<Swept>> Sweep(const Vault& vault, DbId db, Terms terms, Instant now) {
  NEAP_CO_LET(Contents contents, co_await vault.List(db));
  Holding holding{db};
  const bool was_empty = contents.empty();
  Result<> proved = co_await DeleteDue(vault, contents, terms, now, holding);
  if (Result<> noted = co_await NoteEnd(vault, db, contents, terms, was_empty); proved)
    proved = std::move(noted);
  if (proved) proved = co_await vault.CheckErases();
  if (proved && !contents.strangers.empty()) {
    proved = Fail(ErrorKind::kTooNew, "its folder in the archive has an unknown object, {:?}",
                  contents.strangers.front());
  }
  holding.snapshots = contents.snapshots.size();
  holding.objects = contents.snapshots.size() + contents.parts.size() + contents.segments.size();
  holding.next_due = NextDue(contents, terms);
  if (!contents.snapshots.empty()) {
    holding.oldest = contents.snapshots.front().moment;
    holding.newest = NewestMoment(contents);
  }
  if (proved) {
    holding.purged_through = Floor(contents);
  } else {
    holding.trouble = proved.error().message;
  }
  co_return Swept{std::move(contents), std::move(holding)};
}

}  // namespace neap::archive
