#include <gmock/gmock.h>

#include "rpc/dialer.h"
#include "rpc/server.h"
#include "sim/world.h"

namespace neap::rpc {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Echo {
  static constexpr Type kType = 1;
  using Reply = std::string;
  std::string text;
  Duration delay{};
};

struct Once {
  static constexpr Type kType = 6;
  using Reply = std::string;
  [[nodiscard]] static bool lasting() { return true; }
  Echo echo;
};

struct Note {
  static constexpr Type kType = 2;
  std::string text;
};

struct Parcels {
  static constexpr Type kType = 5;
  using Reply = std::vector<Bytes>;
  std::vector<Bytes> parcels;
};

struct Unheard {
  static constexpr Type kType = 3;
  using Reply = Done;
};

// The server asks the caller in turn.
struct Bounce {
  static constexpr Type kType = 4;
  using Reply = std::string;
};

struct Service {
  explicit Service(sim::Machine& machine)
      : runtime(machine.runtime()), server(machine.runtime(), handlers) {
    handlers.On<Echo>([this](Channel&, Echo echo) { return Answer(std::move(echo)); });
    handlers.On<Once>([this](Channel&, Once once) { return Answer(std::move(once.echo)); });
    handlers.On<Note>([this](Channel&, const Note& note) { heard.push_back(note.text); });
    handlers.On<Parcels>(
        [](Channel&, Parcels sent) -> Task<Result<std::vector<Bytes>>> { co_return sent.parcels; });
    handlers.On<Bounce>([](Channel& channel, Bounce) { return channel.Call(Echo{"back"}, 1s); });
    EXPECT_TRUE(server.Listen(machine.network(), machine.name()));
  }

  Task<Result<std::string>> Answer(Echo echo) {
    heard.push_back(echo.text);
    co_await io::Sleep(runtime, echo.delay);
    ++answered;
    if (echo.text.empty()) co_return Fail(ErrorKind::kNotFound, "nothing to echo");
    co_return echo.text;
  }

  io::Runtime& runtime;
  std::vector<std::string> heard;
  int answered = 0;
  Handlers handlers;
  Server server;
};

class RpcTest : public testing::Test {
 protected:
  std::shared_ptr<Channel> Connect(const Handlers* handlers = nullptr) {
    return std::make_shared<Channel>(a.runtime(), Dial(), handlers);
  }
  std::unique_ptr<io::Stream> Dial() { return a.network().Dial("b", io::Audience::kMembers); }
  Result<std::string> Call(Echo echo) { return world.Run(dialer.Call("b", std::move(echo), 1s)); }

