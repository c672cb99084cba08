// A client gives its write up while a host is paused, closes, and writes again.
#include <gtest/gtest.h>

#include <optional>

#include "redis/limits.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

// Host 0 leads, and host 3 has no replica. Of five, its neighbours are hosts 4 and 0, and of six, 4
// and 5.
constexpr std::size_t kPrimary = 0;
constexpr std::size_t kOutsider = 3;

enum class Kind : std::uint8_t {
  kClocksRun,       // As under SIGSTOP.
  kWallIsPutRight,  // As a virtual machine may be paused.
  kClocksStand,
  kLoopsStick,  // Other threads run on.
};

struct Pause {
  std::size_t host = 0;
  Kind kind = Kind::kClocksRun;
  Duration at{};  // From when the write is sent.
  Duration length{};
  std::optional<sim::LoopNumber> only_loop;  // Of those that stick.
};

enum class Write : std::uint8_t {
  kSet,
  kScript,  // It declares another key.
  kPop,     // The newer write is a push.
};

using Closed = sim::Network::Closed;

struct Story {
  std::size_t entry = kPrimary;  // The host that the write is sent to.
  std::vector<Pause> pauses;
  Duration patience = 520ms;  // Until the client closes.
  std::size_t newer_entry = kPrimary;
  bool logged_in = true;  // Or else it connects, and logs in, along with the write.
  bool linked = true;     // The host has just forwarded something.
  bool expires = false;   // So the write waits for the followers' clocks.
  Duration latency{};     // Of what the entry sends.
  Duration followers_latency{};
  Duration clock_error{};  // The entry's.
  bool reads_by_lease = false;
  int commands_behind = 0;
  Write write = Write::kSet;
  bool busy = false;  // It has just written, so even over a slow link its first try is in time.
  bool owed_reply = false;  // To a command that is sent along with it.
  Closed closed = Closed::kResets;
  bool killed = false;  // Its host closes the connection.
  bool astray = false;  // It is on another shard than its database.
  std::size_t hosts = 6;
  std::uint32_t shards = Cluster::DefaultShards();
  std::uint64_t seed = 1;
};

std::string Describe(const Story& story) {
  std::string text = fmt::format(
      "seed {}: entry {}, newer by {}, patience {} ms, logged in {}, linked {}, expires {}, "
      "latencies {} and {} ms, clock {} ms, by lease {}, write {}, owed a reply {}, closed in way "
      "{}, "
      "killed {}, busy {}",
      story.seed, story.entry, story.newer_entry, story.patience / 1ms, story.logged_in,
      story.linked, story.expires, story.latency / 1ms, story.followers_latency / 1ms,
      story.clock_error / 1ms, story.reads_by_lease, static_cast<int>(story.write),
      story.owed_reply, static_cast<int>(story.closed), story.killed, story.busy);
  if (story.astray) text += ", astray";
  for (const auto& [host, kind, at, length, only_loop] : story.pauses) {
    text += fmt::format("; host {} pauses in way {} at {} us for {} ms", host,
                        static_cast<int>(kind), at / 1us, length / 1ms);
    if (only_loop) text += fmt::format(", only loop {}", *only_loop);
  }
  return text;
}

class Stage {
 public:
  explicit Stage(const Story& story) : story_(story) {
    if (story.reads_by_lease) RestartToReadByLease();
    runtime(story.entry).SetClockError(story.clock_error);
    SetLatency(story.entry, story.latency);
    laptop_.network().conditions().closed = story.closed;
    world_.RunFor(8s);
  }

