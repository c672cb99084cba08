#include <gmock/gmock.h>

#include "io/call.h"
#include "io/crossing.h"
#include "sim/world.h"

namespace neap::sim {
namespace {

using testing::ElementsAre;

struct Listening final : io::Stream::Receiver {
  explicit Listening(std::unique_ptr<io::Stream> opened) : stream(std::move(opened)) {
    stream->Start(*this);
  }
  void OnData(std::string_view bytes) override {
    received += bytes;
    loop = CurrentLoop();
    if (on_data) on_data();
  }
  void OnDrained() override { ++drains; }
  void OnClosed(const Error& /*why*/) override { closed = true; }

  std::unique_ptr<io::Stream> stream;
  std::function<void()> on_data;
  std::string received;
  LoopId loop;
  int drains = 0;
  bool closed = false;
};

struct SimLoops : testing::Test {
  World world;
  Machine& machine = world.AddMachine("host");
  std::unique_ptr<io::Loops> loops = *machine.network().OpenLoops(2);
  io::Loop& main = loops->main();
  io::Loop& one = loops->at(0);
  io::Loop& two = loops->at(1);
};

// Also with every loop on the caller's.
struct AnyLoops : testing::TestWithParam<bool> {
  World world;
  Machine& machine = world.AddMachine("host");
  std::unique_ptr<io::Loops> loops =
      GetParam() ? *machine.network().OpenLoops(1)
                 : io::LoopsOnThisThread(machine.runtime(), machine.network(), 1);
  io::Loop& main = loops->main();
  io::Loop& one = loops->at(0);
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutThreads, AnyLoops, testing::Bool());

TEST_P(AnyLoops, PostsAndCallsKeepTheirOrderBothWays) {
  std::vector<int> there;
  std::vector<int> back;
  const auto call = [&](int number) -> Task<> {
    main.Post(one, [&, number] {
      there.push_back(number);
      one.Post(main, [&, number] { back.push_back(number); });
    });
    back.push_back(
        co_await io::Call(main, one, [&, number] { return there.emplace_back(number + 1); }));
  };
  Scope calls;
  for (int i = 0; i < 2000; i += 2) {
    calls.Spawn(call(i));
    world.RunFor(Duration(world.random().Below(20)));
  }
  ASSERT_TRUE(world.RunUntil([&] { return calls.empty(); }));
  EXPECT_EQ(back.size(), 2000);
  EXPECT_TRUE(std::ranges::is_sorted(there));
  EXPECT_EQ(back, there);
}

TEST_P(AnyLoops, CancellingACallCancelsItsWork) {
  auto held = std::make_shared<bool>();
  Scope scope;
  scope.Spawn(io::Call(main, one, [this, held] { return io::Sleep(one.runtime(), 1h); }));
  world.RunFor(1s);
  EXPECT_EQ(held.use_count(), 2);
  scope.Cancel();
  world.RunFor(1s);
  EXPECT_EQ(held.use_count(), 1);
  EXPECT_TRUE(one.guests().empty());
}

TEST_P(AnyLoops, AfterStopNothingRunsAndGuestsEndBeforeResidents) {
  std::vector<std::string> ended;
  const auto note = [&](std::string name) {
    return std::shared_ptr<void>(nullptr, [&, name](void*) { ended.push_back(name); });
  };
  world.Run(io::Call(main, one, [&] {
    one.House(note("first"));
    one.House(note("second"));
  }));
  Scope scope;
  scope.Spawn(
      io::Call(main, one, [this, held = note("guest")] { return io::Sleep(one.runtime(), 1h); }));
  world.RunFor(1s);
  main.Post(one, [&] { ended.emplace_back("a post"); });
  world.RunFor(GetParam() ? 1us : 0us);
  loops->Stop();
  scope.Cancel();
  world.RunFor(1s);
  EXPECT_THAT(ended, ElementsAre("guest", "second", "first"));
}

TEST_P(AnyLoops, AStreamWithinTheProcessHoldsItsWriterBackAndEndsAfterItsBytes) {
  std::optional<Listening> far;
  Listening near(io::Connect(main, one, [&](auto stream) {
    far.emplace(std::move(stream)).stream->PauseReceiving(true);
  }));
  std::string sent;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    sent += std::string(100 * kKiB, letter);
    near.stream->Write(Bytes(std::string(100 * kKiB, letter)));
  }
  world.RunFor(1s);
  EXPECT_GT(near.stream->unsent_bytes(), 0);
  EXPECT_EQ(far->received, "");

