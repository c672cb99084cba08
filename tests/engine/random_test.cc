// Concurrent random transactions against a model, while the engine flushes, merges, splits, joins
// and restarts, and workers, disks and commits fail. After every edit it also reads every byte of
// every run, for anything deleted before its slice's `purged_through`.
//
// NEAP_SEEDS=1000 runs more seeds, and NEAP_FIRST_SEED starts elsewhere.
#include <gtest/gtest.h>

#include <charconv>
#include <cstdlib>
#include <functional>
#include <map>
#include <set>

#include "base/rare.h"
#include "tests/engine/model.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr Duration kInterval = 2s;
constexpr FamilyIndex kFamilies = 2;
constexpr std::size_t kClients = 4;

struct Step {
  enum Kind : std::uint8_t { kGet, kScan, kCount, kPut, kDelete, kDeleteRange };

  Kind kind = kGet;
  FamilyIndex family = 0;
  KeyRange range;  // A key is its start.
  std::size_t limit = 0;
  Cell cell;

  // What came back. A page speaks for the keys before `next`.
  std::map<std::string, Cell> found;
  std::uint64_t count = 0;
  std::optional<std::string> next;
};

Task<Result<>> Perform(Step& step, Transaction& transaction) {
  const std::string& key = step.range.start;
  step.found.clear();
  if (step.kind == Step::kGet) {
    NEAP_CO_LET(const auto value, co_await transaction.Get(step.family, key));
    if (value) step.found[key] = {std::string(value->bytes.view()), value->expiry};
  } else if (step.kind == Step::kScan) {
    NEAP_CO_LET(const Page page, co_await transaction.Scan(step.family, step.range, step.limit,
                                                           Contents::kKeysAndValues));
    for (const Page::Item& item : page.items) {
      EXPECT_TRUE(step.found.empty() || step.found.rbegin()->first < item.key.view());
      step.found[std::string(item.key.view())] = {std::string(item.value.view())};
    }
    EXPECT_LE(page.items.size(), step.limit);
    step.next = page.next;
  } else if (step.kind == Step::kCount) {
    NEAP_CO_LET(const Tally tally, co_await transaction.Count(step.family, key));
    step.count = tally.keys;
    step.next = tally.next;
  } else if (step.kind == Step::kPut) {
    transaction.Put(step.family, key, step.cell.value, step.cell.expiry);
  } else if (step.kind == Step::kDelete) {
    transaction.Delete(step.family, key);
  } else {
    transaction.DeleteRange(step.family, step.range);
  }
  if (step.next) EXPECT_GT(*step.next, key);
  co_return {};
}

// The numbers in each marker such as <k12> or <v12 345>, with the whole marker.
void ForEachMarker(std::string_view bytes, char letter,
                   const std::function<void(std::uint64_t, std::string_view)>& visit) {
  const std::string opening{'<', letter};
  for (std::size_t at = 0; (at = bytes.find(opening, at)) != std::string_view::npos; ++at) {
    const std::size_t end = bytes.find_first_not_of("0123456789 ", at + 2);
    if (end == std::string_view::npos || end == at + 2 || bytes[end] != '>') continue;
    std::uint64_t key = 0;
    std::from_chars(&bytes[at + 2], &bytes[end], key);
    visit(key, bytes.substr(at, end + 1 - at));
  }
}

class Trial {
 public:
  explicit Trial(std::uint64_t seed)
      : random_(seed),
        rig_({.seed = seed,
              .memory = {.flush_bytes = Pick<std::size_t>({4 * kKiB, 32 * kKiB, kMiB})},
              .cache_bytes = Pick<std::size_t>({16 * kKiB, kMiB}),
              .worker_limits = {Pick<std::size_t>({2, 8}), 2}}),
        db_(rig_.Create({.families = {"a", "b"},
                         .interval = kInterval,
                         .slice_bytes = Pick<std::uint64_t>({2 * kKiB, 8 * kKiB, 64 * kKiB}),
                         .compression = Compression::kNone})) {
    db_.on_edit = [this] { CheckFiles(); };
  }

  void Run() {
    StartClients();
    for (int phase = 0; phase < 16 && !testing::Test::HasFailure(); ++phase) {
      pause_ = Pick<Duration>({2ms, 20ms, 300ms});
      deletes_ = Pick({0.1, 0.1, 0.9});
      expiring_ = Pick({0.2, 0.2, 0.2, 1.0});
      range_deletes_ = Pick({0.0, 0.003, 0.05});
      rig_.world.RunFor(random_.Between(0s, kInterval / 2));
      Disturb();
    }
    Finish();
  }

