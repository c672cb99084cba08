#include "os/network.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <thread>

#include "io/dated.h"
#include "os/http_client.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

using io::Audience;
using testing::HasSubstr;
using testing::Optional;

std::string Noise(std::size_t size) {
  Random random(size);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.Next());
  return bytes;
}

struct NetworkTest : OsTest {
  Network& Join(const std::string& cluster, bool tls) {
    return *networks.emplace_back(Must(Network::Open(
        runtime, {.credentials = CredentialsOf(cluster), .tls = tls, .client_tls = tls})));
  }
  void Listen(Network& network, Audience audience) {
    listener = Must(network.Listen(address, audience, [this](std::unique_ptr<io::Stream> stream) {
      accepted.emplace_back(std::move(stream)).Write("hello");
    }));
  }
  void Until(const std::function<bool()>& done) { RunUntil(runtime, done); }

  Runtime runtime;
  std::list<std::unique_ptr<Network>> networks;
  Address address = FreeAddress();
  std::unique_ptr<io::Listener> listener;
  std::list<End> accepted;
};

struct StreamTest : NetworkTest, testing::WithParamInterface<std::tuple<Audience, bool>> {
  void SetUp() override {
    const auto [audience, tls] = GetParam();
    Listen(network, audience);
    client.emplace(network.Dial(address, audience));
  }
  End& Server() {
    Until([&] { return !accepted.empty(); });
    return accepted.front();
  }

  Network& network = Join("ours", std::get<bool>(GetParam()));
  std::optional<End> client;
};

INSTANTIATE_TEST_SUITE_P(EachProtection, StreamTest,
                         testing::Combine(testing::Values(Audience::kMembers, Audience::kTenants),
                                          testing::Bool()));

TEST_P(StreamTest, DeliversWritesOfAllSizesInOrder) {
  std::string sent;
  for (std::size_t size = 1; size < 4 * kMiB; size += size / 8 + 1) {
    sent += Noise(size);
    client->Write(Noise(size));
    if (size % 3 == 0) runtime.Run(io::Yield(runtime));
  }
  End& server = Server();
  Until([&] { return server.received.size() == sent.size() && client->received == "hello"; });
  EXPECT_TRUE(server.received == sent);
}

TEST_P(StreamTest, APausedReceiverHoldsTheSenderBack) {
  Until([&] { return client->received == "hello"; });
  Server().stream->PauseReceiving(true);
  const int drains = client->drains;
  client->Write(std::string(64 * kMiB, 'x'));
  runtime.Run(io::Sleep(runtime, 50ms));
  EXPECT_GT(client->stream->unsent_bytes(), 0);
  EXPECT_EQ(Server().received.size(), 0);
  EXPECT_EQ(client->drains, drains);

  Server().stream->PauseReceiving(false);
  Until([&] { return Server().received.size() == 64 * kMiB; });
  EXPECT_EQ(client->drains, drains + 1);
  EXPECT_EQ(client->stream->unsent_bytes(), 0);
}

TEST_P(StreamTest, SendsWhatWasWrittenBeforeItWasDestroyed) {
  client->Write(Noise(8 * kMiB));
  client.reset();
  Until([&] { return Server().closed.has_value(); });
  EXPECT_TRUE(Server().received == Noise(8 * kMiB));
}

TEST_P(StreamTest, ARefusalReachesAClientThatIsStillSending) {
  End& server = Server();
  server.on_data = [&] {
    server.Write(", too long");
    server.stream.reset();
  };
  client->Write(std::string(16 * kMiB, 'x'));
  Until([&] { return client->closed.has_value(); });
  EXPECT_EQ(client->received, "hello, too long");
  EXPECT_FALSE(server.closed);
}

TEST_P(StreamTest, ReportsThatNobodyListens) {
  End end(network.Dial(FreeAddress(), std::get<Audience>(GetParam())));
  end.Write("lost");
  EXPECT_FALSE(end.closed);
  Until([&] { return end.closed.has_value(); });
  EXPECT_EQ(end.closed, "Connection refused");
}

