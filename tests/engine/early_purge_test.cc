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

class EarlyPurge : public testing::TestWithParam<int> {
 protected:
  EarlyPurge() {
    db_.on_edit = [this] { CheckFiles(); };
  }

  static std::string Key(std::uint64_t key) { return fmt::format("key{:05}", key); }

  void Put(std::uint64_t key, std::size_t bytes, std::optional<Duration> life) {
    const std::string value =
        fmt::format("{}{}>{}", kMarker, deaths_.size(), Noise(random_, bytes));
    const Instant now = rig_.world.WallTime();
    std::optional<Expiry> expiry;
    if (life) expiry = std::chrono::floor<Expiry::duration>(now + *life);
    deaths_.push_back(expiry ? Instant(*expiry) : Instant::max());
    Change(key, key + 1, [&](Transaction& writer) { writer.Put(0, Key(key), value, expiry); });
    current_[key] = deaths_.size() - 1;
  }
  void Delete(std::uint64_t key) {
    Change(key, key + 1, [&](Transaction& writer) { writer.Delete(0, Key(key)); });
  }
  void DeleteRange(std::uint64_t first, std::uint64_t end) {
    Change(first, end, [&](Transaction& writer) { writer.DeleteRange(0, {Key(first), Key(end)}); });
  }

  Rig rig_{{.seed = static_cast<std::uint64_t>(GetParam()), .memory = {.flush_bytes = 64 * kKiB}}};
  Stored& db_ = rig_.Create({.interval = kN, .compression = Compression::kNone});
  Random random_{static_cast<std::uint64_t>(GetParam())};

 private:
  void Change(std::uint64_t first, std::uint64_t end,
              const std::function<void(Transaction&)>& write) {
    ASSERT_TRUE(rig_.Write(db_, write));
    const auto from = current_.lower_bound(first);
    const auto until = current_.lower_bound(end);
    for (auto each = from; each != until; ++each)
      deaths_[each->second] = std::min(deaths_[each->second], rig_.world.WallTime());
    current_.erase(from, until);
  }

  void CheckFiles() {
    for (const Slice& slice : db_.manifest.families[0].slices) {
      for (const engine::Run& run : slice.runs) {
        const std::string& bytes = rig_.host().disk().Contents(rig_.PathOf(run.file.id));
        for (std::size_t at = bytes.find(kMarker); at != std::string::npos;
             at = bytes.find(kMarker, at + 1)) {
          std::size_t value = 0;
          std::from_chars(&bytes[at + kMarker.size()], &bytes.back(), value);
          ASSERT_GE(deaths_.at(value), std::max(slice.state.purged_through, run.clean_from));
        }
      }
    }
  }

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
  constexpr std::uint64_t kCap = 20 * kKiB;
  const auto& left_out = RarePaths().at("engine: a rewrite left out a burst");
  const std::uint64_t before = left_out;
  rig_.shared().worker_bytes_per_s = kCap;
  for (const std::size_t worker : {0, 1}) rig_.StartWorker(worker, kCap);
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
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyPurge, testing::Range(1, 6));

}  // namespace
}  // namespace neap::engine
