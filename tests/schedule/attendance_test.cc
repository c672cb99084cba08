// One database through any sequence of outages, pauses, bursts and changes of interval.
#include "schedule/attendance.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>

#include "base/random.h"
#include "schedule/measures.h"

namespace neap::schedule {
namespace {

constexpr Duration kN = std::chrono::days(7);
constexpr Instant kStart{3000 * kN};

Duration N(double intervals) { return Scale(kN, intervals); }

// It is driven as an engine's agenda is, and its pool rewrites at once whatever it is asked to.
struct Database {
  // All of its slices were loaded together.
  Database(std::size_t count, std::uint64_t seed) : identity{seed, ~seed} {
    for (std::uint32_t number = 0; number < count; ++number)
      slices.emplace_back(FirstSlice(kStart)).number = number;
    Follow();
  }

  [[nodiscard]] Steering steering() const { return {identity, "a", interval, stored}; }
  [[nodiscard]] std::vector<Instant> Triggers() const {
    std::vector<Instant> triggers;
    triggers.reserve(slices.size());
    for (const SliceState& slice : slices) triggers.push_back(steering().Trigger(slice));
    return triggers;
  }

  void Follow() {
    const Attendance::Conditions conditions{BasisOf(identity, interval, nullptr, pool_resumed),
                                            paused};
    if (const std::optional<Absence> absence = attendance.Follow(stored, conditions, now)) {
      const FamilySlices all{"a", slices};
      stored = Resume(stored, identity, interval, {&all, 1}, now, *absence);
    }
  }

  void Run(Duration time) {
    const Steering rule = steering();
    for (SliceState& slice : std::span(slices).subspan(stuck)) {
      while (!paused && rule.Trigger(slice) < now + time) {
        const Instant at = std::max(rule.Trigger(slice), now);
        slice = rule.Rewritten({&slice, 1}, at, Cause::kPeriodic, {});
      }
    }
    now += time;
  }

  void Restart(Duration down) {
    attendance = Attendance(idle ? Instant{} : now);
    now += down;
    Follow();
  }

  void SetPaused(bool wanted) {
    if (std::exchange(paused, wanted) && !wanted) pool_resumed = now;
    Follow();
  }

  void Pause(Duration time) {
    SetPaused(true);
    Run(time);
    SetPaused(false);
  }

  Identity identity;
  Duration interval = kN;
  Instant now = kStart;
  bool paused = false;
  Instant pool_resumed{};
  bool idle = false;      // So its log does not show when it went away.
  std::size_t stuck = 0;  // The first so many slices can't be rewritten.
  Attendance attendance{kStart};
  DatabaseState stored;
  std::vector<SliceState> slices;
};

TEST(Attendance, NoOutageOrPauseMovesATriggerThatIsStillToCome) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    Database db(1 + random.Below(30), seed);
    db.idle = random.Chance(0.5);
    db.Run(N(random.Chance(0.5) ? 0 : 10));
    for (int step = 0; step < 60; ++step) {
      const Duration span = N(1.2 * std::pow(random.Fraction(), 4));
      SliceState& hit = db.slices[random.Below(db.slices.size())];
      if (random.Chance(0.2)) hit = db.steering().Rewritten({&hit, 1}, db.now, Cause::kWrites, {});
      if (!db.paused && random.Chance(0.1)) {
        db.interval = Scale(db.interval, 0.7 + 0.7 * random.Fraction());
        db.Follow();
      }
      db.Run(N(std::pow(random.Fraction(), 3)));

      const Steering before = db.steering();
      random.Chance(0.5) ? db.Restart(span) : db.SetPaused(!db.paused);
      for (const SliceState& slice : db.slices) {
        ASSERT_EQ(db.steering().Steered(slice), before.Steered(slice)) << "seed " << seed;
        if (before.Steered(slice) <= db.now) continue;
        ASSERT_EQ(db.steering().Trigger(slice), before.Trigger(slice)) << "seed " << seed;
      }
    }
  }
}

TEST(Attendance, OutagesAndPausesThatKeepComingStarveNoSlice) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    Database db(1 + random.Below(30), seed);
    db.idle = random.Chance(0.5);
    db.Run(N(random.Chance(0.5) ? 0 : 10));
    const Duration period = kN / (3 + random.Below(30));
    const double closed = 0.95 * random.Fraction();
    const double pauses = random.Below(3) / 2.0;
    const double jitter = random.Below(2) * random.Fraction();
    for (const Instant end = db.now + 6 * kN; db.now < end;) {
      const Duration down = Scale(period, closed * (1 - jitter * random.Fraction()));
      random.Chance(pauses) ? db.Pause(down) : db.Restart(down);
      db.Run(Scale(period, (1 - closed) * (1 - jitter * random.Fraction())));
      // Its outage, its window, and the five starts that may put that off.
      const Duration bound = period + N(0.03) + Scale(period, 1.5 * closed) + 5 * period;
      for (const SliceState& slice : db.slices) {
        ASSERT_LE(db.now - slice.purged_through, kN + bound + period) << "seed " << seed;
      }
    }
  }
}

TEST(Attendance, APauseLeavesSteeringOn) {
  Database db(1000, 1);
  for (int week = 0; week < 5; ++week) {
    db.Run(N(0.1));
    db.Pause(1h);
    db.Run(N(0.9) - 1h);
  }
  for (const SliceState& slice : db.slices) {
    const double turns = ToSeconds(db.steering().Steered(slice) - kStart) / ToSeconds(kN);
    ASSERT_NEAR(std::remainder(turns - db.steering().SlicePhase(slice), 1), 0, 0.01);
  }
}

TEST(Attendance, ASliceThatCannotBeRewrittenIsLateThroughOutagesAndDelaysNoOther) {
  Database db(200, 1);
  db.Run(10 * kN);
  db.stuck = 1;
  db.Run(2 * kN);
  for (int outage = 0; outage < 6; ++outage) {
    db.Restart(N(0.01));
    EXPECT_GT(db.steering().HeldUp(db.slices.front(), db.now), Allowance(kN));
    for (const SliceState& slice : std::span(db.slices).subspan(1)) {
      ASSERT_LE(db.steering().HeldUp(slice, db.now), 0s);
      ASSERT_LE(db.steering().Trigger(slice) - db.steering().Steered(slice), N(0.06));
    }
    db.Run(N(0.2));
  }
}

TEST(Attendance, NewPhasesOnOldDeadlinesAreNotAskedForAtOnce) {
  Database copy(1000, 1);
  copy.Run(10 * kN);
  copy.identity = IdentityOf("newcomer");
  copy.Restart(0s);
  const auto at_once = [&](Instant trigger) { return trigger < copy.now + N(0.01); };
  EXPECT_LE(std::ranges::count_if(copy.Triggers(), at_once), 20);
}

}  // namespace
}  // namespace neap::schedule