// Bug 29.60: a host whose links waited behind a tenant's sockets took its network for slow.
TEST_P(StreamTest, OnlyAMemberIsReadAheadOfACrowd) {
  End& server = Server();
  client->Write("first");
  Until([&] { return server.received == "first" && client->received == "hello"; });

  constexpr int kCrowd = 800;
  int served = 0;
  std::list<Descriptor> always_ready;
  std::list<Watch> crowd;
  for (int i = 0; i < kCrowd; ++i) {
    const Descriptor& ready = always_ready.emplace_back(eventfd(1, EFD_CLOEXEC));
    crowd.emplace_back(runtime, ready.get(), [&](std::uint32_t) { ++served; }).Want(EPOLLIN);
  }

  // The kernel may be late with a packet, but never early, so the quickest round trip counts.
  int least_served = INT_MAX;
  int trips = 0;
  server.on_data = [&] { server.Write("back"); };
  client->on_data = [&] {
    least_served = std::min(least_served, std::exchange(served, 0));
    if (++trips < 20) client->Write("there");
  };
  client->Write("there");
  Until([&] { return trips == 20; });
  EXPECT_EQ(least_served < kCrowd, std::get<Audience>(GetParam()) == Audience::kMembers)
      << least_served;
}

// Bug 29.26. A busy machine only makes the wait longer.
TEST_P(StreamTest, KnowsHowLongItsInputLayUnread) {
  End& server = Server();
  client->Write("first");
  Until([&] { return server.received == "first" && client->received == "hello"; });
  std::this_thread::sleep_for(300ms);
  const Uptime now = runtime.Now();
  EXPECT_LE(dynamic_cast<const io::Dated&>(*server.stream).CameAt(now, now), now - 250ms);
}

// Its last data is new, so the kernel's date says nothing.
TEST_F(NetworkTest, AndHowLongItAndItsListenerWaitedInLine) {
  Listen(Join("ours", false), Audience::kTenants);
  const SocketAddress target = *ResolveLocally(Must(SplitAddress(address)));
  const Descriptor client(socket(AF_INET, SOCK_STREAM, 0));

  constexpr int kCrowd = 800;
  int served = 0;
  std::list<Descriptor> always_ready;
  std::list<Watch> crowd;
  const auto serve = [&](std::uint32_t /*events*/) {
    std::this_thread::sleep_for(1ms);
    if (++served % 50 == 1) std::ignore = send(client.get(), "x", 1, 0);
  };
  for (int i = 0; i < kCrowd; ++i) {
    const Descriptor& ready = always_ready.emplace_back(eventfd(1, EFD_CLOEXEC));
    crowd.emplace_back(runtime, ready.get(), serve).Want(EPOLLIN);
  }
  ASSERT_EQ(connect(client.get(), target.get(), target.size), 0);
  Until([&] { return !accepted.empty(); });
  End& server = accepted.front();
  std::optional<Duration> waited;
  server.on_data = [&] {
    const Uptime now = runtime.Now();
    if (waited) return;
    waited = now - dynamic_cast<const io::Dated&>(*server.stream).CameAt(now, now);
    // Each of the two waits is for two turns or more.
    EXPECT_GE(runtime.line(), 500ms);
    EXPECT_GE(waited, runtime.line() + 500ms);
  };
  Until([&] { return waited.has_value(); });
}

struct Stranger {
  std::string cluster;
  Audience audience;
  bool tls;
  bool listener_tls;
};

struct StrangerTest : NetworkTest, testing::WithParamInterface<Stranger> {};

INSTANTIATE_TEST_SUITE_P(EachKind, StrangerTest,
                         testing::Values(Stranger{"other", Audience::kMembers, false, false},
                                         Stranger{"other", Audience::kMembers, true, true},
                                         Stranger{"ours", Audience::kMembers, true, false},
                                         Stranger{"ours", Audience::kMembers, false, true},
                                         Stranger{"ours", Audience::kTenants, false, false},
                                         Stranger{"ours", Audience::kTenants, false, true}),
                         [](const auto& each) { return std::to_string(each.index); });

TEST_P(StrangerTest, IsNeitherHeardNorAnswered) {
  const Stranger& stranger = GetParam();
  Listen(Join("ours", stranger.listener_tls), Audience::kMembers);
  End client(Join(stranger.cluster, stranger.tls).Dial(address, stranger.audience));
  client.Write(std::string(200, 'x'));
  Until([&] { return !accepted.empty() && accepted.front().closed; });
  EXPECT_EQ(accepted.front().received, "");
  accepted.clear();
  Until([&] { return client.closed.has_value(); });
  EXPECT_THAT(client.received, Not(HasSubstr("hello")));
  if (stranger.cluster == "other") {
    EXPECT_THAT(client.closed, Optional(HasSubstr("another cluster's credentials")));
  }
}

