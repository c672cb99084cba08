// The client of etcd on simulated machines, against members that take time over each handshake and
// each request.
#include <gtest/gtest.h>

#include <deque>

#include "os/etcd_gateway.h"
#include "os/http_socket.h"
#include "sim/world.h"

namespace neap::os {
namespace {

// It answers every request alike, one at a time.
class Member {
 public:
  Member(sim::Machine& machine, const Duration& request_cost)
      : runtime_(machine.runtime()), request_cost_(request_cost) {
    listener_ = machine.network()
                    .Listen(machine.name(), io::Audience::kMembers,
                            [this](auto stream) { scope_.Spawn(Serve(std::move(stream))); })
                    .value();
  }

 private:
  Task<> Serve(std::unique_ptr<io::Stream> stream) {
    for (HttpSocket socket(std::move(stream));;) {
      http::request_parser<http::string_body> request;
      if (!co_await socket.Read(request)) co_return;
      const Semaphore::Permit turn = co_await turns_.Acquire();
      runtime_.Work(request_cost_);
      co_await io::Yield(runtime_);
      http::response<http::string_body> reply(
          http::status::ok, 11, R"({"header": {"cluster_id": "1", "raft_term": "1"}})");
      reply.prepare_payload();
      socket.Send(reply);
    }
  }

  sim::Runtime& runtime_;
  const Duration& request_cost_;
  Semaphore turns_{1};
  Scope scope_;
  std::unique_ptr<io::Listener> listener_;
};

class SlowEtcd : public testing::Test {
 protected:
  static constexpr std::size_t kClients = 300;

  SlowEtcd() {
    std::vector<Endpoint> endpoints;
    for (const char* name : {"etcd-0", "etcd-1", "etcd-2"}) {
      sim::Machine& machine = world.AddMachine(name);
      machine.network().conditions().handshake_cost = 4ms;
      machine.Start<Member>(machine, request_cost);
      members.push_back(&machine);
      endpoints.push_back({name});
    }
    const auto connect = [this](const Endpoint& member) {
      return std::pair(hosts.network().Dial(member.address, io::Audience::kMembers), nullptr);
    };
    while (clients.size() < kClients) clients.emplace_back(hosts.runtime(), connect, endpoints);
  }

  // Each client makes so many, one after another. Returns how many failed.
  std::size_t Write(int count) {
    std::size_t failed = 0;
    const auto write = [&](std::size_t i) -> Task<Result<>> {
      for (int made = 0; made < count; ++made) {
        if (!co_await clients[i].Write("/v3/kv/txn", {})) ++failed;
      }
      co_return {};
    };
    EXPECT_TRUE(world.Run(ForEach(kClients, kClients, write)));
    return failed;
  }

  // Until every client has had an answer or has been told to try again.
  Duration Freeze() {
    // So that it is the clients' patience that is timed, and not the queue of their checks.
    for (sim::Machine* member : members) member->network().conditions().handshake_cost = {};
    members[0]->runtime().Pause();
    const Duration frozen = world.elapsed();
    EXPECT_GT(Write(1), 0);
    return world.elapsed() - frozen;
  }

  Duration request_cost = 10us;
  sim::World world;
  sim::Machine& hosts = world.AddMachine("hosts");
  std::vector<sim::Machine*> members;
  std::deque<EtcdGateway> clients;
};

// Bug 17.64. With a hundred clients on each member, an answer takes a second.
TEST_F(SlowEtcd, LateAnswersBuyNoHandshakes) {
  request_cost = 10ms;
  EXPECT_EQ(Write(20), 0);
  RecordProperty("dials", std::to_string(hosts.network().dials()));
  RecordProperty("seconds", std::to_string(ToSeconds(world.elapsed())));
  EXPECT_LE(hosts.network().dials(), kClients * members.size());
  EXPECT_LT(world.elapsed(), 30s);
}

TEST_F(SlowEtcd, AFrozenMemberIsGivenUpWithinASecondOnceEtcdIsQuickAgain) {
  request_cost = 10ms;
  Write(5);
  request_cost = 10us;
  world.RunFor(3s);  // For it to work off what was waiting.
  Write(5);
  EXPECT_LT(Freeze(), 1s);
}

TEST_F(SlowEtcd, OrOnceItsSlownessIsLongPast) {
  request_cost = 10ms;
  Write(5);
  request_cost = 10us;
  world.RunFor(1min);
  Write(1);
  EXPECT_LT(Freeze(), 1s);
}

TEST_F(SlowEtcd, AndInTheEndWhileItIsSlow) {
  request_cost = 10ms;
  Write(5);
  EXPECT_LT(Freeze(), 9s);
  EXPECT_EQ(Write(1), 0);
}

}  // namespace
}  // namespace neap::os
