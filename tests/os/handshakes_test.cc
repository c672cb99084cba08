// The order in which a crowd's handshakes are worked on.
#include "os/handshakes.h"

#include <latch>
#include <map>

#include "tests/os/fixture.h"

namespace neap::os {
namespace {

using testing::ElementsAre;

// Echoes what it is given, once the gate is open.
struct GatedGuard final : Guard {
  Result<std::string_view> Unwrap(std::string_view wire, std::span<char> /*scratch*/,
                                  std::string& reply) override {
    gate.wait();
    if (wire != "filler") seen.emplace_back(wire);
    reply = wire;
    return wire;
  }
  [[nodiscard]] bool established() const override { return false; }
  Result<Bytes> Wrap(Bytes bytes) override { return bytes; }
  Bytes Farewell() override { return {}; }

  std::latch gate{1};
  std::vector<std::string> seen;
};

struct HandshakesTest : testing::Test {
  // The one thread is kept busy, so that what is added next must wait.
  HandshakesTest() {
    for (int i = 0; i < 20; ++i) Add("filler", false);
    runtime.Run(io::Sleep(runtime, 1ms));
  }

  void Add(const std::string& name, bool first) {
    const auto done = [this, name](const Handshakes::Outcome& outcome) {
      EXPECT_EQ(outcome.reply, name);
      EXPECT_EQ(outcome.plain, name);
      steps.erase(steps.find(name));
    };
    const auto step =
        std::make_shared<Handshakes::Step>(Handshakes::Step{guard, name, first, done});
    steps.emplace(name, step);
    handshakes.Add(step);
  }

  std::vector<std::string> Finish() {
    guard->gate.count_down();
    RunUntil(runtime, [this] { return steps.empty(); });
    return guard->seen;
  }

  Runtime runtime;
  Handshakes handshakes{runtime, 1};
  std::shared_ptr<GatedGuard> guard = std::make_shared<GatedGuard>();
  std::multimap<std::string, std::shared_ptr<Handshakes::Step>> steps;
};

TEST_F(HandshakesTest, OneThatHasBegunGoesFirstAndOneThatHasGoneIsSkipped) {
  Add("gone", true);
  Add("fresh", true);
  Add("begun", false);
  steps.erase("gone");
  EXPECT_THAT(Finish(), ElementsAre("begun", "fresh"));
}

TEST_F(HandshakesTest, InACrowdTheNewestGoesFirst) {
  Add("oldest", true);
  runtime.Run(io::Sleep(runtime, 300ms));
  Add("newer", true);
  Add("newest", true);
  EXPECT_THAT(Finish(), ElementsAre("newest", "newer", "oldest"));
}

}  // namespace
}  // namespace neap::os
