#include <atomic>
#include <thread>

#include "os/network.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

struct AnnexTest : OsTest, testing::WithParamInterface<bool> {
  Runtime runtime;
  std::unique_ptr<Network> network = Must(
      Network::Open(runtime, {.credentials = CredentialsOf("ours"), .client_tls = GetParam()}));
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, AnnexTest, testing::Bool());

TEST_P(AnnexTest, VisitsFallBetweenTurnsAndNeitherSideStarves) {
  constexpr int kEnough = 300;
  std::array<std::uint64_t, 64> counts{};  // The same, except during a turn.
  std::array<std::atomic<int>, 3> visits{};
  std::atomic<bool> torn = false;
  std::function<void(io::Annex&, std::atomic<int>&)> visit = [&](io::Annex& annex, auto& count) {
    annex.Visit([&] {
      if (counts.front() != counts.back()) torn = true;
      ++count;
    });
    annex.Post([&] { visit(annex, count); });
  };
  std::vector<std::unique_ptr<io::Annex>> annexes;
  for (std::atomic<int>& count : visits) {
    io::Annex& annex = *annexes.emplace_back(Must(network->OpenAnnex()));
    annex.Post([&] { visit(annex, count); });
  }

  const auto enough = [](const std::atomic<int>& count) { return count >= kEnough; };
  while (counts.front() < kEnough || !std::ranges::all_of(visits, enough)) {
    ++counts.front();
    std::this_thread::yield();
    std::ranges::fill(counts, counts.front());
    runtime.Run(io::Yield(runtime));
  }
  annexes.clear();  // Each is waiting to visit.
  EXPECT_FALSE(torn);
}

TEST_P(AnnexTest, AStreamMovesThereAndBackWithWhatItHasYetToSend) {
  const Address address = FreeAddress();
  std::optional<End> server;
  const auto listener = Must(network->Listen(
      address, io::Audience::kTenants, [&](auto stream) { server.emplace(std::move(stream)); }));
  End client(network->Dial(address, io::Audience::kTenants));
  client.Write("one");
  RunUntil(runtime, [&] { return server && server->received == "one"; });

  const std::string large(8 * kMiB, 'x');
  client.stream->PauseReceiving(true);
  std::optional<End> there;
  std::optional<End> back;
  const std::unique_ptr<io::Annex> annex = Must(network->OpenAnnex());
  const auto leave = [&] {
    there->stream->Detach();
    annex->PostBack([&] {
      there->stream->Attach(nullptr);
      back.emplace(std::move(there->stream));
    });
  };
  server->stream->Detach();
  annex->Post([&] {
    server->stream->Attach(annex.get());
    there.emplace(std::move(server->stream)).on_data = [&] {
      there->Write(there->received + large);
      annex->Post(leave);
    };
  });
  client.Write("2");
  RunUntil(runtime, [&] { return back.has_value(); });
  EXPECT_GT(back->stream->unsent_bytes(), 0);

  back->Write("end");
  client.Write("three");
  client.stream->PauseReceiving(false);
  RunUntil(runtime, [&] { return client.received.ends_with("end") && back->received == "three"; });
  EXPECT_TRUE(client.received == "2" + large + "end");
}

}  // namespace
}  // namespace neap::os