  // Three short phases, each of which leads to a path that those of Run can miss.
  void SeekRarePaths() {
    const auto rewrite = [this](std::uint64_t worker_rate, std::uint64_t slice_bytes) {
      for (const std::size_t worker : {0, 1}) rig_.StartWorker(worker).SetRate(worker_rate);
      db_.settings.slice_bytes = slice_bytes;
      db_.settings.purge_before = rig_.world.WallTime();
      rig_.engine(db_).OnSettings();
      rig_.world.RunFor(kInterval / 2);
    };
    StartClients();
    // Whole runs expire before the pool gets to them.
    pause_ = 300ms;
    expiring_ = 1;
    rig_.StopPool();
    rig_.world.RunFor(2 * kInterval);
    // Writes go on while a large slice is slowly split.
    pause_ = 20ms;
    expiring_ = 0;
    rewrite(0, 64 * kKiB);
    rewrite(20 * kKiB, 2 * kKiB);
    // Ranges are deleted under slow jobs.
    range_deletes_ = 0.05;
    rewrite(kKiB, 2 * kKiB);
    Finish();
  }

 private:
  void Finish() {
    stopped_ = true;
    Heal();
    rig_.StartPool();
    Restart();
    CheckAtRest();
  }

  template <class T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[random_.Below(choices.size())];
  }

  void Disturb() {
    Heal();
    switch (random_.Below(10)) {
      case 0:
      case 1:
        return Restart();
      case 2:
        return rig_.StopPool();
      case 3:
      case 4:
        rig_.StartWorker(0).SetRate(Pick<std::uint64_t>({0, 20 * kKiB, 200 * kKiB}));
        return rig_.StartWorker(1).SetRate(Pick<std::uint64_t>({0, 50 * kKiB}));
      case 5:
        rig_.copy(db_).commit_failure_chance = 0.3;
        rig_.host().disk().conditions().write_error_chance = 0.02;
        return;
      case 6:
        db_.settings.purge_before = rig_.world.WallTime();
        return rig_.engine(db_).OnSettings();
      case 7:
        db_.settings.slice_bytes = Pick<std::uint64_t>({2 * kKiB, 8 * kKiB, 64 * kKiB});
        return rig_.engine(db_).OnSettings();
      default:
        return rig_.StartPool();
    }
  }

  void Heal() {
    rig_.copy(db_).commit_failure_chance = 0;
    rig_.host().disk().conditions() = {};
  }

  void Restart() {
    rig_.StopHost();
    model_.ForgetAfter(db_.last.index);
    rig_.StartHost();
    StartClients();
  }

  void StartClients() {
    for (std::size_t i = 0; i < kClients; ++i) rig_.host().Spawn(Client());
  }

  Task<> Client() {
    while (!stopped_ && !testing::Test::HasFailure()) {
      std::vector<Step> steps(Pick<std::size_t>({1, 1, 2, 8}));
      const bool writes = random_.Chance(0.7);
      for (Step& step : steps) step = writes && random_.Chance(0.7) ? NewWrite() : NewRead();
      co_await Transact(std::move(steps), writes);
      co_await io::Sleep(rig_.host().runtime(), random_.Between(0s, pause_));
    }
  }

  std::uint64_t NewKey() { return random_.Below(random_.Chance(0.2) ? 8 : keys_); }

  Step NewStep(Step::Kind kind, std::uint64_t key) {
    Step step{kind, static_cast<FamilyIndex>(random_.Chance(0.2) ? 1 : 0), {KeyName(key)}};
    if (kind != Step::kScan && kind != Step::kDeleteRange) return step;
    if (random_.Chance(0.9)) step.range.end = KeyName(key + random_.Below(Pick({4, 40, 200})));
    if (random_.Chance(0.1)) step.range.start.clear();
    step.limit = Pick<std::size_t>({1, 10, 1000});
    return step;
  }

  Step NewRead() {
    Step step = NewStep(Pick({Step::kGet, Step::kGet, Step::kScan, Step::kCount}), NewKey());
    if (step.kind == Step::kCount && random_.Chance(0.5)) step.range.start.clear();
    return step;
  }

  Step NewWrite() {
    const std::uint64_t key = NewKey();
    if (random_.Chance(range_deletes_)) return NewStep(Step::kDeleteRange, key);
    if (random_.Chance(deletes_)) return NewStep(Step::kDelete, key);
    Step step = NewStep(Step::kPut, key);
    step.cell.value = fmt::format("<v{} {}>", key, ++values_) +
                      std::string(random_.Below(random_.Chance(0.005) ? 10000 : 100), '.');
    if (random_.Chance(expiring_)) {
      step.cell.expiry = std::chrono::floor<std::chrono::milliseconds>(
          rig_.world.WallTime() + random_.Between(-1ms, Pick<Duration>({10ms, kInterval})));
    }
    return step;
  }

  Task<> Transact(std::vector<Step> steps, bool writes) {
    Instant now;
    const auto body = [&](Transaction& transaction) -> Task<Result<>> {
      now = transaction.now();
      for (Step& step : steps) NEAP_CO_TRY(co_await Perform(step, transaction));
      co_return {};
    };
    const LogIndex first = db_.last.index;
    const Result<LogIndex> awaited = co_await rig_.engine(db_).Transact({writes, writes}, body);
    if (!awaited) {
      EXPECT_TRUE(awaited.error().message.starts_with("writes are held back"))
          << awaited.error().message;
      co_return;
    }
    const bool wrote = std::any_of(steps.begin(), steps.end(), [](const Step& step) {
      return step.kind >= Step::kPut && !step.range.empty();
    });
    if (wrote) {
      EXPECT_EQ(*awaited, db_.last.index);
      EXPECT_TRUE(Explains(steps, *awaited - 1, now)) << "entry " << *awaited;
      Record(steps, *awaited);
    } else {
      // It must fit some moment during the call, and need no entry that it does not wait for.
      bool explained = false;
      for (LogIndex index = first; index <= db_.last.index && !explained; ++index) {
        const LogIndex safe = std::min(index, std::max(*awaited, db_.committed));
        explained = Explains(steps, index, now) && Explains(steps, safe, now);
      }
      EXPECT_TRUE(explained) << "a read at entry " << first;
    }
    co_await rig_.copy(db_).Committed(*awaited);
  }

  // Files may have been expired by a time that was logged while the transaction ran.
  [[nodiscard]] bool Explains(const std::vector<Step>& steps, LogIndex index, Instant now) const {
    if (ExplainsAt(steps, index, now)) return true;
    return std::any_of(db_.entries.begin(), db_.entries.end(), [&](const Stored::Entry& entry) {
      return entry.time > now && ExplainsAt(steps, index, entry.time);
    });
  }

  [[nodiscard]] bool ExplainsAt(const std::vector<Step>& steps, LogIndex index, Instant now) const {
    for (auto step = steps.begin(); step != steps.end(); ++step) {
      if (step->kind >= Step::kPut) continue;
      KeyRange range = step->range;
      if (step->kind == Step::kGet) range.end = range.start + '\0';
      if (step->next) range.end = step->next;
      std::map<std::string, Cell> cells = model_.Range(step->family, range, index);
      for (const Step& own : std::span(steps.begin(), step)) {
        if (own.family == step->family) Overlay(own, range, cells);
      }
      std::erase_if(cells, [&](const auto& each) {
        return each.second.expiry && *each.second.expiry <= now;
      });
      if (step->kind == Step::kScan) {
        for (auto& [key, cell] : cells) cell.expiry.reset();
      }
      if (step->kind == Step::kCount ? cells.size() != step->count : cells != step->found) {
        return false;
      }
    }
    return true;
  }

  static void Overlay(const Step& own, const KeyRange& range, std::map<std::string, Cell>& cells) {
    if (own.kind == Step::kPut && range.Contains(own.range.start))
      cells[own.range.start] = own.cell;
    if (own.kind == Step::kDelete) cells.erase(own.range.start);
    if (own.kind == Step::kDeleteRange) {
      std::erase_if(cells, [&](const auto& each) { return own.range.Contains(each.first); });
    }
  }

  void Record(const std::vector<Step>& steps, LogIndex index) {
    for (const Step& step : steps) {
      if (step.kind < Step::kPut) continue;
      const Model::Key key{step.family, step.range.start};
      model_.Mention(key, db_.time);
      if (step.kind == Step::kDeleteRange) {
        model_.Mention({step.family, step.range.end.value_or("")}, db_.time);
        model_.DeleteRange(step.family, step.range, index, db_.time);
      } else {
        model_.Set(key, {index, db_.time,
                         step.kind == Step::kPut ? std::optional(step.cell) : std::nullopt});
      }
    }
  }

  void CheckFiles() {
    for (FamilyIndex family = 0; family < db_.manifest.families.size(); ++family) {
      std::set<std::uint32_t> numbers;
      for (const Slice& slice : db_.manifest.families[family].slices) {
        EXPECT_TRUE(numbers.insert(slice.state.number).second);
        for (const engine::Run& run : slice.runs) {
          if (!checked_.emplace(run.file.id, slice.state.purged_through).second) continue;
          CheckPurged(family, run.file.id, slice.state.purged_through);
        }
      }
      for (const TopRun& top : db_.manifest.families[family].top) {
        if (checked_.emplace(top.run.file.id, top.floor).second)
          CheckPurged(family, top.run.file.id, top.floor);
      }
    }
  }

  void CheckPurged(FamilyIndex family, FileId file, Instant through) {
    const std::string& bytes = rig_.host().disk().Contents(rig_.PathOf(file));
    ForEachMarker(bytes, 'k', [&](std::uint64_t key, std::string_view marker) {
      EXPECT_GE(model_.NeededUntil({family, KeyName(key)}, ""), through) << marker;
    });
    ForEachMarker(bytes, 'v', [&](std::uint64_t key, std::string_view marker) {
      EXPECT_GE(model_.NeededUntil({family, KeyName(key)}, marker), through) << marker;
    });
  }

  // Left alone, it catches up, keeps its deadlines, holds every value and leaves no file behind.
  void CheckAtRest() {
    const Instant stopped = rig_.world.WallTime();
    rig_.world.RunFor(kInterval * 5 / 2);
    EXPECT_GE(PurgedThrough(db_.manifest).value_or(Instant::max()), stopped + kInterval * 14 / 10);
    EXPECT_EQ(rig_.engine(db_).memory_bytes(), 0);
    std::vector<Step> steps;
    for (FamilyIndex family = 0; family < kFamilies; ++family) {
      for (std::uint64_t key = 0; key < keys_; ++key) {
        steps.push_back({Step::kGet, family, {KeyName(key)}});
      }
    }
    rig_.world.Run(Transact(std::move(steps), false));
    EXPECT_TRUE(rig_.world.RunUntil(
        [&] { return rig_.host().disk().Paths().size() == Files(db_.manifest).size(); },
        kInterval));
  }

  Random random_;
  Model model_;
  std::set<std::pair<FileId, Instant>> checked_;
  Rig rig_;
  Stored& db_;
  std::uint64_t keys_ = Pick<std::uint64_t>({30, 600});
  std::uint64_t values_ = 0;
  Duration pause_ = 2ms;
  double deletes_ = 0;
  double expiring_ = 0;
  double range_deletes_ = 0;
  bool stopped_ = false;
};

