// Thousands of forwarded clients on a few keys, where hosts are 3 ms apart, as zones are.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using testing::IsEmpty;
using Words = std::vector<std::string>;

constexpr std::size_t kHosts = 4;
constexpr std::size_t kForwarder = 3;  // It has no replica.

struct Answer {
  Words command;
  Duration sent{};
  Duration came{};
  redis::Reply reply;

  [[nodiscard]] bool failed() const { return reply.kind == redis::Reply::Kind::kError; }
};

// Each client sends a command, waits for its reply, and rests. None closes, pipelines or resends.
class Crowd {
 public:
  Crowd(sim::World& world, std::size_t clients, Duration mean_rest, std::function<Words()> command)
      : world_(world), mean_rest_(mean_rest), command_(std::move(command)) {
    for (std::size_t client = 0; client < clients; ++client) clients_.Spawn(RunClient());
  }

  // Returns once every client has had its last reply.
  const std::vector<Answer>& Stop() {
    stopped_ = true;
    EXPECT_TRUE(world_.RunUntil([&] { return clients_.empty(); }, 2 * kReplyLimit));
    return answers_;
  }

 private:
  static constexpr Duration kReplyLimit = 30s;

  Task<> RunClient() {
    co_await io::Sleep(machine_.runtime(), world_.random().Between(0s, 1s));
    redis::Client client(machine_.runtime(), machine_.network(),
                         fmt::format("host-{}:1", kForwarder));
    NEAP_CHECK(co_await client.LogIn("acme", "secret", kReplyLimit));
    while (!stopped_) {
      Answer answer{.command = command_(), .sent = world_.elapsed()};
      client.Send(std::vector<std::string_view>(answer.command.begin(), answer.command.end()));
      Result<redis::Reply> reply = co_await client.Receive(kReplyLimit);
      if (!reply) {
        ADD_FAILURE() << reply.error().message;
        co_return;
      }
      answer.came = world_.elapsed();
      answer.reply = *std::move(reply);
      answers_.push_back(std::move(answer));
      co_await io::Sleep(machine_.runtime(), world_.random().Between(0s, 2 * mean_rest_));
    }
  }

  sim::World& world_;
  sim::Machine& machine_ = world_.AddMachine(fmt::format("crowd-{}", world_.machines().size()));
  const Duration mean_rest_;
  const std::function<Words()> command_;
  bool stopped_ = false;
  std::vector<Answer> answers_;
  Scope clients_;
};

struct Service {
  double done_per_s = 0;
  Duration slowest{};
  std::map<std::string, int> errors;
};

// Of the replies that came in that span.
Service Measure(const std::vector<Answer>& answers, Duration from, Duration length) {
  Service service;
  for (const Answer& answer : answers) {
    if (answer.came < from || answer.came >= from + length) continue;
    service.slowest = std::max(service.slowest, answer.came - answer.sent);
    if (answer.failed()) {
      ++service.errors[answer.reply.text];
    } else {
      service.done_per_s += 1 / ToSeconds(length);
    }
  }
  return service;
}

// No stall here lasts long enough to leave any.
auto Unknown(const std::vector<Answer>& answers) {
  return std::ranges::count_if(answers, &redis::Reply::outcome_unknown, &Answer::reply);
}

enum class Stall : std::uint8_t { kNone, kPrimary, kFailover, kForwarder, kLink, kDisks };

std::string NameOf(const testing::TestParamInfo<Stall>& stall) {
  constexpr std::array kNames = {"None", "Primary", "Failover", "Forwarder", "Link", "Disks"};
  return kNames.at(static_cast<std::size_t>(stall.param));
}

class Crowds : public testing::TestWithParam<Stall> {
 protected:
  static constexpr Duration kWindow = 2s;
  static constexpr Duration kTimeToRecover = 6s;

  Crowds() {
    for (std::size_t host = 0; host < kHosts; ++host) {
      Options options = cluster_.OptionsOf(host);
      options.memory_bytes = options.cache_bytes = 64 * kMiB;
      cluster_.machine(host).Kill();
      cluster_.machine(host).network().conditions().latency = {1400us, 1600us};
      cluster_.Start(host, options);
    }
    cluster_.Change([](catalog::Database& record) {
      record.settings.interval = 20min;
      record.settings.slice_bytes = 32 * kMiB;
    });
    EXPECT_TRUE(cluster_.Settle());
    world_.RunFor(10s);
  }

  void RunThroughTheStall() {
    world_.RunFor(1s + kWindow);
    stalled_ = world_.elapsed();
    Inflict(GetParam());
    recovered_ = world_.elapsed() + kTimeToRecover;
    world_.RunFor(kTimeToRecover + kWindow);
  }

