// A slice's `purged_through` also moves on without a whole rewrite: when its oldest run expires,
// and when a burst is left out. These search its files after every edit, for what it says has gone.
#include <gtest/gtest.h>

#include <charconv>

#include "base/rare.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr Duration kN = 240s;
constexpr std::uint64_t kKeys = 300;
constexpr std::string_view kMarker = "<value ";
constexpr std::string_view kNameMarker = "<name ";

class EarlyPurge : public testing::TestWithParam<int> {
 protected:
  EarlyPurge() {
    db_.on_edit = [this] { CheckFiles(); };
  }

  static std::string Bound(std::uint64_t key) { return fmt::format("key{:05}", key); }
  [[nodiscard]] std::string Key(std::uint64_t key) const {
    return marks_names_ ? fmt::format("{}{}{}>", Bound(key), kNameMarker, key) : Bound(key);
  }

  void Put(std::uint64_t key, std::size_t bytes, std::optional<Duration> life) {
    const std::string value =
        fmt::format("{}{}>{}", kMarker, deaths_.size(), Noise(random_, bytes));
    const Instant now = rig_.world.WallTime();
    std::optional<Expiry> expiry;
    if (life) expiry = std::chrono::floor<Expiry::duration>(now + *life);
    deaths_.push_back(expiry ? Instant(*expiry) : Instant::max());
    name_deaths_[key] = Instant::max();
    Change(key, key + 1, [&](Transaction& writer) { writer.Put(0, Key(key), value, expiry); });
    current_[key] = deaths_.size() - 1;
    name_deaths_[key] = std::max(deaths_.back(), rig_.world.WallTime());
  }
  void Delete(std::uint64_t key) {
    name_deaths_[key] = Instant::max();
    Change(key, key + 1, [&](Transaction& writer) { writer.Delete(0, Key(key)); });
    name_deaths_[key] = rig_.world.WallTime();
  }
  void DeleteRange(std::uint64_t first, std::uint64_t end) {
    Change(first, end,
           [&](Transaction& writer) { writer.DeleteRange(0, {Bound(first), Bound(end)}); });
  }
  void CheckRead(std::uint64_t key) {
    const Instant asked = rig_.world.WallTime();
    const auto read = rig_.Get(db_, Key(key));
    ASSERT_TRUE(read);
    const auto value = current_.find(key);
    if (value == current_.end() || deaths_[value->second] < asked) {
      EXPECT_FALSE(*read) << key;
    } else if (deaths_[value->second] > rig_.world.WallTime()) {
      EXPECT_TRUE(read->value_or("").starts_with(fmt::format("{}{}>", kMarker, value->second)));
    }
  }
  void CapWorkers(std::uint64_t bytes_per_s) {
    rig_.shared().worker_bytes_per_s = bytes_per_s;
    for (const std::size_t worker : {0, 1}) rig_.StartWorker(worker, bytes_per_s);
  }

  Rig rig_{{.seed = static_cast<std::uint64_t>(GetParam()), .memory = {.flush_bytes = 64 * kKiB}}};
  Stored& db_ = rig_.Create({.interval = kN, .compression = Compression::kNone});
  Random random_{static_cast<std::uint64_t>(GetParam())};
  bool marks_names_ = false;  // So that the files are searched for deleted keys' names too.

 private:
  void Change(std::uint64_t first, std::uint64_t end,
              const std::function<void(Transaction&)>& write) {
    ASSERT_TRUE(rig_.Write(db_, write));
    const auto from = current_.lower_bound(first);
    const auto until = current_.lower_bound(end);
    for (auto each = from; each != until; ++each) {
      deaths_[each->second] = std::min(deaths_[each->second], rig_.world.WallTime());
      if (end > first + 1) name_deaths_[each->first] = deaths_[each->second];
    }
    current_.erase(from, until);
  }

  void CheckFiles() {
    for (const Slice& slice : db_.manifest.families[0].slices) {
      for (const engine::Run& run : slice.runs) {
        const std::string& bytes = rig_.host().disk().Contents(rig_.PathOf(run.file.id));
        const Instant claim =
            std::max({slice.state.purged_through, run.clean_from, run.oldest_write});
        for (const std::size_t value : Marked(bytes, kMarker)) ASSERT_GE(deaths_.at(value), claim);
        for (const std::size_t key : Marked(bytes, kNameMarker))
          ASSERT_GE(name_deaths_.at(key), claim) << key;
      }
    }
  }
  static std::vector<std::size_t> Marked(std::string_view bytes, std::string_view marker) {
    std::vector<std::size_t> numbers;
    for (std::size_t at = bytes.find(marker); at != std::string::npos;
         at = bytes.find(marker, at + 1)) {
      std::from_chars(&bytes[at + marker.size()], &bytes.back(), numbers.emplace_back());
    }
    return numbers;
  }

  std::map<std::uint64_t, Instant> name_deaths_;  // When each key was last of any use.
  std::vector<Instant> deaths_;                   // Of each value that was written.
  std::map<std::uint64_t, std::size_t> current_;  // Each key's.
};

TEST_P(EarlyPurge, ByExpiryClaimsNothingThatAFileStillHolds) {
  const auto& purges = RarePaths().at("engine: a slice was purged by its runs expiring");
  const std::uint64_t before = purges;
  const Duration life = Scale(kN, 0.2 + (0.2 * (GetParam() % 5)));
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const std::uint64_t key = random_.Below(kKeys);
    if (random_.Chance(0.002)) {
      DeleteRange(key, key + random_.Below(kKeys / 2) + 1);
    } else if (random_.Chance(0.005)) {
      Delete(key);
    } else {
      // Most are new, so that the slice is not rewritten for its dead space.
      Put(random_.Chance(0.1) ? key : kKeys + step, 1000, life);
    }
    rig_.world.RunFor(random_.Between(0ms, 600ms));
  }
  EXPECT_GT(purges, before);
}