std::uint64_t FromEnvironment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): one thread
  return text == nullptr ? otherwise : std::stoull(text);
}

// Runs `trial` with each seed, and expects thirty of them to meet every one of the paths.
void RunSeeds(void (Trial::*trial)(), std::initializer_list<std::string_view> paths) {
  const std::uint64_t first = FromEnvironment("NEAP_FIRST_SEED", 1);
  const std::uint64_t seeds = FromEnvironment("NEAP_SEEDS", 30);
  std::map<std::string_view, std::uint64_t> before;
  for (const std::string_view path : paths) before[path] = RarePaths().at(path);
  for (std::uint64_t seed = first; seed < first + seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::invoke(trial, Trial(seed));
  }
  if (seeds < 30 || testing::Test::HasFailure()) return;
  for (const auto& [path, count] : before) EXPECT_GT(RarePaths().at(path), count) << path;
}

TEST(RandomTest, MatchesTheModelAndPurgesWhatItClaims) {
  RunSeeds(&Trial::Run,
           {"engine: transaction run again", "engine: flush failed",
            "engine: cut runs again after a rewrite", "engine: a flush wrote to the top",
            "engine: a slice took in the top for its neighbour", "engine: a slice is mostly dead",
            "engine: job failed", "engine: slices joined", "engine: a scan stepped over dead keys",
            "engine: idle tombstones were left out"});
}

TEST(RandomTest, DoesSoOnTheRarestPathsToo) {
  RunSeeds(&Trial::SeekRarePaths, {"engine: job given up", "engine: expired runs were dropped",
                                   "engine: cut runs ahead of a rewrite's edit"});
}

}  // namespace
}  // namespace neap::engine