TEST_F(NetworkTest, AnswersAClientThatHasStoppedSending) {
  Listen(Join("ours", false), Audience::kTenants);
  const SocketAddress target = *ResolveLocally(Must(SplitAddress(address)));
  const Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), target.get(), target.size), 0);
  shutdown(client.get(), SHUT_WR);
  Until([&] { return !accepted.empty() && accepted.front().closed; });
  accepted.front().Write(" again");
  accepted.clear();
  std::string reply(20, '\0');
  reply.resize(recv(client.get(), reply.data(), reply.size(), MSG_WAITALL));
  EXPECT_EQ(reply, "hello again");
}

TEST_F(NetworkTest, AcceptsAgainOnceDescriptorsAreFree) {
  Network& network = Join("ours", false);
  Listen(network, Audience::kTenants);
  End first(network.Dial(address, Audience::kTenants));
  Until([&] { return first.received == "hello"; });
  End client(network.Dial(address, Audience::kTenants));
  RunReady();

  // The undefined-behaviour sanitizer needs a pipe the first time that it meets a type.
  spdlog::warn("{}", Refused("accept", "a connection").value().message);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{static_cast<rlim_t>(Descriptor(dup(0)).get()), limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  runtime.Run(io::Sleep(runtime, 20ms));
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(accepted.size(), 1);
  Until([&] { return client.received == "hello"; });
}

TEST_F(NetworkTest, ExplainsBadAddresses) {
  Network& network = Join("ours", false);
  Listen(network, Audience::kTenants);
  EXPECT_THAT(CheckCanListen(address), FailsWith(ErrorKind::kSystem, "the port is in use"));
  for (const char* bad :
       {"", "7400", ":7400", "a:", "a:0", "a:65536", "::1:80", "a b:1", "[a]:1"}) {
    EXPECT_THAT(SplitAddress(bad), FailsWith(ErrorKind::kInvalid, "is not an address")) << bad;
  }
  End end(network.Dial("nonsense", Audience::kMembers));
  Until([&] { return end.closed.has_value(); });
  EXPECT_THAT(end.closed, Optional(HasSubstr("'nonsense' is not an address")));
}

TEST(Address, KnowsLoopback) {
  for (const char* near : {"127.0.0.1:1", "127.8.9.1:1", "localhost:1", "[::1]:1"}) {
    EXPECT_TRUE(IsLoopback(near)) << near;
  }
  for (const char* far : {"10.0.0.1:1", "0.0.0.0:1", "127.example:1", "[fe80::1]:1", "db7:1"}) {
    EXPECT_FALSE(IsLoopback(far)) << far;
  }
  EXPECT_FALSE(Must(Resolve({"localhost", 1})).empty());
}

struct HttpTest : NetworkTest {
  HttpTest() { Must(server.Listen(network, address)); }

  static Task<HttpResponse> Echo(HttpRequest request) {
    co_return {.body = request.path + "|" + request.query["q"]};
  }
  std::string Ask(const std::string& request) {
    End client(network.Dial(address, Audience::kTenants));
    for (const char byte : request.substr(0, 100)) {
      client.Write({byte});
      runtime.Run(io::Yield(runtime));
    }
    client.Write(request.substr(std::min<std::size_t>(request.size(), 100)));
    Until([&] { return client.closed.has_value(); });
    return client.received;
  }

  Network& network = Join("ours", true);
  HttpServer server{runtime, Echo};
};

TEST_F(HttpTest, DecodesTheQuery) {
  EXPECT_EQ(Must(runtime.Run(HttpGet(network, address, "/p?a&q=%3Cb%3e+c=%zz%4"))).body,
            "/p|<b> c=%zz%4");
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrder) {
  EXPECT_THAT(Ask("GET /one HTTP/1.1\r\nX-A: 1\r\n\r\nHEAD /two HTTP/1.1\r\n\r\n"
                  "POST /three HTTP/1.1\r\nConnection: close\r\n\r\n"),
              testing::MatchesRegex("HTTP/1.1 200.*/one\\|HTTP/1.1 200.*Length: 5\r\n\r\n"
                                    "HTTP/1.1 405.*"));
}

TEST_F(HttpTest, RefusesWhatIsMalformedOrHuge) {
  EXPECT_THAT(Ask("*1\r\n$4\r\nPING\r\n\r\n"), HasSubstr("400 Bad Request"));
  EXPECT_THAT(Ask("GET /" + std::string(kMiB, 'a')), HasSubstr("400 Bad Request"));
}

}  // namespace
}  // namespace neap::os