  far->stream->PauseReceiving(false);
  far->stream->Write(Bytes("back"));
  world.RunFor(1s);
  EXPECT_EQ(near.stream->unsent_bytes(), 0);
  EXPECT_EQ(near.drains, 1);
  EXPECT_EQ(near.received, "back");

  near.stream->Write(Bytes("last"));
  near.stream.reset();
  ASSERT_TRUE(world.RunUntil([&] { return far->closed; }));
  EXPECT_TRUE(far->received == sent + "last");
}

TEST_F(SimLoops, OneLoopStallsWhileTheOthersGoOn) {
  machine.runtime().Work(5s, 1);
  const auto number = [] { return CurrentLoop().number; };
  EXPECT_EQ(world.Run(io::Call(main, two, number)), 2);
  EXPECT_LT(world.elapsed(), 1s);
  EXPECT_EQ(world.Run(io::Call(main, one, number)), 1);
  EXPECT_GE(world.elapsed(), 5s);
}

TEST_F(SimLoops, TheDiskAnswersALoopWhileTheMainOneIsStalled) {
  machine.runtime().Work(5s);
  EXPECT_TRUE(world.Run(io::Call(two, one, [&] { return machine.disk().CreateFolder("a"); })));
  EXPECT_LT(world.elapsed(), 1s);
}

TEST_F(SimLoops, APausedMachineRunsNoLoop) {
  bool ran = false;
  one.runtime().Schedule(1s, [&] { ran = true; });
  machine.runtime().Pause();
  world.RunFor(2s);
  EXPECT_FALSE(ran);
  machine.runtime().Resume();
  world.RunFor(1ms);
  EXPECT_TRUE(ran);
}

TEST_F(SimLoops, AStreamMovesWithWhatHasYetToArrive) {
  std::optional<Listening> first;
  std::optional<Listening> moved;
  const auto listener =
      machine.network().Listen("host:1", io::Audience::kTenants, [&](auto stream) {
        first.emplace(std::move(stream)).on_data = [&] {
          io::Move(main, two, std::move(first->stream),
                   [&](auto arrived) { moved.emplace(std::move(arrived)); });
        };
      });
  Listening client(world.AddMachine("client").network().Dial("host:1", io::Audience::kTenants));
  std::string sent;
  for (int i = 0; i < 100; ++i, world.RunFor(20us)) {
    sent += std::to_string(i);
    client.stream->Write(Bytes(std::to_string(i)));
  }
  client.stream.reset();
  ASSERT_TRUE(world.RunUntil([&] { return moved && moved->closed; }));
  EXPECT_EQ(first->received + moved->received, sent);
  EXPECT_EQ(moved->loop, machine.runtime().id(2));
}

TEST_F(SimLoops, TouchingAnotherLoopsStateFailsACheck) {
  Signal signal;
  Scope scope;
  io::Timer timer(one.runtime());
  const auto wait = [&]() -> Task<> { co_await signal.Wait(); };
  world.Run(io::Call(main, one, [&] { scope.Spawn(wait()); }));
  const auto from_two = [&](auto touch) { world.Run(io::Call(main, two, touch)); };
  EXPECT_DEATH(from_two([&] { signal.NotifyAll(); }), "loop_id.h");
  EXPECT_DEATH(from_two(wait), "loop_id.h");
  EXPECT_DEATH(from_two([&] { scope.Spawn(wait()); }), "loop_id.h");
  EXPECT_DEATH(from_two([&] { scope.Cancel(); }), "loop_id.h");
  EXPECT_DEATH(from_two([&] { timer.Set(1s, [] {}); }), "loop_id.h");
}

}  // namespace
}  // namespace neap::sim