  sim::World world;
  sim::Machine& a = world.AddMachine("a");
  sim::Machine& b = world.AddMachine("b");
  Service& service = b.Start<Service>(b);
  Dialer dialer{a.runtime(), a.network()};
};

// Bug 15.30.
TEST_F(RpcTest, AnAnswerThatHoldsItsOwnChannelStillEndsWithTheServer) {
  std::weak_ptr<Channel> accepted;
  service.handlers.On<Unheard>([&](Channel& channel, Unheard) -> Task<Result<Done>> {
    const std::shared_ptr<Channel> held = channel.shared_from_this();
    accepted = held;
    co_await io::Sleep(service.runtime, 1h);
    co_return Done{};
  });
  const std::shared_ptr<Channel> channel = Connect();
  const auto call = channel->Call(Unheard{}, 1min);
  world.RunFor(100ms);
  ASSERT_FALSE(accepted.expired());
  b.Kill();
  EXPECT_TRUE(accepted.expired());
}

TEST_F(RpcTest, OnlyLastingCallsGoOnWhileAChannelWindsDown) {
  const std::shared_ptr<Channel> channel = Connect();
  auto ordinary = channel->Call(Echo{"ordinary", 1s}, 1min);
  auto lasting = channel->Call(Once{{"lasting", 2s}}, 1min);
  auto too_slow = channel->Call(Once{{"too slow", kWindDown + 1s}}, 1min);
  world.RunFor(100ms);
  channel->WindDown({ErrorKind::kUnknown, "silence"});
  channel->Send(Note{"late"});
  EXPECT_EQ(world.Run(channel->Call(Once{{"late"}}, 1s)).error().kind, ErrorKind::kUnavailable);
  EXPECT_EQ(world.Run(std::move(ordinary)).error().message, "silence");
  EXPECT_EQ(world.Run(std::move(lasting)), "lasting");
  EXPECT_EQ(world.Run(std::move(too_slow)).error().kind, ErrorKind::kUnknown);
  world.RunFor(1min);
  EXPECT_THAT(service.heard, ElementsAre("ordinary", "lasting", "too slow"));
  EXPECT_EQ(service.answered, 1);
}

TEST_F(RpcTest, ReturnsTheReplyOrTheHandlersError) {
  EXPECT_EQ(Call({"hello"}), "hello");
  const Error error = Call({""}).error();
  EXPECT_EQ(error.kind, ErrorKind::kNotFound);
  EXPECT_EQ(error.message, "nothing to echo");
  EXPECT_EQ(world.Run(dialer.Call("b", Unheard{}, 1s)).error().kind, ErrorKind::kInvalid);
}

TEST_F(RpcTest, AMessageThatIsTooLargeFailsOnlyItsCall) {
  const Parcels huge{std::vector(1 + kMaxMessageBytes / kMiB, Bytes(std::string(kMiB, 'x')))};
  const auto channel = Connect();
  EXPECT_EQ(world.Run(channel->Call(huge, 1s)).error().kind, ErrorKind::kInvalid);
  service.handlers.On<Parcels>(
      [&huge](Channel&, Parcels) -> Task<Result<std::vector<Bytes>>> { co_return huge.parcels; });
  EXPECT_EQ(world.Run(channel->Call(Parcels{}, 1s)).error().message,
            "the reply is too large to send");
  EXPECT_EQ(world.Run(channel->Call(Echo{"still there"}, 1s)), "still there");
}

TEST_F(RpcTest, MessagesOfAnySizeTakeEffectInOrder) {
  a.network().conditions().split_chance = 0.9;
  const auto channel = Connect();
  std::vector<std::string> sent;
  std::vector<Task<Result<std::string>>> calls;
  for (std::size_t size = 1; size < 4 * kMiB; size *= 3) {
    channel->Send(Note{sent.emplace_back(size, 'n')});
    calls.push_back(channel->Call(Echo{sent.emplace_back(size, 'e')}, 1s));
  }
  for (const auto& reply : world.Run(WhenAll(std::move(calls)))) EXPECT_TRUE(reply);
  EXPECT_TRUE(service.heard == sent);
}

TEST_F(RpcTest, LargeBytesSentWithoutCopyingKeepTheirPlaces) {
  Parcels message;
  char filler = 'a';
  for (const std::size_t size : {kMiB, std::size_t{3}, 9 * kMiB, kMiB, std::size_t{0}}) {
    message.parcels.emplace_back(std::string(size, filler++));
  }
  const auto channel = Connect();
  channel->Send(Note{"before"});
  EXPECT_TRUE(world.Run(channel->Call(message, 10s)).value() == message.parcels);
  EXPECT_THAT(service.heard, ElementsAre("before"));
}

TEST_F(RpcTest, ASlowCallHoldsUpNoOther) {
  const auto channel = Connect();
  auto slow = channel->Call(Echo{"slow", 5s}, 10s);
  EXPECT_EQ(world.Run(channel->Call(Echo{"quick"}, 1s)), "quick");
  EXPECT_EQ(world.Run(std::move(slow)), "slow");
}

TEST_F(RpcTest, CallsGoBothWays) {
  const Service& local = a.Start<Service>(a);
  EXPECT_EQ(world.Run(Connect(&local.handlers)->Call(Bounce{}, 1s)), "back");
}

TEST_F(RpcTest, ALateReplyIsNotTakenForAnother) {
  const auto channel = Connect();
  EXPECT_EQ(world.Run(channel->Call(Echo{"late", 2s}, 1s)).error().kind, ErrorKind::kUnknown);
  EXPECT_EQ(world.Run(channel->Call(Echo{"next", 2s}, 3s)), "next");
}

TEST_F(RpcTest, ClosingCancelsTheHandlersAndTellsTheOwnerOnce) {
  const auto channel = Connect();
  int closes = 0;
  channel->OnClose([&](const Error&) { ++closes; });
  auto call = channel->Call(Echo{"x", 5s}, 10s);
  world.RunFor(1s);
  a.network().ResetConnections();
  EXPECT_EQ(world.Run(std::move(call)).error().kind, ErrorKind::kUnknown);
  EXPECT_EQ(world.Run(channel->Call(Echo{"y"}, 1s)).error().kind, ErrorKind::kUnavailable);
  world.RunFor(10s);
  EXPECT_EQ(closes, 1);
  EXPECT_EQ(service.answered, 0);
}

TEST_F(RpcTest, ALastMessageLeavesWhenItsChannelIsDropped) {
  Connect()->Send(Note{"goodbye"});
  world.RunFor(1s);
  EXPECT_THAT(service.heard, ElementsAre("goodbye"));
}

TEST_F(RpcTest, ACallThatIsUnavailableIsNeverDelivered) {
  b.runtime().Pause();
  EXPECT_EQ(Call({"x"}).error().kind, ErrorKind::kUnavailable);
  b.runtime().Resume();
  EXPECT_EQ(Call({"y"}), "y");
  EXPECT_THAT(service.heard, ElementsAre("y"));
}

TEST_F(RpcTest, TheDialerGivesUpOnASilentConnection) {
  ASSERT_TRUE(Call({"x"}));
  a.network().SilenceConnections();
  EXPECT_EQ(Call({"y"}).error().kind, ErrorKind::kUnknown);
  EXPECT_EQ(Call({"z"}), "z");
}

// Bug 17.61.
TEST_F(RpcTest, ASlowPeerIsNotDialledAgain) {
  ASSERT_TRUE(Call({"x"}));
  for (int spell = 0; spell < 5; ++spell) {
    b.runtime().Work(2500ms);
    EXPECT_EQ(Call({"sent"}).error().kind, ErrorKind::kUnknown);
    EXPECT_FALSE(dialer.IsOpen({"b"}));
    EXPECT_EQ(Call({"held back"}).error().kind, ErrorKind::kUnavailable);
    EXPECT_EQ(Call({"y"}), "y");
  }
  EXPECT_THAT(service.heard, testing::Not(testing::Contains("held back")));
  EXPECT_EQ(a.network().dials(), 1);
}

TEST_F(RpcTest, NorDoesOneSlowAnswerHoldUpTheNextCall) {
  EXPECT_FALSE(Call({"slow", 1h}));
  EXPECT_EQ(Call({"y"}), "y");
  EXPECT_EQ(a.network().dials(), 1);
}

TEST_F(RpcTest, AConnectionThatStaysSilentIsReplacedInTheEnd) {
  ASSERT_TRUE(Call({"x"}));
  b.runtime().Pause();
  for (Duration waited{}; waited < kDialPatience + 3s; waited += 1s) EXPECT_FALSE(Call({"y"}));
  EXPECT_EQ(a.network().dials(), 2);
}

TEST_F(RpcTest, APeerThatFrozeAndThenRestartedAnswersTheNextCall) {
  ASSERT_TRUE(Call({"x"}));
  b.runtime().Pause();
  EXPECT_FALSE(Call({"y"}));
  b.LosePower();
  b.Start<Service>(b);
  EXPECT_EQ(Call({"z"}), "z");
}

TEST_F(RpcTest, ANodeOfAnotherNameTakesNoMessage) {
  service.handlers.AnswerAs("new");
  const auto channel = Channel::Dial(a.runtime(), a.network(), {"b", "old"}, nullptr);
  channel->Send(Note{"for the old one"});
  const Error error = world.Run(channel->Call(Echo{"x"}, 1s)).error();
  EXPECT_EQ(error.kind, ErrorKind::kUnavailable);
  EXPECT_EQ(error.message, "new answers at its address");
  EXPECT_TRUE(service.heard.empty());

  EXPECT_EQ(world.Run(dialer.Call(Peer{"b", "new"}, Echo{"x"}, 1s)), "x");
  EXPECT_FALSE(world.Run(dialer.Call(Peer{"b", "old"}, Echo{"x"}, 1s)));
}

TEST_F(RpcTest, ANodeThatChecksNoNameAnswersAll) {
  EXPECT_EQ(world.Run(dialer.Call(Peer{"b", "any"}, Echo{"x"}, 1s)), "x");
}

TEST_F(RpcTest, TheFirstCallAfterAPowerLossIsAnswered) {
  ASSERT_EQ(Call({"before"}), "before");
  b.LosePower();
  b.Start<Service>(b);
  EXPECT_EQ(Call({"after"}), "after");
}

TEST_F(RpcTest, TheDialerFindsARestartedServer) {
  ASSERT_TRUE(Call({"x"}));
  b.Kill();
  world.RunFor(1s);
  EXPECT_THAT(Call({"y"}).error().message, HasSubstr("cannot reach b"));
  b.Start<Service>(b);
  EXPECT_EQ(Call({"z"}), "z");
}

TEST_F(RpcTest, ALongCallOutlastsTheSweepOfIdleLines) {
  EXPECT_EQ(world.Run(dialer.Call("b", Echo{"x", 5min}, 6min)), "x");
}

struct Recorder final : io::Stream::Receiver {
  void OnData(std::string_view data) override { bytes += data; }
  void OnClosed(const Error&) override { closed = true; }

  std::string bytes;
  bool closed = false;
};

TEST_F(RpcTest, NoDamagedByteReachesAHandler) {
  Recorder tap;
  std::unique_ptr<io::Stream> tapped;
  const auto listener = b.network().Listen("tap", io::Audience::kMembers, [&](auto stream) {
    tapped = std::move(stream);
    tapped->Start(tap);
  });
  std::make_shared<Channel>(a.runtime(), a.network().Dial("tap", io::Audience::kMembers), nullptr)
      ->Send(Note{"precious"});
  world.RunFor(1s);

  // The last round damages nothing.
  for (std::size_t bit = 0; bit <= tap.bytes.size() * 8; ++bit) {
    EXPECT_THAT(service.heard, testing::IsEmpty());
    std::string bytes = tap.bytes;
    if (bit / 8 < bytes.size()) bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    Dial()->Write(Bytes(std::move(bytes)));
    world.RunFor(1s);
  }
  EXPECT_THAT(service.heard, ElementsAre("precious"));
}

}  // namespace
}  // namespace neap::rpc