  // The crowd must be served as it asks, both before the stall and afterwards.
  void ExpectServed(const std::vector<Answer>& answers, double asked_per_s) const {
    for (const Duration from : {stalled_ - kWindow, recovered_}) {
      SCOPED_TRACE(from == recovered_ ? "after the stall" : "before the stall");
      const Service service = Measure(answers, from, kWindow);
      EXPECT_GT(service.done_per_s, 0.8 * asked_per_s);
      EXPECT_LT(ToSeconds(service.slowest), 0.5);
      EXPECT_THAT(service.errors, IsEmpty());
    }
  }

  Cluster cluster_{kHosts};
  sim::World& world_ = cluster_.world();

 private:
  // Each makes writes over 0.5 s old. Only the failover is long enough to depose the primary.
  void Inflict(Stall stall) {
    constexpr Duration kShort = 700ms;
    sim::Machine& primary = cluster_.machine(Primary());
    switch (stall) {
      case Stall::kNone:
        return;
      case Stall::kPrimary:
        return Pause(primary, kShort);
      case Stall::kFailover:
        return Pause(primary, 3s);
      case Stall::kForwarder:
        return Pause(cluster_.machine(kForwarder), kShort);
      case Stall::kLink:
        sim::World::Cut(primary, cluster_.machine(kForwarder));
        world_.RunFor(kShort);
        return world_.Heal();
      case Stall::kDisks:
        for (std::size_t host = 0; host < kHosts; ++host) cluster_.machine(host).disk().Stall(2s);
        return world_.RunFor(2s);
    }
  }
  std::size_t Primary() { return std::stoul(cluster_.Record().config.primary.substr(5)); }
  void Pause(sim::Machine& machine, Duration length) {
    machine.runtime().Pause();
    world_.RunFor(length);
    machine.runtime().Resume();
  }

  Duration stalled_{};
  Duration recovered_{};
};

// Bug 25.1.
TEST_P(Crowds, OnOneCounterRegainTheirRateAndLoseNoIncrement) {
  Crowd crowd(world_, 2000, 1s, [] { return Words{"INCR", "counter"}; });
  RunThroughTheStall();
  const std::vector<Answer>& answers = crowd.Stop();
  ExpectServed(answers, 2000);

  std::set<std::int64_t> counts;
  std::size_t repeated = 0;
  for (const Answer& answer : answers) {
    if (!answer.failed() && !counts.insert(answer.reply.integer).second) ++repeated;
  }
  EXPECT_EQ(repeated, 0);
  EXPECT_EQ(Unknown(answers), 0);
  EXPECT_EQ(cluster_.Do(kForwarder, {"GET", "counter"}), std::to_string(counts.size()));
}

// Bugs 25.1 and 25.30.
TEST_P(Crowds, OnOneQueueRegainTheirRateAndLoseNoJob) {
  int jobs = 0;
  Crowd workers(world_, 200, 10ms, [] { return Words{"BRPOP", "jobs", "1"}; });
  Crowd producers(world_, 2000, 1s, [&] { return Words{"LPUSH", "jobs", std::to_string(jobs++)}; });
  RunThroughTheStall();
  const std::vector<Answer>& pushes = producers.Stop();
  ExpectServed(pushes, 2000);
  world_.RunFor(1s);
  const std::vector<Answer>& pops = workers.Stop();
  EXPECT_EQ(Unknown(pushes), 0);
  EXPECT_EQ(Unknown(pops), 0);

  // For each job: how often it was acknowledged, less how often it was taken or is still queued.
  std::map<std::string, int> owed;
  for (const Answer& push : pushes) {
    if (!push.failed()) ++owed[push.command[2]];
  }
  for (const Answer& pop : pops) {
    if (pop.reply.kind == redis::Reply::Kind::kArray) --owed[pop.reply.items.at(1).text];
  }
  Tenant tenant(cluster_, world_.AddMachine("laptop"), kForwarder);
  EXPECT_EQ(tenant.Do({"LLEN", "jobs"}), "0") << "the workers did not keep up";
  for (std::string job; (job = tenant.Do({"RPOP", "jobs"})) != "(nil)";) {
    ASSERT_THAT(job, testing::MatchesRegex("[0-9]+"));
    --owed[job];
  }
  EXPECT_EQ(std::ranges::count_if(owed, [](const auto& job) { return job.second > 0; }), 0)
      << "acknowledged jobs reached nobody";
  EXPECT_EQ(std::ranges::count_if(owed, [](const auto& job) { return job.second < 0; }), 0)
      << "jobs were taken twice, or though their push had failed";
}

INSTANTIATE_TEST_SUITE_P(Stalls, Crowds,
                         testing::Values(Stall::kNone, Stall::kPrimary, Stall::kFailover,
                                         Stall::kForwarder, Stall::kLink, Stall::kDisks),
                         NameOf);

}  // namespace
}  // namespace neap::host
