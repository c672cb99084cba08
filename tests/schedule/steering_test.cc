#include "schedule/steering.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/random.h"
#include "schedule/attendance.h"

namespace neap::schedule {
namespace {

using testing::ElementsAre;
using testing::Field;

constexpr Duration kN = std::chrono::days(7);
constexpr Instant kStart{3000 * kN};
constexpr Identity kAcme{.phase_seed = 11, .copy_seed = 12};

Duration N(double intervals) { return Scale(kN, intervals); }
double InN(Duration duration) { return ToSeconds(duration) / ToSeconds(kN); }

// A family whose pool rewrites at once whatever it is asked to.
struct Family {
  explicit Family(std::size_t count, Identity given = kAcme) : identity(given) {
    for (std::uint32_t number = 0; number < count; ++number) slices.push_back({number, kStart});
  }

  [[nodiscard]] Steering steering() const { return {identity, "a", interval, stored}; }
  [[nodiscard]] Instant Trigger(std::size_t i) const { return steering().Trigger(slices[i]); }

  // How far after its phase the slice was last rewritten, in intervals.
  [[nodiscard]] double Gap(std::size_t i) const {
    const double gap = InN(slices[i].purged_through - kStart) - steering().SlicePhase(slices[i]);
    return gap - std::floor(gap + 1e-9);
  }

  void Rewrite(std::size_t i, Instant at, Cause cause = Cause::kPeriodic,
               const Advice& advice = {}) {
    slices[i] = steering().Rewritten({&slices[i], 1}, at, cause, advice);
  }

  void RunUntil(Instant end) {
    for (std::size_t i = 0; i < slices.size(); ++i) {
      while (Trigger(i) < end) Rewrite(i, std::max(Trigger(i), now));
    }
    now = end;
  }

  [[nodiscard]] Duration WindowFor(Duration outage) const {
    return std::min(Scale(interval, 0.03) + Scale(outage, 1.5), Scale(interval, 0.57)) + 2us;
  }

  void Return(const Absence& absence) {
    const FamilySlices all{"a", slices};
    Instant missed = now;
    for (std::size_t i = 0; i < slices.size(); ++i) missed = std::min(missed, Trigger(i));
    const Instant left = absence.witnessed ? absence.since : std::max(absence.since, missed);
    const Duration outage = now - left + std::max(absence.cut, Duration{});
    const DatabaseState before =
        std::exchange(stored, Resume(stored, identity, interval, {&all, 1}, now, absence));
    // A catch-up that begins here must fit the bound that is promised for this outage.
    if (stored.catch_ups == before.catch_ups || stored.current().size() != 1) return;
    if (stored.current().front().returned != now) return;
    if (!before.catch_ups.empty() && before.current().front().returned == now) return;
    ASSERT_LE(stored.current().front().window, WindowFor(outage));
  }

  void RestartAfter(Duration down, Instant last_active = {}) {
    now += down;
    Return({.since = last_active});
  }