  // What the key holds in the end, or "newer" if no newer write was acknowledged.
  std::string Play() {
    Tenant later(cluster_, laptop_, story_.newer_entry);
    const bool pops = story_.write == Write::kPop;
    EXPECT_EQ(later.Do({"SET", pops ? "other" : "k", "first"}), "OK");
    if (story_.logged_in) {
      story_.astray ? ConnectAstray() : void(Connect());
      EXPECT_TRUE(world_.Run(client_->LogIn("acme", "secret", 15s)));
      if (story_.linked) EXPECT_TRUE(world_.Run(client_->Call({"GET", "k"}, 15s)));
    }
    for (int i = 0; story_.busy && i < 4; ++i)
      EXPECT_TRUE(world_.Run(client_->Call({"SET", "other", "v"}, 15s)));
    world_.RunFor(story_.linked ? world_.random().Between(0ms, 300ms) : Duration(7s));
    for (const std::size_t follower : {1, 2}) SetLatency(follower, story_.followers_latency);

    constexpr Duration kLead = 1ms;
    for (const Pause& pause : story_.pauses) Plan(pause, kLead);
    world_.RunFor(kLead);
    SendOld();
    world_.RunFor(story_.patience);
    if (!story_.killed) {
      client_.reset();
    } else if (later.Do({"CLIENT", "KILL", "TYPE", "normal"}) != "1") {
      return "newer";
    }
    world_.RunFor(1ms);
    const std::string reply = later.Do({pops ? "RPUSH" : "SET", "k", "newer"});
    world_.RunFor(10s);
    if (reply != (pops ? "1" : "OK")) return "newer";
    return pops ? later.Do({"LPOP", "k"}) : later.Do({"GET", "k"});
  }

 private:
  sim::Runtime& runtime(std::size_t host) { return cluster_.machine(host).runtime(); }
  void SetLatency(std::size_t host, Duration latency) {
    if (latency > 0s) cluster_.machine(host).network().conditions().latency = {latency, latency};
  }
  void RestartToReadByLease() {
    Options options = cluster_.OptionsOf(kPrimary);
    options.reads_by_lease = true;
    cluster_.machine(kPrimary).Kill();
    cluster_.Start(kPrimary, options);
    world_.RunFor(5s);
    EXPECT_TRUE(cluster_.Settle());
  }
  redis::Client& Connect() {
    return client_.emplace(laptop_.runtime(), laptop_.network(),
                           fmt::format("host-{}:1", story_.entry));
  }
  // Those that name no database go to each shard in turn, and the database is on the first.
  void ConnectAstray() {
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(world_.Run(Connect().Call({"PING"}, 15s)));
  }
  void SendOld() {
    if (!story_.logged_in) Connect().Send({"AUTH", "acme", "secret"});
    if (story_.owed_reply) client_->Send({"SELECT", "0"});
    if (story_.write == Write::kPop) {
      client_->Send({"LPOP", "k"});
    } else if (story_.write == Write::kScript) {
      client_->Send({"EVAL", "redis.call('SET', 'k', 'old')", "1", "other"});
    } else if (story_.expires) {
      client_->Send({"SET", "k", "old", "EX", "100000"});
    } else {
      client_->Send({"SET", "k", "old"});
    }
    for (int i = 0; i < story_.commands_behind; ++i) client_->Send({"GET", std::string(1000, 'k')});
  }
  void Plan(const Pause& pause, Duration lead) {
    sim::Runtime& paused = runtime(pause.host);
    world_.timeline().After(lead + pause.at, [&paused, pause] {
      if (pause.kind == Kind::kClocksRun) return paused.Pause();
      if (pause.kind != Kind::kLoopsStick) {
        return paused.PauseWithClocks(/*wall_too=*/pause.kind == Kind::kClocksStand);
      }
      for (sim::LoopNumber loop = 0; loop < paused.loop_count(); ++loop) {
        if (loop == pause.only_loop.value_or(loop)) paused.Work(pause.length, loop);
      }
    });
    if (pause.kind == Kind::kLoopsStick) return;
    world_.timeline().After(lead + pause.at + pause.length, [&paused] { paused.Resume(); });
  }

  Story story_;
  Cluster cluster_{story_.hosts, story_.seed, story_.shards};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::optional<redis::Client> client_;
};

void ExpectNewerWriteStands(const Story& story) {
  const std::string held = Stage(story).Play();
  EXPECT_EQ(held, "newer") << Describe(story) << ": " << held;
}

template <class T>
T Pick(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.Below(choices.size())];
}

