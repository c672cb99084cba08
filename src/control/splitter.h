// control/splitter.h: begins splits, and ends them. The replicas do what lies between.
//
// Each step follows from the records alone, so a new controller carries on wherever the last one
// stopped, and so does one that finds a rebuilt catalog. See docs/splitting.md.
#pragma once

#include <map>
#include <set>

#include "catalog/catalog.h"
#include "control/fleet_map.h"

namespace neap::control {

class Splitter {
 public:
  Splitter(io::Runtime& runtime, catalog::Catalog& catalog, const FleetMap& map)
      : runtime_(runtime), catalog_(catalog), map_(map) {}

  // It must be a partition's.
  void OnRecord(const catalog::Database& record);
  // Has the partition halved soon. False if its database does not split by itself, or it has one
  // slot, or lacks room, or is being split already.
  bool AskToSplit(DbId partition);
  // Call it after a round of usage reports.
  void SplitLargeOnes();

 private:
  using Number = std::uint32_t;
  struct Whole {
    std::map<Number, catalog::Database> records;
    std::set<Number> asked;
    std::set<Number> resized;  // Since the last round of reports, whose sizes may be from before.
    bool changed = false;
    bool working = false;
    Signal news;
  };

  void Wake(DbId first);
  Task<> Work(DbId first);
  // A failure says to look again later.
  Task<Result<>> Advance(Whole& whole);
  Task<Result<>> FindFirst(Whole& whole);
  Task<Result<>> EndSplits(Whole& whole);
  Task<Result<>> ReleaseSlots(Whole& whole, Number number);
  Task<Result<>> FollowParents(Whole& whole);
  Task<Result<>> BeginSplit(Whole& whole);
  // The number that the next child takes.
  [[nodiscard]] static Result<Number> NextNumber(const Whole& whole);
  [[nodiscard]] static std::set<Number> Busy(const Whole& whole);
  [[nodiscard]] bool HasRoom(DbId partition) const;
  // Changes a record, if the copy here shows that it needs that.
  Task<Result<>> Change(Whole& whole, Number number,
                        std::function<void(catalog::Database&)> change);
  // Takes in what the catalog has just said of a record.
  Result<> Note(Whole& whole, Number number, const Result<catalog::Database>& record);

  io::Runtime& runtime_;
  catalog::Catalog& catalog_;
  const FleetMap& map_;
  std::map<DbId, Whole> wholes_;  // By the id of the first partition.
  Scope scope_;
};

}  // namespace neap::control
