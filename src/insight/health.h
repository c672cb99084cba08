// insight/health.h: what a survey says of the fleet as a whole.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "admin/survey.h"
#include "insight/finding.h"
#include "insight/pool.h"

namespace neap::insight {

struct Trouble {
  std::string name;
  std::string why;
};

enum class Purge : std::uint8_t {
  kKept,
  kAtRisk,      // None is known to be late, but some can't be seen or can't be rewritten.
  kCatchingUp,  // Past its deadline because of an outage, and keeping to the plan for that.
  kLate,
};

[[nodiscard]] Purge PurgeOf(const admin::DatabaseView& view);

// It came with older files, and is within the interval of its own that it has to purge them in.
[[nodiscard]] bool FreshCopy(const admin::DatabaseView& view);

// Slices that are overdue because of an outage, or because the pool fell behind.
struct Backlog {
  std::uint64_t bytes = 0;
  // Absent if there is none, or if it won't end as things are.
  std::optional<Instant> ends;
  std::string why_endless;
};

struct Health {
  Instant time{};
  // False if there may be databases that neither the catalog nor any host told of.
  bool complete = false;
  std::string blindness;  // Why it is not.
  std::string catalog_trouble;
  std::vector<io::Consensus::Member> catalog_members;

  std::size_t databases = 0;
  std::size_t degraded = 0;
  // The bytes and the load leave these out, since none of their replicas answered.
  std::size_t unmeasured = 0;
  std::uint64_t bytes = 0;
  std::uint64_t unflushed_bytes = 0;  // Besides.
  std::vector<Trouble> unavailable;
  std::vector<Trouble> slowed;
  std::vector<Trouble> at_quota;
  std::vector<Trouble> unflushed;
  std::vector<Trouble> damaged;

  Purge purge = Purge::kKept;  // The worst.
  std::string why_at_risk;
  std::vector<Trouble> late;
  std::optional<Hindrance> hindrance;  // To the first of those, if it is waiting for the pool.
  std::vector<Trouble> in_doubt;       // Neither known to be late, nor to be on time.
  std::vector<Trouble> catching_up;
  Duration most_overdue{};
  std::uint64_t due_bytes = 0;
  Backlog backlog;

  // The one that most of the fleet's bytes have.
  Duration interval{};
  PoolHealth pool;

  std::size_t hosts = 0;
  std::vector<Trouble> hosts_down;

  [[nodiscard]] std::size_t serving() const { return databases - unavailable.size(); }
  // Whether the bytes and the load say anything.
  [[nodiscard]] bool measured() const { return databases == 0 ? complete : unmeasured < databases; }
  // The load as a share of the pool's capacity, if that is known and not zero.
  [[nodiscard]] std::optional<double> fullness() const;
};

[[nodiscard]] Health Assess(const admin::Survey& survey);

// One finding for each of its lists of databases in trouble.
[[nodiscard]] std::vector<Finding> Ailments(const Health& health);

}  // namespace neap::insight
