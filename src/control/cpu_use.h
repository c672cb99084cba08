// control/cpu_use.h: how busy a host's loop has lately been, and for whom. See journal/by-load.md.
//
// Each host measures itself, and calls the controller only while it is hot. So a fleet that has
// room sends nothing, and no figure is ever stored.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/ids.h"
#include "rpc/channel.h"

namespace neap::control {

// A loop has one core at most. Above this, requests begin to queue.
inline constexpr double kHotCores = 0.6;
// A partition that takes this much of a hot loop is worth splitting.
inline constexpr double kSplitCores = 0.4;

struct DatabaseCpu {
  DbId id{};
  double cores = 0;
};

struct CpuUse {
  [[nodiscard]] double CoresOf(DbId id) const;

  double steady_cores = 0;           // What it has used all along: the figure for giving work away.
  double recent_cores = 0;           // With its bursts: the figure for taking work on.
  Duration hot_for{};                // Zero unless it is hot.
  double tenants_cores = 0;          // The part that tenants account for, wherever they are led.
  std::vector<DatabaseCpu> busiest;  // Of those that it leads, the busiest first.
};

// To a host, from format 6.
struct GetCpuUse {
  static constexpr rpc::Type kType = 93;
  using Reply = CpuUse;
};

// To the controller, from format 6.
struct HostIsHot {
  static constexpr rpc::Type kType = 94;
  using Reply = rpc::Done;
  NodeName host;
};

// A host's last few samples.
class CpuWindow {
 public:
  static constexpr Duration kSample = 2s;
  static constexpr std::size_t kSamples = 7;
  static constexpr Duration kLength = kSamples * kSample;

  // `estimates` are in cores too, but leave out system calls and replication. So the loop's `cores`
  // are shared out in proportion to them, up to `most_scale` times each. The rest is nobody's.
  void Add(double cores, const std::vector<DatabaseCpu>& estimates, double most_scale);
  [[nodiscard]] bool hot() const { return hot_for_ > Duration::zero(); }
  [[nodiscard]] CpuUse Summarize(const std::function<bool(DbId)>& leads) const;

 private:
  struct Sample {
    double cores = 0;
    std::map<DbId, double> tenants;  // The smallest are summed, under no id.
  };

  [[nodiscard]] double SteadyCores() const;
  [[nodiscard]] double SteadyCoresOf(DbId id) const;

  std::deque<Sample> samples_;
  Duration hot_for_{};
};

}  // namespace neap::control
