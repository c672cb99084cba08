#include "model/parse.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace neap::model {
namespace {

using testing::HasSubstr;

// A good scenario, with a JSON merge patch applied.
Result<Scenario> ParseWith(std::string_view patch) {
  auto json = nlohmann::json::parse(R"({
    "interval_s": 60, "intervals": 4, "pool": {"workers": 2, "headroom": 2},
    "families": [{"db": "a", "cf": "x", "bytes": 10, "age": 0}]})");
  json.merge_patch(nlohmann::json::parse(patch));
  return ParseScenario(json.dump(), 1);
}

TEST(Parse, AMistakeIsNamed) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {R"({"intervals": null})", "intervals is missing"},
      {R"({"intervals": 2.5})", "intervals must be a whole number, not 2.5"},
      {R"({"interval_s": "7d"})", R"(interval_s must be a number, not "7d")"},
      {R"({"slice_bytes": "1GB!"})", "slice_bytes is wrong"},
      {R"({"pool": {"workers": 0}})", "pool.workers must be from 1 to"},
      {R"({"pool": {"headroom": null, "head_room": 2}})", "pool.head_room is not one of"},
      {R"({"families": []})", "families must list some"},
      {R"({"families": [7]})", "families[0] must be an object"},
      {R"({"families": [{"db": "a", "cf": "x", "bytes": 0, "age": 0}]})", "hold no bytes"},
      {R"({"families": [{"db": "a", "cf": "x", "bytes": -1, "age": 0}]})", "families[0].bytes"},
      {R"({"families": [{"db": "a", "cf": "x", "bytes": 1e18, "age": 0}]})", "slice_bytes gives"},
      {R"({"families": [{"db": "a", "cf": "x", "bytes": 1, "age": 0},
                        {"db": "a", "cf": "x", "bytes": 1, "age": 0}]})",
       "listed twice"},
      {R"({"families": [{"db": "a", "cf": "x", "bytes": 1, "age": 0, "clone_of": "b"}]})",
       "clone_of names 'b'"},
      {R"({"families": [{"db": "a", "cf": "x", "bytes": 1, "age": 0, "clone_of": "a"}]})",
       "circle"},
      {R"({"events": [{"at": 1, "kind": "flood"}]})", "events[0].kind must be power_loss"},
      {R"({"events": [{"at": 1, "kind": "power_loss"}]})", "events[0].down is missing"},
      {R"({"events": [{"at": 1, "kind": "migrate", "db": "b"}]})", "events[0].db names 'b'"},
      {R"({"events": [{"at": 1, "kind": "burst", "db": "a", "cf": "y", "share": 1}]})",
       "events[0].cf names 'y'"},
      {R"({"events": [{"at": 1, "kind": "scattered_bursts", "every": 0, "share": 1}]})",
       "events[0].every"},
      {R"({"events": [{"at": 1, "kind": "set_interval", "factor": 0.01},
                      {"at": 2, "kind": "set_interval", "factor": 0.5}]})",
       "multiply to 0.005"},
      {R"({"fleet": {"databases": 2, "bytes": "1TB", "clones": 2}})", "fleet.clones"},
  };
  for (const auto& [patch, message] : cases) {
    const Result<Scenario> scenario = ParseWith(patch);
    ASSERT_FALSE(scenario) << patch;
    EXPECT_THAT(scenario.error().message, HasSubstr(message));
  }
  EXPECT_THAT(ParseScenario("{\n\"a\": }", 1).error().message, HasSubstr("line 2"));
  EXPECT_THAT(ParseScenario("[]", 1).error().message, HasSubstr("must be an object"));
}

TEST(Parse, ReadsAFileSavedOnWindows) {
  EXPECT_TRUE(
      ParseScenario("\xEF\xBB\xBF{\"interval_s\": 60, \"intervals\": 4,\r\n"
                    "\"pool\": {\"workers\": 2, \"headroom\": 2},\r\n"
                    "\"fleet\": {\"databases\": 1, \"bytes\": 1}}\r\n",
                    1));
}

TEST(Parse, ACloneOfACloneHasTheFirstSourcesPhases) {
  const Scenario scenario = ParseWith(R"({"families": [
      {"db": "c", "cf": "x", "bytes": 1, "age": 0, "clone_of": "b"},
      {"db": "b", "cf": "x", "bytes": 1, "age": 0, "clone_of": "a"},
      {"db": "a", "cf": "x", "bytes": 1, "age": 0}]})")
                                .value();
  EXPECT_EQ(scenario.databases[0].identity.phase_seed, scenario.databases[2].identity.phase_seed);
  EXPECT_EQ(scenario.databases[0].identity.copy_seed, scenario.databases[2].identity.copy_seed);
}

TEST(Parse, TheShortFormMakesTheFleetThatItDescribes) {
  const Scenario scenario = ParseWith(R"({
      "families": null, "fleet": {"databases": 1000, "families": 3, "bytes": "2TB", "sigma": 2},
      "events": [{"at": 1, "kind": "scattered_bursts", "every": 1.5, "share": 1}]})")
                                .value();
  EXPECT_EQ(scenario.families.size(), 3000);
  EXPECT_NEAR(scenario.FleetBytes(), 2e12, 3000);
  EXPECT_NEAR(scenario.events.size(), 6000, 300);
}

TEST(Parse, TakesARealFamilysSlices) {
  const auto parse = [](std::string_view slices) {
    return ParseScenario(fmt::format(R"({{"interval_s": 60, "intervals": 1, "start_s": 1800000000,
        "pool": {{"workers": 1, "headroom": 2}},
        "families": [{{"db": "a", "cf": "b", "seeds": [5, 6], "slices": {}}}]}})",
                                     slices),
                         1);
  };
  const Scenario scenario = parse("[[0, 10, 0.5], [7, 20, 0.25, 2, 0.03]]").value();
  EXPECT_EQ(scenario.FleetBytes(), 30);
  EXPECT_EQ(scenario.families[0].slices[1].pace, GivenSlice::Pace::kDrifting);
  EXPECT_EQ(scenario.databases[0].identity.copy_seed, 6);
  EXPECT_EQ(scenario.start, Instant(1'800'000'000s));
  for (const char* bad : {"[1]", "[[0, 10]]", "[[0, -1, 0]]", "[[0, 1, 0, 3, 0]]", "[[0, 1, {}]]"})
    EXPECT_THAT(parse(bad).error().message, testing::HasSubstr("families[0].slices")) << bad;
}

}  // namespace
}  // namespace neap::model
