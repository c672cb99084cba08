#include "model/simulation.h"

#include <algorithm>
#include <map>

#include "model/agenda.h"
#include "model/fleet.h"
#include "schedule/job_size.h"

namespace neap::model {
namespace {

// Far enough from 1970 that no age or skew reaches back before it.
constexpr int kIntervalsBeforeStart = 50000;

// In intervals, between calls of Options::give_up.
constexpr double kLookEvery = 0.02;

// Plays a scenario's events on a fleet.
class Director {
 public:
  Director(const Scenario& scenario, const Options& options)
      : scenario_(scenario),
        options_(options),
        random_(~options.seed),
        agenda_(At(0), At(scenario.intervals)),
        fleet_(scenario, options, agenda_),
        returns_(scenario.databases.size(), At(0)) {}

  Outcome Run() {
    if (!BeginsInTheDark()) {
      for (std::uint32_t db = 0; db < returns_.size(); ++db) fleet_.ReturnToService(db);
    }
    if (scenario_.clock) FollowHours();
    if (options_.give_up) agenda_.Set(At(0), Agenda::Kind::kLook, 0);
    for (const auto& [at, event] : scenario_.events) {
      if (at >= scenario_.intervals) break;
      if (!RunUntil(At(at))) return fleet_.Finish();
      std::visit([this](const auto& what) { Apply(what); }, event);
    }
    RunUntil(At(scenario_.intervals));
    return fleet_.Finish();
  }

 private:
  // Otherwise each database would return twice, and plan its catch-up before it is really back.
  [[nodiscard]] bool BeginsInTheDark() const {
    const auto first = scenario_.events.begin();
    if (first == scenario_.events.end() || first->first != 0) return false;
    const auto* loss = std::get_if<PowerLoss>(&first->second);
    return loss != nullptr && loss->hosts == 1;
  }

  [[nodiscard]] Duration Span(double intervals) const {
    return Scale(scenario_.interval, intervals);
  }
  [[nodiscard]] Instant At(double time) const { return StartOf(scenario_) + Span(time); }

  // False if the run was given up.
  bool RunUntil(Instant limit) {
    const auto soon = [this](const Agenda::Alarm& alarm) {
      if (alarm.kind == Agenda::Kind::kSlice) fleet_.Prefetch(alarm.target);
    };
    while (const auto alarm = agenda_.Next(limit, soon)) {
      switch (alarm->kind) {
        case Agenda::Kind::kSlice:
          fleet_.Wake(alarm->target);
          break;
        case Agenda::Kind::kWorker:
          fleet_.pool().Wake(alarm->target);
          break;
        case Agenda::Kind::kReturn:
          if (returns_[alarm->target] == alarm->at && !fleet_.InService(alarm->target)) {
            fleet_.ReturnToService(alarm->target);
          }
          break;
        case Agenda::Kind::kCapacityEnds:
          UpdateSpeed();
          break;
        case Agenda::Kind::kPauseEnds:
          if (alarm->at == pause_ends_) fleet_.SetPaused(false);
          break;
        case Agenda::Kind::kHours:
          FollowHours();
          break;
        case Agenda::Kind::kWritten:
          fleet_.OnWritten(alarm->target);
          break;
        case Agenda::Kind::kMerge:
          fleet_.Merge();
          break;
        case Agenda::Kind::kLook:
          if (options_.give_up(fleet_.lateness())) return false;
          agenda_.Set(alarm->at + Span(kLookEvery), Agenda::Kind::kLook, 0);
          break;
      }
    }
    return true;
  }

  void Apply(const PowerLoss& event) {
    std::vector<bool> dark(scenario_.Hosts(), true);
    if (event.hosts < 1)
      std::generate(dark.begin(), dark.end(), [&] { return random_.Chance(event.hosts); });
    power_returns_.resize(dark.size());
    for (std::uint32_t db = 0; db < returns_.size(); ++db) {
      if (!dark[fleet_.HostOf(db)]) continue;
      // One power loss inside another cannot end it early.
      Instant& power = power_returns_[fleet_.HostOf(db)];
      power = std::max(power, agenda_.now() + Span(event.down));
      fleet_.Stop(db);
      const Instant back = power + Span(event.restart_within * random_.Fraction());
      returns_[db] = agenda_.Set(back, Agenda::Kind::kReturn, db);
    }
    if (event.hosts < 1) return;
    // The workers restart too, and forget how busy they were.
    fleet_.SetPoolSpeed(0);
    UpdateSpeed();
  }

  void Apply(const PoolCapacity& event) {
    const Instant end = agenda_.now() + Span(event.lasts);
    factors_.emplace(agenda_.Set(end, Agenda::Kind::kCapacityEnds, 0), event.factor);
    UpdateSpeed();
  }

  void Apply(const PoolPause& event) {
    pause_ends_ = std::max(pause_ends_, agenda_.now() + Span(event.lasts));
    agenda_.Set(pause_ends_, Agenda::Kind::kPauseEnds, 0);
    fleet_.SetPaused(true);
  }

  void Apply(const auto& event) { fleet_.Apply(event); }

  void FollowHours() {
    const auto [from, until] = scenario_.clock->Next(agenda_.now());
    in_hours_ = from <= agenda_.now();
    agenda_.Set(in_hours_ ? until : from, Agenda::Kind::kHours, 0);
    UpdateSpeed();
  }

  void UpdateSpeed() {
    factors_.erase(factors_.begin(), factors_.upper_bound(agenda_.now()));
    double speed = in_hours_ ? scenario_.clock->hours().speed : 1;
    for (const auto& [end, factor] : factors_) speed *= factor;
    fleet_.SetPoolSpeed(speed);
  }

  const Scenario& scenario_;
  const Options& options_;
  Random random_;
  Agenda agenda_;
  Fleet fleet_;
  bool in_hours_ = false;
  Instant pause_ends_{};
  std::vector<Instant> power_returns_;      // For each host.
  std::vector<Instant> returns_;            // When each database is next due back in service.
  std::multimap<Instant, double> factors_;  // On the pool's speed, by when they end.
};

}  // namespace

Instant StartOf(const Scenario& scenario) {
  return scenario.start.value_or(Instant{} + scenario.interval * kIntervalsBeforeStart);
}

Outcome Simulate(const Scenario& scenario, const Options& options) {
  const auto rate = static_cast<std::uint64_t>(scenario.WorkerBytesPerSecond());
  schedule::JobSize size{scenario.slice_bytes, scenario.interval};
  if (scenario.limits.capped) {
    size.worker_bytes_per_s = rate;
  } else {
    size.measured_bytes_per_s = rate / scenario.limits.slots;
  }
  if (size.CutBytes() == scenario.slice_bytes) return Director(scenario, options).Run();
  // It begins after the rewrites that would have cut the slices down.
  Scenario cut = scenario;
  cut.slice_bytes = size.CutBytes();
  return Director(cut, options).Run();
}

}  // namespace neap::model
