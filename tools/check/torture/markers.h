// tools/check/torture/markers.h: unique bytes that are written, deleted in each way, and then
// looked for on every disk.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "purge/elsewhere.h"
#include "torture/cluster.h"

namespace neap::torture {

class Markers {
 public:
  explicit Markers(Cluster& cluster) : cluster_(cluster), runtime_(cluster.outside().runtime()) {}

  // Each database has one more family than `tenant.families`, which only FLUSHDB's markers use.
  void Start(const Tenant& tenant) { planters_.Spawn(Plant(tenant)); }
  void Stop() { planters_.Cancel(); }

  // For a caller that writes and deletes a marker by itself.
  std::string RandomWord();
  void NoteDeleted(DbId database, std::string value);
  // After a split, what is deleted from the whole may lie in the files of any of its partitions.
  void NotePartition(DbId partition, DbId whole) { wholes_[partition] = whole; }

  // A copy of a database may keep whatever is deleted from its source from now on.
  void OnCopyBegun() { first_copy_ = std::min(first_copy_, cluster_.world().WallTime()); }
  // The database of that name may have what was deleted earlier, too.
  void OnRestoreOfThePast(std::string name) { restored_.insert(std::move(name)); }

  // Fails, blaming `claim`, if the database has anything on disk that was deleted before `time`.
  // A host or a folder that the record names as removed is excused. So is a disk that went back, if
  // the claim was `asked` for before its host had started on it.
  [[nodiscard]] Result<> CheckClaim(const catalog::Database& record, Instant time,
                                    std::string_view claim, Instant asked = {}) const;
  // The same for a `purged_through`, which excuses no host that was removed, and only a disk that
  // went back after it was asked for.
  [[nodiscard]] Result<> CheckFigure(const catalog::Database& record, Instant time,
                                     Instant asked) const;
  // The same for a purge that names no folder. Then no disk that went back before is excused.
  [[nodiscard]] Result<> CheckEveryCopy(DbId database, const purge::Elsewhere& elsewhere,
                                        Instant asked) const;
  // Fails if a running host has anything that was deleted before its purged_through.
  [[nodiscard]] Result<> CheckHostsClaims();
  // Fails if any disk has anything that was deleted before `time`.
  [[nodiscard]] Result<> CheckGone(Instant time);
  // Likewise for some disks, and for what was deleted from `from` on, from one database or any. It
  // forgets no marker.
  using Disks = std::function<bool(const Node&, const sim::Disk&)>;
  [[nodiscard]] Result<> CheckGoneFrom(const Disks& disks, Instant from, Instant time,
                                       std::optional<DbId> database = {}) const;
  // Those too that have left every disk.
  [[nodiscard]] std::vector<std::string> DeletedBefore(DbId database, Instant time) const;
  [[nodiscard]] std::size_t purged() const { return purged_; }

 private:
  struct Deleted {
    DbId database;
    std::string bytes;
    std::string what;
    Instant when;                   // No earlier than the deletion.
    std::set<const Node*> vouched;  // The hosts that have claimed, rightly, to be rid of it.
  };

  Task<> Plant(Tenant tenant);
  Task<Result<>> PlantOne(const Tenant& tenant);
  [[nodiscard]] Result<> CheckFormerFolder(const Deleted& marker, const Node& host,
                                           const catalog::Database& record,
                                           std::string_view claim) const;
  [[nodiscard]] DbId WholeOf(DbId id) const { return wholes_.contains(id) ? wholes_.at(id) : id; }
  [[nodiscard]] bool IsAnothersFile(const std::string& path, const Deleted& marker) const;
  [[nodiscard]] bool IsRestoredFile(const std::string& path) const;
  [[nodiscard]] Result<> CheckAbsent(const Deleted& marker, const Node& host, bool from_copies_too,
                                     std::string_view promise, const Disks& disks = {}) const;

  Cluster& cluster_;
  io::Runtime& runtime_;
  std::vector<Deleted> deleted_;
  std::vector<Deleted> gone_;  // From every disk.
  std::size_t purged_ = 0;
  Instant first_copy_ = Instant::max();
  std::set<std::string> restored_;
  std::map<DbId, DbId> wholes_;
  Scope planters_;
};

}  // namespace neap::torture
