#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::sim {
namespace {

struct End final : io::Stream::Receiver {
  void Take(std::unique_ptr<io::Stream> taken) {
    stream = std::move(taken);
    stream->Start(*this);
  }
  void OnData(std::string_view bytes) override { received += bytes; }
  void OnDrained() override { ++drains; }
  void OnClosed(const Error& why) override { why_closed = why.message; }

  std::unique_ptr<io::Stream> stream;
  std::unique_ptr<io::Listener> listener;
  std::string received;
  std::string why_closed;
  int drains = 0;
};

class NetworkTest : public testing::Test {
 protected:
  NetworkTest() { world.RunFor(1s); }

  End& Listen() {
    End& end = b.Start<End>();
    auto accept = [&end](auto stream) { end.Take(std::move(stream)); };
    end.listener = b.network().Listen("b:1", io::Audience::kMembers, accept).value();
    return end;
  }
  End& Dial(const Address& address) {
    End& end = a.Start<End>();
    end.Take(a.network().Dial(address, io::Audience::kMembers));
    return end;
  }
  void Send(End& from, std::string bytes) {
    from.stream->Write(Bytes(std::move(bytes)));
    world.RunFor(1s);
  }

  World world;
  Machine& a = world.AddMachine("a");
  Machine& b = world.AddMachine("b");
  End& server = Listen();
  End& client = Dial("b:1");
};

TEST_F(NetworkTest, DeliversInOrderAndThenCloses) {
  std::string sent;
  for (int i = 0; i < 1000; ++i) {
    sent += std::to_string(i);
    client.stream->Write(Bytes(std::to_string(i)));
    world.RunFor(20us);
  }
  client.stream.reset();
  world.RunFor(1s);
  EXPECT_EQ(server.received, sent);
  EXPECT_NE(server.why_closed, "");
}

TEST_F(NetworkTest, RefusesWhereNobodyListens) {
  const End& lost = Dial("b:2");
  world.RunFor(1s);
  EXPECT_EQ(lost.why_closed, "Connection refused");
}

TEST_F(NetworkTest, AOneWayCutHoldsBytesUntilItHeals) {
  a.network().Cut(b.network());
  Send(client, "held");
  Send(server, "passes");
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(client.received, "passes");
  world.Heal();
  world.RunFor(1s);
  EXPECT_EQ(server.received, "held");
}

TEST_F(NetworkTest, ASlowReaderPushesBack) {
  server.stream->PauseReceiving(true);
  Send(client, std::string(Network::kWindowBytes + 7, 'x'));
  EXPECT_EQ(client.stream->unsent_bytes(), 7);
  server.stream->PauseReceiving(false);
  world.RunFor(1s);
  EXPECT_EQ(client.drains, 1);
  EXPECT_EQ(server.received.size(), Network::kWindowBytes + 7);
}

TEST_F(NetworkTest, APausedMachineReceivesWhenItResumes) {
  b.runtime().Pause();
  Send(client, "late");
  EXPECT_EQ(server.received, "");
  b.runtime().Resume();
  world.RunFor(1ms);
  EXPECT_EQ(server.received, "late");
}

TEST_F(NetworkTest, AKillIsHeard) {
  b.Kill();
  world.RunFor(1s);
  EXPECT_NE(client.why_closed, "");
}

TEST_F(NetworkTest, APowerLossIsHeardOnlyByWritingAfterTheReboot) {
  b.LosePower();
  Send(client, "x");
  EXPECT_EQ(client.why_closed, "");
  Listen();
  Send(client, "x");
  EXPECT_EQ(client.why_closed, "Connection reset by peer");
}

TEST_F(NetworkTest, ASilencedConnectionSaysNothingForAMinute) {
  a.network().SilenceConnections();
  Send(client, "x");
  EXPECT_EQ(server.received + server.why_closed + client.why_closed, "");
  world.RunFor(1min);
  EXPECT_EQ(client.why_closed, "Connection timed out");
}

}  // namespace
}  // namespace neap::sim
