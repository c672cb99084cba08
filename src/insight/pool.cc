#include "insight/pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>
#include <span>

#include "base/units.h"
#include "catalog/partitions.h"
#include "insight/schedule.h"
#include "schedule/job_size.h"

namespace neap::insight {
namespace {

using admin::DatabaseView;

// docs/pool.md#sizing has the runs behind these two.
constexpr double kSteadyHeadroom = 1.2;
constexpr double kCatchUpHeadroom = 1.8;
// `growth` is that of half an interval. If tenants write through the outage, a slice is on average
// three quarters of an interval past its deadline when its turn comes.
constexpr double kGrowthInAnOutage = 1.5;
constexpr double kBooksAgree = 1.02;
// A slice is split at twice the slice size, and its job may have to share a worker.
constexpr double kSlicesInUsualLateness = 4;

double Nominal(const DatabaseView& view, Duration interval) {
  return static_cast<double>(view.Bytes()) / ToSeconds(interval);
}

// The sum of the hosts' ledgers, or of the workers'.
struct Books {
  void Add(const pool::Spending& spending) {
    work.Add(spending.bytes_per_s);
    spared += spending.spared_bytes_per_s;
    seen = std::max(seen, spending.seen);
  }

  pool::Work work;
  double spared = 0;
  double seen = 0;
};

std::uint64_t LargestSlice(const DatabaseView& view) {
  if (view.engine() == nullptr) return 0;
  std::uint64_t largest = view.engine()->largest_slice_bytes;
  // It is no less than any family's mean.
  for (const engine::FamilyReport& family : view.engine()->families) {
    if (family.slices > 0) largest = std::max(largest, family.bytes / family.slices);
  }
  return largest;
}

Load LoadOf(const admin::Survey& survey) {
  Books hosts;
  Books workers;
  double led = 0;
  for (const admin::HostView& host : survey.hosts) {
    if (!host.report) continue;
    hosts.Add(host.report->spending);
    led += host.report->nominal_bytes_per_s;
  }
  for (const admin::WorkerView& worker : survey.workers) {
    if (worker.stats && worker.stats->spending) workers.Add(*worker.stats->spending);
  }
  // Only the hosts know what became of a job's output, so they are believed unless they fall short.
  Load load{workers.work.Total() > kBooksAgree * hosts.work.Total() ? workers.work : hosts.work};
  // Scheduled work comes in lumps, so only the rest can be judged from part of its window.
  if (const double seen = std::max(hosts.seen, workers.seen); seen > 0) {
    for (const pool::KindOfWork& kind :
         std::span(pool::kKindsOfWork).subspan(pool::kScheduledKinds))
      load.work.*kind.amount /= seen;
  }
  for (const DatabaseView& view : survey.databases) {
    if (view.record.dropped) continue;
    const Duration interval = view.record.settings.interval;
    load.nominal += Nominal(view, interval);
    load.least_speed =
        std::max(load.least_speed, schedule::LeastBytesPerS(LargestSlice(view), interval));
  }
  // The survey may have only one database, and the hosts leave out those that nobody leads.
  load.nominal = std::max(load.nominal, led);
  const double spared = std::max(hosts.spared, workers.spared);
  load.growth = std::max(load.work.periodic - load.nominal - spared, 0.0);
  load.work.periodic = std::max(load.work.periodic, load.nominal - spared);
  return load;
}

// How long a job takes, if that is more than a rewrite may be late.
std::optional<Duration> TooLong(std::uint64_t bytes, Duration interval, const PoolHealth& pool) {
  if (pool.job_speed.value_or(0) <= 0) return std::nullopt;
  const Duration takes = Scale(1s, static_cast<double>(bytes) / *pool.job_speed);
  if (takes <= std::max<Duration>(Scale(interval, schedule::kUsualLateness), 1s))
    return std::nullopt;
  return takes;
}

std::uint64_t CutBytes(std::uint64_t slice_bytes, Duration interval, const PoolHealth& pool) {
  const auto speed = static_cast<std::uint64_t>(pool.job_speed.value_or(0));
  return schedule::JobSize{slice_bytes, interval, speed}.CutBytes();
}

std::optional<Hindrance> LongJobs(const DatabaseView& view, const PoolHealth& pool) {
  const Duration interval = view.record.settings.interval;
  const std::optional<Duration> takes = TooLong(LargestSlice(view), interval, pool);
  if (!takes) return std::nullopt;
  const double fits =
      *pool.job_speed * ToSeconds(interval) * schedule::kUsualLateness / kSlicesInUsualLateness;
  const std::uint64_t slice_bytes =
      std::bit_floor(std::max(static_cast<std::uint64_t>(fits), admin::kSmallestSlice));
  const std::string_view name = catalog::WholeName(view.record.name);
  const std::string smaller =
      slice_bytes < view.record.settings.slice_bytes
          ? fmt::format("Run `neap db set {} --slice-size {}`", name, FormatSize(slice_bytes))
          : "Wait for its slices to be split";
  const std::uint64_t cut = CutBytes(view.record.settings.slice_bytes, interval, pool);
  const std::string by_itself =
      cut < view.record.settings.slice_bytes && !TooLong(cut, interval, pool)
          ? fmt::format(" Otherwise its next rewrite cuts it into slices of {}.", FormatSize(cut))
          : "";
  return Hindrance{
      fmt::format("A slice of {} has {} and takes a worker {}, which is {:.2f} of its interval.",
                  name, FormatSize(LargestSlice(view)), FormatDuration(*takes),
                  ToSeconds(*takes) / ToSeconds(interval)),
      fmt::format("{}, or {}. More workers would not help.{}", smaller,
                  pool.capped ? "raise `--worker-rate`" : "lengthen the interval", by_itself)};
}

std::optional<Hindrance> TooSmall(const PoolHealth& pool, double needed, std::string_view cannot) {
  const std::optional<std::uint64_t> workers = pool.WorkersFor(needed);
  if (!workers || pool.capacity >= needed) return std::nullopt;
  const std::uint64_t catch_up = *pool.WorkersFor(pool.load.CatchUpOnceCut());
  return Hindrance{
      fmt::format("The pool has {}/s of work {}, and can do {}/s: too little to {}.",
                  FormatSize(pool.load.Total() * pool.load.crowding),
                  pool.office_hours ? "outside office hours" : "on average",
                  FormatSize(*pool.capacity), cannot),
      fmt::format(
          "Run {} workers like these instead of {}{}, {}{}or lengthen the interval.", *workers,
          pool.counted(),
          catch_up > *workers ? fmt::format(" ({} to catch up after an outage)", catch_up) : "",
          pool.capped ? "raise `--worker-rate`, " : "",
          pool.office_hours ? "shorten the hours, " : "")};
}

std::optional<Hindrance> TooSmallForDeadlines(const PoolHealth& pool) {
  return TooSmall(pool, pool.load.SteadyOnceCut(), "keep deadlines");
}

}  // namespace

double Load::Steady() const { return std::max(SteadyOnceCut(), least_speed); }

double Load::CatchUp() const { return std::max(CatchUpOnceCut(), least_speed); }

double Load::SteadyOnceCut() const { return kSteadyHeadroom * crowding * Total(); }

double Load::CatchUpOnceCut() const {
  const double by_writes = Total() - work.periodic;
  const double overdue = std::max(nominal, work.periodic) + (kGrowthInAnOutage * growth);
  return std::max(SteadyOnceCut(), crowding * ((kCatchUpHeadroom * overdue) + by_writes));
}

std::string PoolHealth::WhyStopped() const {
  if (up == 0) return "no worker is up";
  return paused ? "the pool is paused" : "";
}

std::optional<std::uint64_t> PoolHealth::WorkersFor(double bytes_per_s) const {
  if (capacity.value_or(0) <= 0) return std::nullopt;
  const double needed = std::ceil(bytes_per_s / *capacity * static_cast<double>(counted()));
  return static_cast<std::uint64_t>(std::max(needed, 1.0));
}

PoolHealth AssessPool(const admin::Survey& survey) {
  PoolHealth pool{.workers = survey.workers.size(),
                  .paused = survey.settings.pool_paused,
                  .office_hours = survey.settings.office_hours.has_value(),
                  .load = LoadOf(survey)};
  double measured_capacity = 0;
  std::uint64_t measured_slots = 0;
  std::vector<double> speeds;
  for (const admin::WorkerView& worker : survey.workers) {
    if (!worker.stats || worker.stats->draining) continue;
    const pool::WorkerStats& stats = *worker.stats;
    ++pool.up;
    pool.slots += stats.slots;
    pool.running += stats.running;
    pool.slots_in_use += stats.slots_in_use.value_or(stats.running);
    pool.queued += stats.queued;
    if (stats.job_bytes_per_s || stats.rate_bytes_per_s > 0) {  // Or else its cap.
      speeds.push_back(stats.job_bytes_per_s.value_or(static_cast<double>(stats.rate_bytes_per_s)));
    }
    if (!stats.capacity_bytes_per_s) continue;
    measured_capacity += *stats.capacity_bytes_per_s;
    measured_slots += stats.slots;
    pool.capped |= *stats.capacity_bytes_per_s == static_cast<double>(stats.rate_bytes_per_s);
  }
  if (const std::optional<schedule::PoolClock> clock = ClockOf(survey.settings)) {
    pool.load.crowding = clock->full_speed();
    const bool in_hours = clock->Next(survey.taken).first <= survey.taken;
    if (in_hours && pool.up > 0) pool.resting = pool.workers - pool.up + survey.stopped_workers;
  }
  if (pool.up == 0) pool.capacity = 0;
  // A worker that has just started is taken to be like the others.
  if (measured_slots > 0) {
    const double slots =
        static_cast<double>(pool.slots * pool.counted()) / static_cast<double>(pool.up);
    pool.capacity = measured_capacity * slots / static_cast<double>(measured_slots);
  }
  std::ranges::sort(speeds);
  if (!speeds.empty()) pool.job_speed = speeds[speeds.size() / 2];
  return pool;
}

std::optional<double> LeastFullness(const admin::Survey& survey, std::uint64_t cap) {
  const PoolHealth pool = AssessPool(survey);
  std::optional<double> each;
  if (cap > 0) each = static_cast<double>(cap);
  // Workers that a cap holds back have not shown what they could do.
  if (pool.up > 0 && pool.capacity && !pool.capped) {
    const double measured = *pool.capacity / static_cast<double>(pool.counted());
    each = std::min(measured, each.value_or(measured));
  }
  if (!each || pool.workers == 0) return std::nullopt;
  return pool.load.Total() / (*each * static_cast<double>(std::max(pool.workers, pool.counted())));
}

std::vector<Finding> CheckPoolSize(const admin::Survey& survey, const PoolHealth& pool) {
  std::vector<Finding> findings;
  if (const auto small = TooSmallForDeadlines(pool)) {
    const bool by_hours = pool.capacity >= kSteadyHeadroom * pool.load.Total();
    findings.push_back(
        {Severity::kProblem, by_hours ? "office_hours" : "pool", small->cause, small->cure});
  } else if (const auto tight =
                 TooSmall(pool, pool.load.CatchUpOnceCut(), "catch up after an outage")) {
    findings.push_back({Severity::kWarning, "pool", tight->cause, tight->cure});
  }

  std::vector<const DatabaseView*> slow;
  for (const DatabaseView& view : survey.databases) {
    if (TooLong(LargestSlice(view), view.record.settings.interval, pool)) slow.push_back(&view);
  }
  if (slow.empty()) return findings;
  std::ranges::sort(slow, std::greater(), [](const DatabaseView* view) {
    return static_cast<double>(LargestSlice(*view)) / ToSeconds(view->record.settings.interval);
  });
  const Hindrance worst = *LongJobs(*slow.front(), pool);
  findings.push_back({Severity::kWarning, "jobs", worst.cause, worst.cure});
  std::set<std::string_view> named;
  for (const DatabaseView* view : slow) {
    const std::string_view name = catalog::WholeName(view->record.name);
    if (named.insert(name).second) findings.back().names.emplace_back(name);
  }
  return findings;
}

std::optional<Hindrance> HindranceTo(const DatabaseView& view, const PoolHealth& pool) {
  const bool due = view.engine() != nullptr && view.engine()->due_slices > 0;
  if (!due || !view.away.empty() || !pool.WhyStopped().empty()) return std::nullopt;
  const std::optional<Hindrance> small = TooSmallForDeadlines(pool);
  const std::optional<Hindrance> slow = LongJobs(view, pool);
  if (small && slow)
    return Hindrance{small->cause + " " + slow->cause, small->cure + " Then: " + slow->cure};
  if (small || slow) return small ? *small : *slow;
  if (pool.queued > 0) {
    return Hindrance{
        "The pool is large enough on average, but many slices have come due together.",
        "Nothing: they spread out again by themselves. More workers would clear them sooner."};
  }
  return Hindrance{
      "The pool has room for it.",
      fmt::format("Look at the disks and the network of {}, its primary, and of its followers.",
                  view.record.config.primary)};
}

Cost CostOf(const admin::SettingsChange& change, const admin::Survey& survey) {
  const PoolHealth pool = AssessPool(survey);
  double more_per_s = 0;
  double at_once = 0;
  Duration soonest = Duration::max();
  std::optional<Duration> long_job;
  for (const DatabaseView& view : survey.databases) {
    const engine::Settings& now = view.record.settings;
    if (view.record.dropped) continue;
    const Duration interval = change.interval.value_or(now.interval);
    const std::uint64_t slice_bytes = change.slice_bytes.value_or(now.slice_bytes);
    more_per_s += Nominal(view, interval) - Nominal(view, now.interval);
    const bool splits = slice_bytes < now.slice_bytes && LargestSlice(view) / 2 >= slice_bytes;
    const double overdue = std::max(1 - (ToSeconds(interval) / ToSeconds(now.interval)), 0.0);
    at_once += static_cast<double>(view.Bytes()) * (splits ? 1 : overdue);
    if (splits || overdue > 0) soonest = std::min(soonest, interval);
    const auto job = [&](std::uint64_t slice, Duration every) {
      return TooLong(std::min(view.Bytes(), CutBytes(slice, every, pool)), every, pool);
    };
    if (!job(now.slice_bytes, now.interval))
      long_job = std::max(long_job, job(slice_bytes, interval));
  }

  const double before = pool.load.Total();
  const double after = std::max(before + more_per_s, 0.0);
  Cost cost{
      fmt::format("The pool's load goes from {}/s to {}/s", FormatSize(before), FormatSize(after))};
  const double needed = kSteadyHeadroom * pool.load.crowding * after;
  // On average over the week.
  const double capacity = pool.capacity.value_or(0) / pool.load.crowding;
  if (capacity > 0) {
    cost.text += fmt::format(": from {:.0f}% full to {:.0f}%", 100 * before / capacity,
                             100 * after / capacity);
    cost.affordable = more_per_s <= 0 || pool.capacity >= needed;
  }
  cost.text += ".";
  if (!cost.affordable)
    cost.text += fmt::format(" That needs {} workers, and {} are up{}.", *pool.WorkersFor(needed),
                             pool.counted(), pool.resting > 0 ? " or resting" : "");
  if (at_once >= 1) {
    cost.text += fmt::format(" About {} must be rewritten at once", FormatSize(at_once));
    if (capacity > after) {
      const Duration takes = Scale(1s, at_once / (capacity - after));
      cost.text += fmt::format(", which takes the rest of the pool {}", FormatDuration(takes));
      cost.affordable &= takes <= soonest;
    } else if (capacity > 0) {
      cost.affordable = false;
    }
    cost.text += ".";
  }
  if (long_job) {
    cost.text += fmt::format(" A rewrite will take {}, which is over {} of the interval.",
                             FormatDuration(*long_job), schedule::kUsualLateness);
    cost.affordable = false;
  }
  return cost;
}

}  // namespace neap::insight