TEST_P(EarlyPurge, NorDoesLeavingOutABurst) {
  const auto& left_out = RarePaths().at("engine: a rewrite left out a burst");
  const std::uint64_t before = left_out;
  CapWorkers(20 * kKiB);
  const auto trickle_until = [&](Instant end) {
    while (rig_.world.WallTime() < end) {
      const std::uint64_t key = random_.Below(kKeys);
      random_.Chance(0.2) ? Delete(key) : Put(key, 100, std::nullopt);
      rig_.world.RunFor(1s);
    }
  };
  trickle_until(rig_.world.WallTime() + (6 * kN));
  const Instant deadline = *PurgedThrough(db_.manifest) + kN;
  trickle_until(deadline - 5s);
  for (std::uint64_t key = 0; key < 10; ++key) Put(random_.Below(kKeys), 80 * kKiB, std::nullopt);
  trickle_until(deadline + schedule::Allowance(kN));
  EXPECT_GT(PurgedThrough(db_.manifest), deadline - (kN / 2));
  trickle_until(deadline + kN);
  EXPECT_GT(left_out, before);
  EXPECT_TRUE(std::ranges::any_of(rig_.rewrites, [&](const schedule::Rewrite& rewrite) {
    return rewrite.purged_through + kN == deadline;
  }));
}

TEST_P(EarlyPurge, EvenIfTheBurstsRangeDeleteDroppedTheRunThatHadOverwrittenAValue) {
  CapWorkers(20 * kKiB);
  for (std::uint64_t key = 0; key < 20; ++key) Put(key, 100, std::nullopt);
  rig_.world.RunFor(6 * kN);
  const Instant deadline = *PurgedThrough(db_.manifest) + (2 * kN);
  rig_.world.RunFor(deadline - (kN * 3 / 4) - rig_.world.WallTime());
  Put(5, 150 * kKiB, std::nullopt);  // Too large to be folded into the run below.
  rig_.world.RunFor(deadline - 5s - rig_.world.WallTime());
  ASSERT_EQ(db_.manifest.families[0].slices[0].runs.size(), 2);
  DeleteRange(5, 7);
  Put(10, 800 * kKiB, std::nullopt);
  rig_.world.RunFor(5s + schedule::Allowance(kN));
  EXPECT_GT(PurgedThrough(db_.manifest), deadline - (kN / 2));
  for (std::uint64_t key = 0; key < 20; ++key) CheckRead(key);
}

// The cap cuts the data into many slices, so flushes also write to the top.
TEST_P(EarlyPurge, NorDoBothAmidSplitsRangeDeletesAndPowerLosses) {
  const std::uint64_t cap = (10 + random_.Below(30)) * kKiB;
  const double lasting = GetParam() % 3 == 0 ? 0.3 : 0.002 * (GetParam() % 2);
  const double deletes = GetParam() % 4 == 0 ? 0.05 : 0.003;
  const Duration longest = Scale(kN, 0.3 + (0.2 * (GetParam() % 5)));
  const auto life = [&]() -> std::optional<Duration> {
    if (random_.Chance(lasting)) return std::nullopt;
    return random_.Chance(0.1) ? random_.Between(1s, longest) : longest;
  };
  constexpr std::uint64_t kMoreKeys = 4 * kKeys;
  marks_names_ = true;
  CapWorkers(cap);
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    const std::uint64_t key = random_.Below(kMoreKeys);
    const Instant deadline = PurgedThrough(db_.manifest).value_or(rig_.world.WallTime()) + kN;
    if (random_.Chance(deadline - rig_.world.WallTime() < 10s ? 0.03 : 0.0005)) {
      for (std::uint64_t next = 0; next < 5; ++next) Put(key + next, 60 * kKiB, life());
    } else if (random_.Chance(0.001)) {
      rig_.StopHost();
      rig_.StartHost();
      rig_.shared().worker_bytes_per_s = cap;
    } else if (random_.Chance(0.001)) {
      DeleteRange(key, key + random_.Below(kKeys) + 2);
    } else if (random_.Chance(deletes)) {
      Delete(key);
    } else {
      Put(key, GetParam() % 2 == 0 ? 1000 : 200, life());
    }
    CheckRead(random_.Below(kMoreKeys));
    rig_.world.RunFor(random_.Between(0ms, 1s));
  }
  for (std::uint64_t key = 0; key < kMoreKeys && !HasFailure(); ++key) CheckRead(key);
}

TEST_P(EarlyPurge, AFamilyThatIsClearedAndFilledFasterThanItIsRewrittenIsOnTime) {
  marks_names_ = true;
  CapWorkers(kKiB);
  for (const Instant end = rig_.world.WallTime() + (2 * kN); rig_.world.WallTime() < end;) {
    DeleteRange(0, kKeys);
    for (int i = 0; i < 3; ++i) Put(random_.Below(kKeys), 10 * kKiB, std::nullopt);
    rig_.Flush(db_);
    rig_.world.RunFor(random_.Between(0s, 4s));
    ASSERT_GT(PurgedThrough(db_.manifest), rig_.world.WallTime() - kN - schedule::Allowance(kN));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyPurge, testing::Range(1, 6));

}  // namespace
}  // namespace neap::engine