// One wall clock at most is wrong.
Story Draw(Kind kind, std::uint64_t seed) {
  Random random(seed * 4 + static_cast<std::uint64_t>(kind));
  Story story{.entry = Pick<std::size_t>(random, {kPrimary, 1, kOutsider, kOutsider}),
              .patience = random.Between(505ms, random.Chance(0.7) ? 550ms : 1500ms),
              .newer_entry = Pick<std::size_t>(random, {kPrimary, kPrimary, 2}),
              .logged_in = random.Chance(0.7),
              .linked = random.Chance(0.6),
              .expires = random.Chance(0.5),
              .latency = Pick<Duration>(random, {0ms, 0ms, 3ms, 40ms, 150ms}),
              .followers_latency = Pick<Duration>(random, {0ms, 0ms, 3ms, 150ms}),
              .reads_by_lease = kind != Kind::kClocksRun && random.Chance(0.1),
              .seed = seed};
  // Before the write is read, or anywhere along its path.
  const Duration path = 1500us + 3 * story.latency + story.followers_latency;
  const Duration at = random.Chance(0.4) ? -500us : random.Between(0us, path);
  const Duration length = random.Chance(0.8) ? random.Between(50ms, 1s) : random.Between(1s, 4s);
  const std::size_t first = random.Chance(0.7) ? story.entry : kPrimary;
  story.pauses.push_back({first, kind, at, length});
  if (first == story.entry && random.Chance(0.2)) {
    story.clock_error = random.Chance(0.5) ? length : -length;
  }
  if (random.Chance(0.5)) {
    const std::size_t second = Pick(random, {story.entry, kPrimary});
    const Duration gap = random.Between(1us, random.Chance(0.5) ? 100us : path);
    const bool together = second != first && random.Chance(0.5);
    story.pauses.push_back(
        {second, second != first && kind == Kind::kClocksStand ? Kind::kWallIsPutRight : kind,
         together ? at : at + length + gap, random.Between(50ms, 1s)});
  }
  return story;
}

