// pool/ledger.h: the pool's work, by what it was for. All figures are of input.
//
// A node that stops takes its books along. So each job is booked twice, by its host and by its
// worker, and either the hosts' books or the workers' can stand in for the others.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string_view>

#include "base/ids.h"
#include "io/runtime.h"

namespace neap::pool {

enum class Purpose : std::uint8_t { kPeriodic, kErasure, kMerge, kSplit, kDeadSpace };

struct Reason {
  Purpose purpose = Purpose::kMerge;
  Duration age{};  // Of the slices, if the job rewrites them.

  bool operator==(const Reason&) const = default;
};

struct Work {
  [[nodiscard]] double Total() const;
  void Add(const Work& other);
  bool operator==(const Work&) const = default;

  double periodic = 0;
  double erasures = 0;
  double merges = 0;
  double splits = 0;
  double dead_space = 0;
  double thrown_away = 0;  // Jobs of any kind that were cut off, or whose output was not used.
};

struct KindOfWork {
  std::string_view name;
  double Work::* amount;
};

// In the order of Purpose.
inline constexpr std::array<KindOfWork, 6> kKindsOfWork = {{{"periodic", &Work::periodic},
                                                            {"erasures", &Work::erasures},
                                                            {"merges", &Work::merges},
                                                            {"splits", &Work::splits},
                                                            {"dead_space", &Work::dead_space},
                                                            {"thrown_away", &Work::thrown_away}}};
// The first so many have deadlines. The rest follow the tenants' writes.
inline constexpr std::size_t kScheduledKinds = 2;

// Files that will expire within an interval come and go by the flush, and many leave before their
// slice's turn. So what they hold at one moment is taken to be spared by this share.
inline constexpr double kFleetingSpared = 0.5;

struct Spending {
  bool operator==(const Spending&) const = default;

  Work bytes;  // Since the node started, for the jobs that are over.
  // Periodic rewrites and erasures are averaged over their database's last interval. The rest
  // follow the tenants' writes, and are averaged over an hour if that is shorter.
  Work bytes_per_s;
  // Periodic rewrites that were not needed, because other jobs had rewritten their slices. A host
  // adds those that expiry will spare.
  double spared_bytes_per_s = 0;
  double seen = 1;  // The share of that hour for which the books have been open.
};

class Ledger {
  // A moving sum, whose parts each have a window of their own.
  class Column {
   public:
    using Key = std::pair<Uptime, Duration>;  // When the part leaves, and its window.

    void Add(Key key, double bytes, Uptime now);
    [[nodiscard]] double Rate(Uptime now) const;

   private:
    std::map<Key, double> parts_;
  };

 public:
  // One attempt's account. Its work was thrown away, unless Keep is called before it is destroyed.
  class Tab {
   public:
    Tab(Ledger& ledger, DbId db, Reason reason, Duration interval)
        : ledger_(ledger), db_(db), reason_(reason), interval_(interval) {}
    Tab(const Tab&) = delete;
    Tab& operator=(const Tab&) = delete;
    ~Tab();

    // The job has started, and the worker has taken in this much in all.
    void Reach(std::uint64_t bytes);
    void Keep();

   private:
    Ledger& ledger_;
    DbId db_;
    Reason reason_;
    Duration interval_;
    std::uint64_t bytes_ = 0;
    std::map<Column::Key, double> booked_;
    bool started_ = false;
    bool kept_ = false;
  };

  // It must outlive its tabs.
  explicit Ledger(const io::Runtime& runtime);

  [[nodiscard]] Spending Report() const;
  // Whether work would be thrown away if the database's jobs were cancelled now.
  [[nodiscard]] bool AtStake(DbId db) const { return started_.contains(db); }

 private:
  [[nodiscard]] Column::Key KeyFor(Duration window, Duration late = {}) const;

  const io::Runtime& runtime_;
  Uptime opened_;
  Duration shortest_window_;
  Work bytes_;
  std::array<Column, kKindsOfWork.size()> columns_;
  Column spared_;
  std::multiset<DbId> started_;  // One for each open tab.
};

}  // namespace neap::pool
