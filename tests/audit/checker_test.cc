#include "audit/checker.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "audit/plan.h"

namespace neap::audit {
namespace {

using Store = std::map<std::string, std::string>;

std::string Execute(const Step& step, Store& store) {
  std::string& value = store[step.key];
  switch (step.verb) {
    case Verb::kGet:
      return value;
    case Verb::kSet:
      value = step.token;
      return "";
    case Verb::kDel:
      return std::exchange(value, "").empty() ? "0" : "1";
    case Verb::kIncr:
      return value = std::to_string(std::stoll("0" + value) + 1);
    case Verb::kAppend:
      return std::to_string((value += step.token).size());
  }
  return "";
}

// The definition, tried in every order.
bool Linearizable(const History& left, const Store& store) {
  const auto ok = [](const Operation& operation) { return operation.outcome == Outcome::kOk; };
  if (std::ranges::none_of(left, ok)) return true;
  for (std::size_t i = 0; i < left.size(); ++i) {
    const Operation& next = left[i];
    const auto earlier = [&](const Operation& o) { return ok(o) && o.returned < next.invoked; };
    if (next.outcome == Outcome::kRefused || std::ranges::any_of(left, earlier)) continue;
    Store after = store;
    const auto fits = [&](const Step& step) {
      return Execute(step, after) == step.result || !ok(next);
    };
    if (!std::ranges::all_of(next.steps, fits)) continue;
    History rest = left;
    rest.erase(rest.begin() + static_cast<std::ptrdiff_t>(i));
    std::erase_if(rest, [&](const Operation& o) {
      return o.outcome == Outcome::kLapsed && o.returned < next.invoked;
    });
    if (Linearizable(rest, after)) return true;
  }
  return false;
}

// Gives each operation its results, as a correct store would that ran it at its moment.
void Serve(History& history, const std::multimap<Duration, std::size_t>& moments) {
  Store store;
  for (const auto& [moment, index] : moments) {
    for (Step& step : history[index].steps) {
      const std::string result = Execute(step, store);
      if (history[index].outcome == Outcome::kOk) step.result = result;
    }
  }
}

// A few operations from a store that now and then runs one at the wrong time, twice or not at all.
History SmallHistory(Random& random, std::size_t outcomes = 3) {
  History history(4 + random.Below(5));
  std::multimap<Duration, std::size_t> moments;
  const bool counters = random.Chance(0.25);
  int tokens = 0;
  for (std::size_t i = 0; i < history.size(); ++i) {
    Operation& operation = history[i];
    operation.connection = i;
    operation.invoked = random.Between(0us, 20us);
    operation.returned = operation.invoked + random.Between(0us, 10us);
    operation.outcome =
        random.Chance(0.75) ? Outcome::kOk : Outcome{std::uint8_t(random.Below(outcomes))};
    do {
      Step step{Verb{std::uint8_t(random.Below(5))}, random.Chance(0.8) ? "a" : "b"};
      if (step.verb == Verb::kIncr) step.verb = Verb::kGet;
      if (step.verb == Verb::kSet || step.verb == Verb::kAppend) {
        step.token = counters ? "" : std::to_string(tokens += 3) + ";";
        if (counters) step.verb = Verb::kIncr;
      }
      operation.steps.push_back(step);
    } while (random.Chance(0.2));
    if (operation.outcome == Outcome::kOk || random.Chance(0.5)) {
      moments.emplace(random.Between(operation.invoked, operation.returned), i);
    }
    if (random.Chance(0.15)) moments.emplace(random.Between(0us, 30us), i);
  }
  Serve(history, moments);
  return history;
}

// The real workload against a correct store, which stalls and leaves outcomes unknown at times.
History LargeHistory(std::size_t operations, std::size_t clients, std::size_t keys) {
  Random random(7);
  Planner planner(keys, 20);
  History history;
  std::multimap<Duration, std::size_t> moments;
  std::vector<Duration> free_at(clients);
  while (history.size() < operations) {
    Duration& now = *std::ranges::min_element(free_at);
    const Duration invoked = now;
    const bool stalled = invoked % 500ms > 498ms;
    now += random.Between(100us, stalled ? 100ms : 2ms);
    for (std::vector<Step>& steps : planner.Draw({"db", "", 3}, random)) {
      const bool unknown = random.Chance(stalled ? 0.5 : 0.002);
      if (!unknown || random.Chance(0.5)) {
        moments.emplace(random.Between(invoked, unknown ? now + 10ms : now), history.size());
      }
      history.push_back(
          {history.size(), invoked, now, unknown ? Outcome::kUnknown : Outcome::kOk, steps});
    }
  }
  Serve(history, moments);
  return history;
}

std::string Verdict(const History& history) {
  const Result<> checked = Check(history);
  return checked ? "ok" : checked.error().message;
}

// A line of cases.txt: "invoked returned connection outcome", and then "VERB key token result" for
// each step, with "-" for nothing.
Operation ParseOperation(const std::string& line) {
  std::istringstream words(line);
  std::string invoked, returned, connection, outcome, steps;  // NOLINT(readability-isolate-*)
  words >> invoked >> returned >> connection >> outcome;
  for (std::string verb, key, token, result; words >> verb >> key >> token >> result;) {
    steps += fmt::format(R"({}["{}","{}","{}","{}"])", steps.empty() ? "" : ",", verb, key,
                         token == "-" ? "" : token, result == "-" ? "" : result);
  }
  std::stringstream file;
  WriteHistory({}, file);
  file << fmt::format(
      R"({{"connection":{},"invoked_us":{},"returned_us":{},"outcome":"{}","steps":[{}]}})",
      connection, invoked, returned, outcome, steps);
  return ReadHistory(file).value().at(0);
}

TEST(Checker, JudgesTheWrittenCases) {
  std::ifstream cases("tests/audit/cases.txt");
  ASSERT_TRUE(cases);
  History history;
  std::string title;
  for (std::string line; std::getline(cases, line);) {
    if (line.starts_with("# ")) {
      title = line;
    } else if (line.starts_with("=> ")) {
      EXPECT_THAT(Verdict(std::exchange(history, {})), testing::StartsWith(line.substr(3)))
          << title;
    } else if (!line.empty()) {
      history.push_back(ParseOperation(line));
    }
  }
}

TEST(Checker, AgreesWithTryingEveryOrder) {
  Random random(1);
  std::map<bool, int> verdicts;
  for (int i = 0; i < 100'000; ++i) {
    const History history = SmallHistory(random);
    const bool expected = Linearizable(history, {});
    ++verdicts[expected];
    if (Check(history).has_value() == expected) continue;
    WriteHistory(history, std::cerr);
    FAIL() << Verdict(history);
  }
  EXPECT_GT(verdicts[true], 10'000);
  EXPECT_GT(verdicts[false], 10'000);
}

// It orders a lapsed write only against others on its keys, so it may accept a little more.
TEST(Checker, BlamesNoSoundHistoryWithLapsedWrites) {
  Random random(2);
  int wrong = 0;
  int missed = 0;
  for (int i = 0; i < 100'000; ++i) {
    const History history = SmallHistory(random, 4);
    if (Linearizable(history, {})) {
      ASSERT_EQ(Verdict(history), "ok");
    } else {
      ++wrong;
      if (Check(history)) ++missed;
    }
  }
  EXPECT_LT(missed, wrong / 100);
}

TEST(Checker, AcceptsLongHistoriesOfHotKeys) {
  EXPECT_EQ(Verdict(LargeHistory(300'000, 64, 1000)), "ok");
  EXPECT_EQ(Verdict(LargeHistory(100'000, 64, 4)), "ok");
}

TEST(Checker, FindsOneStaleReadInALongHistory) {
  const History sound = LargeHistory(50'000, 32, 100);
  for (const std::string key : {"db/0/k0", "db/0/k1", "db/0/k2", "db/0/a3"}) {
    History history = sound;
    std::vector<Step*> reads;
    for (Operation& operation : history) {
      Step& step = operation.steps[0];
      if (step.key == key && step.verb == Verb::kGet && !step.result.empty())
        reads.push_back(&step);
    }
    reads.back()->result = reads.at(reads.size() - 50)->result;
    EXPECT_THAT(Verdict(history), testing::StartsWith("no order explains")) << key;
  }
}

TEST(History, SurvivesItsFileFormat) {
  const History history = LargeHistory(500, 4, 8);
  std::stringstream file;
  WriteHistory(history, file);
  EXPECT_EQ(ReadHistory(file).value(), history);
}

TEST(History, NamesAMalformedLine) {
  std::stringstream file;
  WriteHistory({}, file);
  file << R"({"connection":1})";
  EXPECT_THAT(ReadHistory(file).error().message, testing::StartsWith("line 2:"));
}

}  // namespace
}  // namespace neap::audit