// The same pauses, with other writes and other ways to end.
Story DrawWithAnyEnd(Kind kind, std::uint64_t seed) {
  Story story = Draw(kind, seed + 1'000'000);
  Random random(story.seed * 4 + static_cast<std::uint64_t>(kind) + 1'000'000'000);
  story.write = Pick(random, {Write::kSet, Write::kScript, Write::kPop});
  story.owed_reply = random.Chance(0.6);
  story.closed = Pick(random, {Closed::kResets, Closed::kTakes, Closed::kTakes, Closed::kIsSilent});
  story.killed = story.logged_in && random.Chance(0.2);
  // Over this link no write is logged while it is young, so the client may give up at any time.
  if (story.entry == kOutsider && random.Chance(0.4)) {
    story.latency = 300ms;
    story.busy = story.logged_in && story.linked;
    story.patience = random.Between(10ms, 900ms);
    if (random.Chance(0.5)) story.pauses.clear();
    // To all who look, a primary that logs it as it wakes may have done so as it stopped.
    std::erase_if(story.pauses, [&](const Pause& pause) {
      return pause.host == kPrimary && pause.kind == Kind::kClocksStand && story.patience < 505ms;
    });
  }
  return story;
}

// What only shards allow: the loops of a host stick one at a time, and it forwards to itself.
Story DrawForShards(Kind kind, std::uint64_t seed) {
  Story story = seed % 2 == 0 ? Draw(kind, seed) : DrawWithAnyEnd(kind, seed);
  Random random(story.seed * 4 + static_cast<std::uint64_t>(kind) + 2'000'000'000);
  story.astray = story.logged_in && (kind != Kind::kLoopsStick || random.Chance(0.5));
  if (kind != Kind::kLoopsStick) return story;
  for (Pause& pause : story.pauses) pause.only_loop = random.Below(story.astray ? 3 : 2);
  return story;
}

// Bugs 30.127 and 30.128.
TEST(AClosedClientsWrite, UndoesNothingThoughAReplyBringsNoReset) {
  for (const Closed closed : {Closed::kTakes, Closed::kIsSilent}) {
    for (const Write write : {Write::kSet, Write::kPop}) {
      ExpectNewerWriteStands({.entry = kOutsider,
                              .pauses = {{kOutsider, Kind::kClocksRun, -500us, 900ms}},
                              .write = write,
                              .owed_reply = true,
                              .closed = closed});
    }
  }
}

// Bug 30.60.
TEST(AClosedClientsWrite, UndoesNothingAtAKeyThatItsScriptDidNotDeclare) {
  ExpectNewerWriteStands({.entry = kOutsider,
                          .patience = 550ms,
                          .latency = 300ms,
                          .write = Write::kScript,
                          .busy = true});
}

// Bug 30.61.
TEST(AClosedClientsWrite, UndoesNothingThatPassedItWhileItWasYoung) {
  for (const Write write : {Write::kSet, Write::kPop}) {
    ExpectNewerWriteStands(
        {.entry = kOutsider, .patience = 320ms, .latency = 300ms, .write = write, .busy = true});
  }
}

// Bug 29.20.
TEST(AClosedClientsWrite, UndoesNothingAfterTwoShortPauses) {
  for (const Kind kind : {Kind::kClocksRun, Kind::kWallIsPutRight, Kind::kLoopsStick}) {
    ExpectNewerWriteStands(
        {.entry = kOutsider,
         .pauses = {{kOutsider, kind, -500us, 300ms}, {kOutsider, kind, 299600us, 300ms}}});
  }
}

// Bug 29.21.
TEST(AClosedClientsWrite, NorAfterAPauseThatNoClockOfItsHostShows) {
  for (const std::size_t entry : {kPrimary, kOutsider}) {
    for (const Duration length : {600ms, 3000ms}) {
      for (const bool linked : {false, true}) {
        ExpectNewerWriteStands({.entry = entry,
                                .pauses = {{entry, Kind::kClocksStand, -500us, length}},
                                .logged_in = linked,
                                .linked = linked,
                                .expires = true});
      }
    }
  }
}

TEST(AClosedClientsWrite, NorIfThatPausePutsAFastClockRightAndTheLinkIsNew) {
  for (const bool reads_by_lease : {false, true}) {
    ExpectNewerWriteStands({.entry = kOutsider,
                            .pauses = {{kOutsider, Kind::kClocksStand, -500us, 700ms}},
                            .linked = false,
                            .clock_error = 700ms,
                            .reads_by_lease = reads_by_lease});
  }
}

// Bug 32.109. It comes to its primary before the next heartbeat shows the pause.
TEST(AClosedClientsWrite, NorIfAShortPauseEndsBeforeItsLinkIsUp) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Random random(seed);
    const Pause pause{kOutsider, Kind::kClocksStand, random.Between(0ms, 100ms),
                      random.Between(150ms, 400ms)};
    ExpectNewerWriteStands({.entry = kOutsider,
                            .pauses = {pause},
                            .patience = random.Between(505ms, 550ms),
                            .linked = false,
                            .latency = random.Between(20ms, 110ms),
                            .seed = seed});
  }
}

TEST(AClosedClientsWrite, NorIfTheOtherHostsWerePausedWithIt) {
  Story story{.entry = kOutsider, .pauses = {{kOutsider, Kind::kClocksStand, -500us, 700ms}}};
  for (const std::size_t neighbour : {4, 5}) {
    story.pauses.push_back({neighbour, Kind::kWallIsPutRight, -500us, 700ms});
  }
  story.linked = false;
  ExpectNewerWriteStands(story);
}

// Bug 29.140. The first clock to answer may be one that stood still too.
TEST(AClosedClientsWrite, NorIfAnotherHostsWallClockStoodStillAsWell) {
  for (const std::size_t follower : {1, 2}) {
    for (const Duration length : {700ms, 3000ms}) {
      for (std::uint64_t seed = 1; seed <= 3; ++seed) {
        ExpectNewerWriteStands({.pauses = {{kPrimary, Kind::kClocksStand, -500us, length},
                                           {follower, Kind::kClocksStand, -500us, length}},
                                .logged_in = false,
                                .followers_latency = 3ms,
                                .seed = seed});
      }
    }
  }
}