  Identity identity;
  Duration interval = kN;
  DatabaseState stored;
  std::vector<SliceState> slices;
  Instant now = kStart;
};

Family Converged(std::size_t count) {
  Family family(count);
  family.RunUntil(kStart + N(30.3));
  return family;
}

// The fullest of `bins` equal parts of [0, 1), over an even share.
double Peak(const std::vector<double>& points, std::size_t bins) {
  std::vector<double> counts(bins);
  for (const double point : points) ++counts.at(static_cast<std::size_t>(point * bins));
  return std::ranges::max(counts) * bins / points.size();
}

// Stored data depends on these. They were also worked out with Python's integers and floats.
TEST(Phase, IsTheSameInEveryBuild) {
  EXPECT_EQ(Phase(kAcme, "default"), 0.9311993704462658);
  EXPECT_EQ(Phase({}, ""), 0.3503559494958234);
  EXPECT_EQ(Steering(kAcme, "default", kN, {}).SlicePhase({.number = 1000}), 0.5442893244219249);
}

TEST(Phase, IsWellSpreadForLookAlikeNamesAndSeeds) {
  constexpr int kCount = 100'000;
  std::vector<double> by_seed;
  std::vector<double> by_name;
  std::vector<double> by_family;
  std::vector<double> apart;
  for (std::uint64_t i = 0; i < kCount; ++i) {
    by_seed.push_back(Phase({i}, "default"));
    by_name.push_back(Phase({Checksum(fmt::format("tenant-{:06}", i))}, "default"));
    by_family.push_back(Phase(kAcme, fmt::format("cf{}", i)));
    apart.push_back(std::fmod(Phase({i}, "a") - Phase({i}, "b") + 1, 1));
  }
  // A bin's count deviates by 3.2%, so this is 4.7 deviations.
  for (const auto& phases : {by_seed, by_name, by_family, apart})
    EXPECT_LT(Peak(phases, 100), 1.15);
}

TEST(Phase, SlicesFanOutEvenly) {
  const Family family(2000);
  std::vector<double> phases;
  phases.reserve(family.slices.size());
  for (const SliceState& slice : family.slices)
    phases.push_back(family.steering().SlicePhase(slice));
  EXPECT_LE(Peak(phases, 100), 1.1);
}

TEST(Phase, ClonesShareOnlyTheirFirstSlices) {
  std::vector<double> seconds;
  for (std::uint64_t copy = 0; copy < 10'000; ++copy) {
    const Steering clone({kAcme.phase_seed, copy}, "a", kN, {});
    ASSERT_EQ(clone.SlicePhase({.number = 0}), Phase(kAcme, "a"));
    seconds.push_back(clone.SlicePhase({.number = 1}));
  }
  EXPECT_LT(Peak(seconds, 10), 1.15);
}

TEST(SplitOff, TakesTheLowestFreeNumbers) {
  const std::vector<SliceState> taken = {{4}, {0}, {2}, {900}};
  EXPECT_THAT(SplitOff(FirstSlice(kStart), 3, taken, kN),
              ElementsAre(Field(&SliceState::number, 1), Field(&SliceState::number, 3),
                          Field(&SliceState::number, 5)));
}

TEST(SplitOff, ALoadIsSpreadOverItsFirstIntervalButSteadyGrowthIsLeftAlone) {
  for (const bool load : {true, false}) {
    Family family = Converged(40);
    std::vector<double> early;
    for (int i = 0; i < 400; ++i) {
      family.now += N(load ? 0.00001 : 0.03);
      family.Rewrite(0, family.now, Cause::kWrites);
      family.slices.push_back(SplitOff(family.slices[0], 1, family.slices, kN).front());
      early.push_back(InN(family.now + kN - family.Trigger(family.slices.size() - 1)));
    }
    EXPECT_LT(load ? Peak(early, 10) : std::ranges::max(early), load ? 1.25 : 0.03);
  }
}

TEST(SplitOff, AShortLivedLoadIsSpreadOverTheTimeAfterItsKeysHaveExpired) {
  Family family = Converged(1);
  family.Rewrite(0, family.now, Cause::kWrites);
  std::vector<double> triggers;
  for (const SliceState& slice :
       SplitOff(family.slices[0], 1000, family.slices, kN, family.now + N(0.15))) {
    triggers.push_back(InN(family.steering().Trigger(slice) - family.now - 1us));
  }
  EXPECT_GT(std::ranges::min(triggers), 0.15);
  EXPECT_LT(Peak(triggers, 10), 1.3);
}

TEST(Phase, OnlyClonesThatCrowdThePoolHaveABand) {
  EXPECT_EQ(BandOf(3, 0.25), 0);
  EXPECT_EQ(BandOf(100, 1e-6), 0);
  const Identity clone{kAcme.phase_seed, 5, BandOf(100, 1e-5)};
  const double after = Steering(clone, "a", kN, {}).SlicePhase({}) - Phase(kAcme, "a");
  EXPECT_EQ(Phase(clone, "a"), Phase(kAcme, "a"));
  EXPECT_THAT(after - std::floor(after), testing::AllOf(testing::Gt(0), testing::Lt(0.1)));
}

TEST(Steering, ClosesTheSameFractionOfTheGapInEachCycle) {
  Family family(1);
  for (int cycle = 0; cycle < 8; ++cycle) {
    const double gap = family.Gap(0);
    family.Rewrite(0, family.Trigger(0));
    EXPECT_NEAR(family.Gap(0), 0.4 * gap, 1e-9);
  }
}

TEST(Steering, TakesBackADelayAtOnce) {
  Family family = Converged(1);
  family.Rewrite(0, family.Trigger(0) + N(0.3));
  family.Rewrite(0, family.Trigger(0));
  EXPECT_NEAR(family.Gap(0), 0, 1e-6);
}

TEST(Steering, DoesNotGoRoundAgainAfterRunningALittleEarly) {
  Family family = Converged(1);
  family.Rewrite(0, family.Trigger(0) - 1s);
  for (int cycle = 0; cycle < 3; ++cycle) {
    EXPECT_EQ(family.Trigger(0), family.slices[0].purged_through + kN);
    family.Rewrite(0, family.Trigger(0));
  }
}

// The share of its gap that the first slice closes in its next cycle.
double NextFraction(Family& family, const Advice& advice = {}) {
  const double gap = family.Gap(0);
  family.Rewrite(0, family.Trigger(0), Cause::kPeriodic, advice);
  return 1 - family.Gap(0) / gap;
}

TEST(Steering, ADisplacedSliceClosesWhatItIsAdvisedToUntilItIsCalm) {
  Family family = Converged(1);
  family.Rewrite(0, family.Trigger(0) - N(0.1), Cause::kWrites, {.after_burst = 0.25});
  EXPECT_NEAR(NextFraction(family, {.adrift = 0.01}), 0.25, 1e-6);
  EXPECT_NEAR(NextFraction(family), 0.01, 1e-6);
  EXPECT_NEAR(NextFraction(family, {.flatten = 0.8}), 0.03, 1e-6);
  const double gap = family.Gap(0);
  EXPECT_NEAR(NextFraction(family, {.flatten = 0.8}) * gap, 0.17 + 0.8 * (gap - 0.17), 1e-6);
  EXPECT_NEAR(NextFraction(family, {.home = true}), 0.03, 1e-6);
  EXPECT_NEAR(NextFraction(family), 1, 1e-6);
}

TEST(Steering, ItLeavesTheRoomThatItIsToldToButNeverPassesItsPhase) {
  for (const double gap : {0.1, 0.9}) {
    Family family = Converged(1);
    family.Rewrite(0, family.Trigger(0) - N(1 - gap), Cause::kWrites, {.room = 0.2});
    EXPECT_NEAR(NextFraction(family) * gap, std::min(gap, 0.2), 1e-6);
  }
}

TEST(Steering, ANewFamilyKeepsSteeringThroughItsFirstLoad) {
  Family family(1);
  family.slices[0] = FirstSlice(kStart);
  family.Rewrite(0, kStart + N(0.5), Cause::kWrites);
  EXPECT_NEAR(NextFraction(family), 0.97, 1e-6);
  EXPECT_NEAR(NextFraction(family), 0.6, 1e-6);
}

// The states are those of version 0.1, whose drifting slices kept savings of up to 0.105 in
// `credit`.
TEST(Steering, SlicesThatWereStoredBeforeAdviceKeepTheirPlaces) {
  enum class Pace : std::uint8_t { kSteering, kDrifting, kRestless };
  struct Old {
    std::uint32_t number;
    Instant purged_through;
    Duration credit;
    Pace pace;
    Instant displaced;
    Instant family_created;
  };
  const Family family = Converged(3000);
  std::vector<double> triggers;
  for (const SliceState& slice : family.slices) {
    const auto pace = static_cast<Pace>(slice.number % 3);
    const Duration late = N(pace == Pace::kSteering ? 0.01 : 0.4);
    const Old old{slice.number,
                  slice.purged_through + late,
                  pace == Pace::kSteering ? late : N(0.105),
                  pace,
                  kStart,
                  kStart};
    const SliceState read = Decode<SliceState>(Bytes(Encode(old))).value();
    const Instant trigger = family.steering().Trigger(read);
    const double early = InN(old.purged_through + kN - trigger);
    ASSERT_NEAR(early, pace == Pace::kSteering ? 0.01 : 0.042, 1e-6);
    triggers.push_back(std::fmod(InN(trigger - kStart), 1));
  }
  EXPECT_LT(Peak(triggers, 20), 1.05);
}

TEST(Steering, SoDoThoseOfAFamilyThatWasNewThen) {
  Family family(1);
  family.slices[0] = {.purged_through = kStart, .loaded = kStart};
  EXPECT_NEAR(NextFraction(family), 0.6, 1e-6);
  // One that an erasure had displaced.
  family.slices[0] = {.purged_through = kStart, .born = kStart, .loaded = kStart - 1s};
  EXPECT_NEAR(NextFraction(family), 0.6, 1e-6);
}

TEST(Resume, APauseIsMadeUpOldestFirstAndLeavesNoTrace) {
  Family family = Converged(10'000);
  family.now += N(0.3);
  family.Return({.since = family.now - N(0.3), .witnessed = true});
  std::vector<double> waits;
  for (std::size_t i = 0; i < family.slices.size(); ++i) {
    ASSERT_LT(InN(family.Trigger(i) - family.slices[i].purged_through), 1.335);
    waits.push_back(InN(family.Trigger(i) - family.now));
  }
  EXPECT_LT(Peak(waits, 100), 2);
  family.RunUntil(family.now + kN);
  for (std::size_t i = 0; i < family.slices.size(); ++i) ASSERT_NEAR(family.Gap(i), 0, 1e-6);
}

TEST(Resume, ABriefFailoverStoresNothingAndPutsNothingOff) {
  Family family = Converged(1000);
  family.RunUntil(family.Trigger(0) - 1s);
  family.RestartAfter(2s);
  EXPECT_EQ(family.stored, DatabaseState{});
  EXPECT_LT(family.Trigger(0), family.now);
}

TEST(Resume, AWaitForThePoolIsNoOutage) {
  Family family = Converged(1000);
  family.RestartAfter(N(0.3), family.now + N(0.3) - 2s);
  EXPECT_EQ(family.stored, DatabaseState{});
}

TEST(Resume, AnyOutageFitsItsWindowAndAPoolOfTwiceTheLoad) {
  for (const double down : {0.01, 0.05, 0.2, 0.4, 0.43, 0.6, 0.9, 1.0, 7.7}) {
    Family family = Converged(10'000);
    family.RestartAfter(N(down));
    std::vector<double> waits;
    for (std::size_t i = 0; i < family.slices.size(); ++i) {
      const Instant due = std::max(family.slices[i].purged_through + kN, family.now);
      ASSERT_GE(family.Trigger(i), family.now);
      ASSERT_LE(InN(family.Trigger(i) - due), std::min(1.5 * down, 0.57)) << down;
      waits.push_back(InN(family.Trigger(i) - family.now));
    }
    EXPECT_LT(Peak(waits, 100), 1.85) << down;
    family.RunUntil(family.now + kN);
    for (std::size_t i = 0; i < family.slices.size(); ++i) ASSERT_NEAR(family.Gap(i), 0, 1e-6);
  }
}

TEST(Resume, ASecondOutageOnlyPausesACatchUp) {
  const Family converged = Converged(100'000);
  for (const double up : {0.0, 0.1, 0.3, 0.5}) {
    for (const double down : {0.004, 0.02, 0.1, 0.25, 0.35, 0.6}) {
      SCOPED_TRACE(fmt::format("up {}, down {}", up, down));
      Family family = converged;
      family.RestartAfter(N(1));
      family.RunUntil(family.now + N(up));
      family.RestartAfter(N(down));
      const double window = std::min(std::max(0.57 - up, 0.03 + 1.5 * down), 0.57);
      std::vector<double> waits;
      for (std::size_t i = 0; i < family.slices.size(); ++i) {
        const Instant due = std::max(family.slices[i].purged_through + kN, family.now);
        ASSERT_LE(InN(family.Trigger(i) - due), window);
        waits.push_back(InN(family.Trigger(i) - family.now));
      }
      EXPECT_LT(Peak(waits, 100), 1.95);
    }
  }
}

TEST(Resume, RestartingAgainAndAgainDoesNotPutACatchUpOff) {
  for (const double down : {0.0, 0.001, 0.02, 0.1}) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      Family family(seed % 2 == 0 ? 1 : 20, {seed, seed});
      family.RestartAfter(N(2));
      const Instant back = family.now;
      while (family.now < back + N(0.57 + 2 * 0.03 + 7 * down)) {
        family.RestartAfter(N(down));
        family.RunUntil(family.now + N(0.01));
      }
      for (const SliceState& slice : family.slices) {
        ASSERT_GE(slice.purged_through, back) << "down " << down << ", seed " << seed;
      }
    }
  }
}

// One random thing that can happen to a family, with all the others' state left behind. Returns
// the absence, if it is one. `change` is given a cut in the interval, and makes one.
std::optional<Absence> Disturb(Family& family, Random& random,
                               const std::function<Duration(Duration)>& change = {}) {
  const std::size_t i = random.Below(family.slices.size());
  const Duration span = N(std::pow(random.Fraction(), 4) * 2);
  switch (random.Below(5)) {
    case 0:
      family.RunUntil(family.now + span);
      return std::nullopt;
    case 1:
      family.RestartAfter(span);
      return Absence{};
    case 2: {
      Absence absence{.since = family.now - (random.Chance(0.5) ? span : 0s),
                      .witnessed = true,
                      .cut = random.Chance(0.5) ? span - N(0.1) : 0s};
      if (change) absence.cut = change(absence.cut);
      family.Return(absence);
      return absence;
    }
    default:
      family.now += span;
      family.Rewrite(i, family.now, static_cast<Cause>(random.Below(3)),
                     {random.Fraction(), random.Fraction(), random.Fraction(),
                      random.Fraction() - 0.5, random.Chance(0.3)});
      return std::nullopt;
  }
}

// Which slices may ask after their deadlines, and until when. It sees only the returns and the
// times at which slices meant to ask, and nothing that the schedule stores.
class Excuses {
 public:
  void Note(const Family& family) {
    slices_.resize(family.slices.size());
    for (std::size_t i = 0; i < slices_.size(); ++i) {
      if (slices_[i].rewritten != family.slices[i].purged_through)
        slices_[i] = {.rewritten = family.slices[i].purged_through};
      slices_[i].meant_to_ask = family.Trigger(i);
    }
  }

  void OnReturn(const Family& family, const Absence& absence) {
    const Instant now = family.now;
    const Instant first = std::ranges::min(slices_, {}, &Slice::meant_to_ask).meant_to_ask;
    const Instant left = absence.witnessed ? absence.since : std::min(first, now);
    const Duration cut = std::max(absence.cut, Duration{});
    const bool again = std::ranges::any_of(slices_, [](auto& each) { return !!each.until; });
    const Instant until = now + family.WindowFor(again ? family.interval : now - left + cut);
    // A change of interval moves the phases, so with an outage it may pass over any trigger.
    const bool moved = absence.cut != 0s && (again || now - left + cut > 0s);
    for (Slice& slice : slices_) {
      if (slice.until || slice.meant_to_ask <= now || moved) slice.until = until;
    }
  }

  [[nodiscard]] Instant Latest(std::size_t i, Duration interval) const {
    return std::max(slices_[i].rewritten + interval, slices_[i].until.value_or(Instant{}));
  }

 private:
  struct Slice {
    Instant rewritten{};
    Instant meant_to_ask{};
    std::optional<Instant> until{};
  };
  std::vector<Slice> slices_;
};

// A slice may not be held to its deadline once it has missed its trigger. A new fleet that is dark
// from 0.5 to 0.8 would have half of its work left for 0.2 of an interval.
TEST(Steering, NoTriggerPassesItsDeadlineUnlessItWasSeenToBeMissed) {
  for (std::uint64_t seed = 0; seed < 6000; ++seed) {
    Random random(seed);
    Family family(1 + random.Below(8), {random.Next(), random.Next()});
    // A third keep their interval, and a third only lengthen it.
    const auto change = [&](Duration cut) {
      if (seed % 3 == 0 || cut == 0s) return Duration{};
      if (seed % 3 == 1) cut = -abs(cut) / 10;
      if (seed % 3 == 2) cut = family.interval - N(0.3 + random.Fraction());
      family.interval -= cut;
      return cut;
    };
    Excuses excuses;
    excuses.Note(family);
    for (int step = 0; step < 100; ++step) {
      if (const auto absence = Disturb(family, random, change)) excuses.OnReturn(family, *absence);
      excuses.Note(family);
      for (std::size_t i = 0; i < family.slices.size(); ++i)
        ASSERT_LE(family.Trigger(i), excuses.Latest(i, family.interval)) << "seed " << seed;
    }
  }
}

TEST(Steering, NoTriggerPassesItsDeadlineUnlessItHadPassedOnReturn) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(seed);
    Family family(1 + random.Below(8), {random.Next(), random.Next()});
    for (int step = 0; step < 100; ++step) {
      Disturb(family, random);
      ASSERT_LE(family.stored.catch_ups.size(), 3);
      for (const SliceState& slice : family.slices) {
        const Instant deadline = slice.purged_through + kN;
        Instant latest = deadline;
        for (const CatchUp& catch_up : family.stored.catch_ups) {
          if (family.steering().Steered(slice) > catch_up.returned) continue;
          ASSERT_LE(catch_up.window, N(0.57));
          latest = catch_up.returned + catch_up.window;
        }
        ASSERT_LE(family.steering().Trigger(slice), latest) << "seed " << seed;
        ASSERT_GT(family.steering().Trigger(slice), slice.purged_through) << "seed " << seed;
      }
    }
    EXPECT_EQ(Decode<SliceState>(Bytes(Encode(family.slices[0]))), family.slices[0]);
    EXPECT_EQ(Decode<DatabaseState>(Bytes(Encode(family.stored))), family.stored);
  }
}

}  // namespace
}  // namespace neap::schedule
