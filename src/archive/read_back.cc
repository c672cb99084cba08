#include "archive/read_back.h"

#include <ranges>
#include <set>

#include "archive/reader.h"
#include "catalog/partitions.h"

namespace neap::archive {

template <class Read>
Task<Result<>> ReadBack::Once(std::string key, Semaphore& turns, Instant needed_from, Read read) {
  if (!outcomes_.contains(key)) {
    const Semaphore::Permit turn = co_await turns.Acquire();
    Result<> outcome = co_await read();
    if (!outcome && outcome.error().kind != ErrorKind::kDamaged) co_return outcome;
    outcomes_[key] = std::move(outcome);
    on_read_();
  }
  if (!outcomes_[key]) damaged_from_ = std::min(damaged_from_, needed_from);
  co_return outcomes_[key];
}

Task<Result<>> ReadBack::Check(const Routes& routes) {
  damaged_from_ = Instant::max();
  co_return co_await ForEach(routes.partitions.size(), catalog::kPartitionsAtOnce,
                             [&](std::size_t i) { return Check(routes.partitions[i]); });
}

// Finding the route has read its snapshot and its last segment.
Task<Result<>> ReadBack::Check(const Route& route) {
  Reader reader(vault_, route, {});
  const std::string folder = vault_.UrlOf(route.db) + "/";
  const std::vector<FileInfo> files = engine::Files(route.snapshot.image.manifest);
  const Result<> read = co_await ForEach(files.size(), kFilesAtOnce, [&](std::size_t i) {
    return Once(folder + ToString(PartName{route.snapshot.stamps[i], files[i].id}), files_,
                route.begins, [&reader, file = files[i]] { return reader.Check(file); });
  });
  if (!read && read.error().kind == ErrorKind::kDamaged) unusable_.emplace(route.db, route.begins);
  NEAP_CO_TRY(read);
  if (route.log.empty()) co_return {};
  outcomes_[folder + ToString(route.log.back())] = {};
  co_return co_await ForEach(route.log.size(), kSegmentsAtOnce, [&](std::size_t i) {
    const std::string name = ToString(route.log[i]);
    return Once(folder + name, segments_, route.log[i].moment,
                [this, db = route.db, name]() -> Task<Result<>> {
                  NEAP_CO_TRY(co_await vault_.Get(db, name));
                  co_return {};
                });
  });
}

void ReadBack::ForgetDamage() {
  std::erase_if(outcomes_, [](const auto& entry) { return !entry.second; });
  unusable_.clear();
}

Task<Result<Routes>> ReadBack::FindLatestWhole(DbId db, std::string name) {
  NEAP_CO_LET(const Contents marks, co_await vault_.ListMarks(db));
  NEAP_CO_LET(const Contents contents, co_await vault_.List(db));
  std::set<Instant> moments;
  for (const SnapshotName& one : contents.snapshots) moments.insert(one.moment);
  for (const SegmentName& one : contents.segments) moments.insert(one.moment);
  if (!marks.marks.empty())
    moments.erase(moments.lower_bound(marks.marks.front().moment), moments.end());
  for (const MarkName& one : marks.marks) moments.insert(one.moment);

  Instant before = Instant::max();
  for (const Instant moment : std::views::reverse(moments)) {
    if (moment >= before) continue;
    // An earlier snapshot's log may lead past one that proves to be unusable.
    for (bool again = true; again; on_read_()) {
      const std::size_t known = unusable_.size();
      Result<Routes> routes = co_await FindRoutes(vault_, db, name, moment, unusable_);
      Result<> whole = routes.map([](const Routes&) {});
      if (whole) whole = co_await Check(*routes);
      if (whole) co_return routes;
      if (whole.error().kind != ErrorKind::kDamaged && whole.error().kind != ErrorKind::kNotFound)
        co_return Failure(whole.error());
      if (routes) before = damaged_from_;
      again = unusable_.size() > known;
    }
  }
  co_return Fail(ErrorKind::kNotFound, "no moment of '{}' is whole", name);
}

}  // namespace neap::archive