// Bug 29.22. It waits for the followers' clocks, and its close is behind its input or is not.
TEST(AClosedClientsWrite, NorIfItsPrimaryStoodStillWhileItWaitedThere) {
  for (const std::size_t entry : {kPrimary, kOutsider}) {
    for (const int commands_behind : {0, 4000}) {
      SCOPED_TRACE(commands_behind);
      ExpectNewerWriteStands({.entry = entry,
                              .pauses = {{1, Kind::kClocksRun, -500us, 800ms},
                                         {2, Kind::kClocksRun, -500us, 800ms},
                                         {kPrimary, Kind::kWallIsPutRight, 20ms, 600ms}},
                              .expires = true,
                              .commands_behind = commands_behind});
    }
  }
}

class ClosedClients : public testing::Test {
 protected:
  explicit ClosedClients(std::uint32_t shards = Cluster::DefaultShards())
      : cluster_(4, 1, shards) {}

  sim::Runtime& runtime(std::size_t host) { return cluster_.machine(host).runtime(); }
  void ExpectNewerWriteStands() {
    EXPECT_EQ(later_.Do({"SET", "k", "newer"}), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(later_.Do({"GET", "k"}), "newer");
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  Tenant later_{cluster_, laptop_, kPrimary};
};

// Bug 29.23. A full batch is answered before the write is sent on. Then the client sends one more
// command, or has sent so many that they are not being read.
TEST_F(ClosedClients, AreNotShownToBeThereByAReplyFromBeforeTheirClose) {
  sim::Network& link = cluster_.machine(kOutsider).network();
  for (const bool backlogged : {false, true}) {
    SCOPED_TRACE(backlogged);
    {
      Tenant client(cluster_, laptop_, kOutsider);
      ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
      runtime(2).Pause();
      for (std::size_t i = 0; i < redis::kTurnCommands; ++i) client.Send({"SET", "other", "v"});
      client.Send({"SET", "k", "old"});
      world_.RunFor(50ms);
      for (int i = 0; backlogged && i < 100; ++i) client.Send({"ECHO", std::string(1000, 'e')});
      world_.RunFor(380ms);
      link.Cut(cluster_.machine(kPrimary).network());
      runtime(2).Resume();
      world_.RunFor(20ms);
      if (!backlogged) client.Send({"PING"});
      world_.RunFor(60ms);
    }
    world_.timeline().After(20ms, [&link] { link.HealAll(); });
    ExpectNewerWriteStands();
  }
}

// Bug 29.24. It is young when it comes to its primary, and then waits for the followers' clocks.
TEST_F(ClosedClients, HaveNoWriteDoneLateThatWasPassedBeforeItCame) {
  for (const std::size_t host : {kPrimary, kOutsider}) {
    SCOPED_TRACE(host);
    {
      Tenant client(cluster_, laptop_, host);
      ASSERT_EQ(client.Do({"SET", "k", "first"}), "OK");
      runtime(2).Pause();
      client.Send({"CLIENT", "LIST"});
      client.Send({"SET", "k", "old", "EX", "1000"});
      world_.RunFor(50ms);
    }
    later_.Send({"SET", "k", "newer"});
    world_.RunFor(50ms);
    // Its answer to the list is the last thing that it sends.
    runtime(1).Pause();
    cluster_.machine(2).network().Cut(cluster_.machine(kPrimary).network());
    runtime(2).Resume();
    world_.RunFor(600ms);
    runtime(1).Resume();
    cluster_.machine(2).network().HealAll();
    EXPECT_EQ(later_.Receive(), "OK");
    world_.RunFor(5s);
    EXPECT_EQ(later_.Do({"GET", "k"}), "newer");
  }
}

TEST_F(ClosedClients, HaveTheirWritesDoneInOrderThoughAnotherHostsClockSteps) {
  cluster_.machine(kPrimary).network().conditions().latency = {3ms, 3ms};
  for (const std::size_t host : {kPrimary, kOutsider}) {
    ASSERT_EQ(later_.Do({"SET", "n", "0"}), "OK");
    Tenant next(cluster_, laptop_, host);
    for (int i = 1; i <= 50; ++i, world_.RunFor(50ms)) {
      if (i % 20 == 0) runtime(1).SetClockError(runtime(1).clock_error() + 300ms);
      {
        Tenant client(cluster_, laptop_, host);
        client.Send({"INCR", "n"});
        world_.RunFor(1us);
      }
      world_.RunFor(1ms);
      ASSERT_EQ(next.Do({"INCR", "n"}), std::to_string(2 * i)) << host;
    }
  }
}

class ClosedClientsOfShards : public ClosedClients {
 protected:
  ClosedClientsOfShards() : ClosedClients(2) {}
};

// Bug 29.25.
TEST_F(ClosedClientsOfShards, UndoNothingAfterTheMainLoopAloneWasStuck) {
  {
    redis::Client client(laptop_.runtime(), laptop_.network(), "host-3:1");
    runtime(kOutsider).Work(700ms);
    client.Send({"AUTH", "acme", "secret"});
    client.Send({"SET", "k", "old"});
    world_.RunFor(550ms);
  }
  ExpectNewerWriteStands();
}

// Bug 27.62. A write that has to wait for a link is late, and so holds its keys. That was the lot
// of one whose login came in pieces, or that needed a further link after a rest.
TEST(ASlowHostWithShards, HoldsUpNobodyWithAClientsFirstWrite) {
  for (const std::uint32_t shards : {2, 3, 4, 6}) {
    Cluster cluster(4, 1, shards);
    sim::World& world = cluster.world();
    sim::Machine& laptop = world.AddMachine("laptop");
    Tenant near(cluster, laptop, kPrimary);
    const Tenant earlier(cluster, laptop, kOutsider);
    cluster.machine(kOutsider).network().conditions().latency = {200ms, 200ms};
    laptop.network().conditions().split_chance = 1;
    world.RunFor(10s);
    for (int i = 0; i < 8; ++i) {
      Tenant far(cluster, laptop, kOutsider);
      far.Send({"SET", "k", "theirs"});
      for (int j = 0; j < 20; ++j, world.RunFor(40ms)) {
        const Duration began = world.elapsed();
        ASSERT_EQ(near.Do({"SET", "k", "mine"}), "OK");
        ASSERT_LT((world.elapsed() - began) / 1ms, 50) << shards << " shards, client " << i;
      }
      ASSERT_EQ(far.Receive(), "OK");
    }
  }
}

class AnyPause : public testing::TestWithParam<std::tuple<Kind, std::uint32_t>> {
 protected:
  static void PlayStories(Story (*draw)(Kind, std::uint64_t)) {
    const auto [kind, shards] = GetParam();
    const char* const given = secure_getenv("NEAP_STORIES");
    for (std::uint64_t seed = 1; seed <= (given != nullptr ? std::stoul(given) : 100); ++seed) {
      Story story = draw(kind, seed);
      story.shards = shards;
      ExpectNewerWriteStands(story);
    }
  }
};

TEST_P(AnyPause, LetsNoClosedClientsWriteUndoANewerOne) { PlayStories(Draw); }

TEST_P(AnyPause, NorWhateverItWritesAndHoweverItEnds) { PlayStories(DrawWithAnyEnd); }

// Bugs 28.122 and 28.123.
TEST_P(AnyPause, NorWhicheverLoopItIsOn) {
  if (std::get<std::uint32_t>(GetParam()) > 1) PlayStories(DrawForShards);
}

INSTANTIATE_TEST_SUITE_P(KindsAndShards, AnyPause,
                         testing::Combine(testing::Values(Kind::kClocksRun, Kind::kWallIsPutRight,
                                                          Kind::kClocksStand, Kind::kLoopsStick),
                                          testing::Values(1, 3)));

}  // namespace
}  // namespace neap::host
