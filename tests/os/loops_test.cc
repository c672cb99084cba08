#include <atomic>
#include <thread>

#include "io/call.h"
#include "io/crossing.h"
#include "os/disk.h"
#include "os/loops.h"
#include "os/network.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

struct LoopsTest : OsTest, testing::WithParamInterface<bool> {
  template <class Work>
  auto On(io::Loop& loop, Work work) {
    return runtime.Run(io::Call(main, loop, std::move(work)));
  }

  Runtime runtime;
  std::unique_ptr<Network> network = Must(Network::Open(
      runtime,
      {.credentials = CredentialsOf("ours"), .tls = GetParam(), .client_tls = GetParam()}));
  std::unique_ptr<io::Loops> loops = Must(network->OpenLoops(3));
  io::Loop& main = loops->main();
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, LoopsTest, testing::Bool());

TEST_P(LoopsTest, EachHasAThreadOnWhichItsResidentsEnd) {
  std::thread::id ended;
  const auto housed = On(loops->at(1), [&] {
    loops->at(1).House(
        std::shared_ptr<void>(nullptr, [&](void*) { ended = std::this_thread::get_id(); }));
    return std::this_thread::get_id();
  });
  EXPECT_NE(housed, std::this_thread::get_id());
  EXPECT_NE(housed, On(loops->at(0), [] { return std::this_thread::get_id(); }));
  loops->Stop();
  EXPECT_EQ(ended, housed);
}

TEST_P(LoopsTest, AllShareADiskAndCallEachOtherUntilTheyAreStopped) {
  const auto disk = Must(OpenDisk(runtime, folder() / "data", {}));
  std::array<std::atomic<int>, 3> rounds{};
  const auto work = [&](std::size_t index) -> Task<> {
    io::Loop& here = loops->at(index);
    const auto thread = std::this_thread::get_id();
    for (const std::string name = std::to_string(index);; ++rounds[index]) {
      const int round = rounds[index];
      const Bytes text(co_await io::Call(here, loops->at((index + 1) % 3),
                                         [round] { return std::to_string(round); }));
      const auto file = Must(co_await disk->Create(name));
      Must(co_await file->Write(0, text, io::Lane::kBulk));
      EXPECT_EQ(Must(co_await file->Read(0, text.size(), io::Lane::kRead)), text);
      EXPECT_EQ(co_await io::Offload(here.runtime(), [round] { return round; }), round);
      EXPECT_EQ(std::this_thread::get_id(), thread);
    }
  };
  for (std::size_t i = 0; i < 3; ++i)
    On(loops->at(i), [&, i] { loops->at(i).guests().Spawn(work(i)); });
  RunUntil(runtime,
           [&] { return std::ranges::all_of(rounds, [](int done) { return done > 50; }); });
  loops->Stop();
}

TEST_P(LoopsTest, AMembersStreamIsDialledOnOneLoopAndMovesToAnother) {
  const Address address = FreeAddress();
  io::Loop& dialler = loops->at(0);
  io::Loop& server = loops->at(1);
  std::optional<End> first;
  const auto echo = [&](std::unique_ptr<io::Stream> stream) {
    const auto end = std::make_shared<End>(std::move(stream));
    end->on_data = [end = end.get()] { end->Write(std::exchange(end->received, "")); };
    server.House(end);
  };
  const auto listener = Must(network->Listen(address, io::Audience::kMembers, [&](auto stream) {
    first.emplace(std::move(stream)).on_data = [&] {
      first->Write(first->received);
      io::Move(main, server, std::move(first->stream), echo);
    };
  }));
  const std::string large(4 * kMiB, 'x');
  const End* const client = On(dialler, [&] {
    const auto end = std::make_shared<End>(dialler.network().Dial(address, io::Audience::kMembers));
    end->Write(large + "end");
    dialler.House(end);
    return end.get();
  });
  RunUntil(runtime, [&] { return On(dialler, [&] { return client->received == large + "end"; }); });
  EXPECT_LT(first->received.size(), large.size());
  loops->Stop();
}

using StuckLoop = OsTest;

TEST_F(StuckLoop, StoppingItEndsTheProcess) {
  const Access access{.credentials = CredentialsOf("ours")};
  const auto stop_a_stuck_loop = [&] {
    Runtime runtime;
    const auto network = Must(Network::Open(runtime, access));
    const auto loops = Must(OpenLoops(runtime, *network, 1, 200ms));
    std::atomic<bool> stuck = false;
    loops->main().Post(loops->at(0), [&] {
      stuck = true;
      std::this_thread::sleep_for(1min);
    });
    RunUntil(runtime, [&] { return stuck.load(); });
    loops->Stop();
  };
  EXPECT_DEATH(stop_a_stuck_loop(), "every shard to end its turn");
}

// Prints the figures of journal/loops.md.
TEST_P(LoopsTest, DISABLED_TheCostOfAHop) {
  const auto measure = [&](const char* kind, io::Loops& set, std::size_t at_once) {
    constexpr std::size_t kCalls = 100'000;
    const auto call = [&](std::size_t) {
      return io::Call(set.main(), set.at(0), [] { return Result<>(); });
    };
    const Uptime began = runtime.Now();
    const std::clock_t used = std::clock();
    Must(runtime.Run(ForEach(kCalls, at_once, call)));
    fmt::print("{}, {} at once: {:.2f} us a call, and {:.2f} us of processor time\n", kind, at_once,
               1e6 * ToSeconds(runtime.Now() - began) / kCalls,
               static_cast<double>(std::clock() - used) / kCalls);
  };
  for (const std::size_t at_once : {1, 100}) {
    measure("one thread", *io::LoopsOnThisThread(runtime, *network, 1), at_once);
    measure("two threads", *loops, at_once);
  }
}

}  // namespace
}  // namespace neap::os
