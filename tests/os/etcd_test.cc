// These run against real etcd processes.
#include "os/etcd.h"

#include <csignal>
#include <fstream>
#include <list>

#include "io/whereabouts.h"
#include "os/etcd_log.h"
#include "os/files.h"
#include "os/process.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

using Item = io::Consensus::Item;
using Swapped = io::Consensus::Swapped;
using testing::ElementsAre;

struct EtcdTest : OsTest {
  struct Member {
    Address client;
    Address peer;
    Process process;
  };

  ~EtcdTest() override {
    for (Member& member : members) Kill(member);
  }

  void StartCluster(std::size_t size) {
    Access access{.credentials = CredentialsOf("ours")};
    while (members.size() < size) {
      members.push_back({FreeAddress(), FreeAddress()});
      access.etcd.push_back("https://" + members.back().client);
    }
    environment = Must(Environment::Open(access));
    for (Member& member : members) Start(member);
    AwaitQuorum();
  }

  void Start(Member& member, const std::string& token = "first") {
    std::string all;
    for (const Member& each : members) all += fmt::format(",{0}=http://{0}", each.peer);
    const fs::path credentials = CredentialsOf("ours");
    std::vector<std::string> command({FindProgram("etcd").value(),
                                      "--name",
                                      member.peer,
                                      "--data-dir",
                                      folder() / member.peer,
                                      "--listen-client-urls",
                                      "https://" + member.client,
                                      "--advertise-client-urls",
                                      "https://" + member.client,
                                      "--listen-peer-urls",
                                      "http://" + member.peer,
                                      "--initial-advertise-peer-urls",
                                      "http://" + member.peer,
                                      "--initial-cluster",
                                      all.substr(1),
                                      "--initial-cluster-token",
                                      token,
                                      "--cert-file",
                                      credentials / kCertificateFile,
                                      "--key-file",
                                      credentials / kKeyFile,
                                      "--trusted-ca-file",
                                      credentials / kAuthorityFile,
                                      "--client-cert-auth",
                                      "--election-timeout=500"});
    command.insert(command.end(), flags.begin(), flags.end());
    member.process = Must(Spawn(command, folder() / "log"));
  }

  static void Kill(const Member& member) {
    member.process.Send(SIGKILL);
    while (member.process.Running()) std::this_thread::sleep_for(1ms);
  }

  [[nodiscard]] fs::path FolderOf(const Member& member) const {
    return folder() / member.peer / "member";
  }
  [[nodiscard]] EtcdFolder Stored(const Member& member) const {
    return ReadEtcdFolder(FolderOf(member)).value_or(EtcdFolder{});
  }

  void AwaitQuorum() {
    RunUntil(runtime(), [&] { return runtime().Run(etcd().Get("any")).has_value(); });
  }

  [[nodiscard]] Runtime& runtime() const { return environment->runtime(); }
  [[nodiscard]] Etcd& etcd() const { return environment->etcd(); }

  template <class T>
  T Do(Task<Result<T>> task) {
    return Must(runtime().Run(std::move(task)));
  }
  Task<Result<Swapped>> Add(const std::string& key, const std::string& value) const {
    return etcd().Swap({key, std::nullopt}, {{key, value}});
  }
  // Tries until it is known to be there.
  void Settle(const std::string& key) const {
    RunUntil(runtime(), [&] { return runtime().Run(Add(key, "v")).has_value(); });
  }

  // Has them all hear from their members at once, so that none checks its own before the next call.
  void Refresh(std::list<Etcd>& clients) const {
    std::vector<Task<Result<Etcd::Value>>> reads;
    for (Etcd& client : clients) reads.push_back(client.Get("any"));
    runtime().Run(WhenAll(std::move(reads)));
  }

  Task<> Watch(std::string prefix, io::Consensus::Moment after) {
    watch_ended = co_await etcd().Watch(prefix, after, [this](const Item& item) {
      watched.push_back(item.key + "=" + item.value.value_or("gone"));
    });
  }

  std::vector<std::string> flags;
  std::vector<Member> members;
  std::unique_ptr<Environment> environment;
  std::vector<std::string> watched;
  std::optional<Error> watch_ended;
  Scope scope;
};

TEST_F(EtcdTest, TellsTheTimeToTheSecond) {
  StartCluster(1);
  Settle("a");
  const Instant asked = std::chrono::floor<std::chrono::seconds>(runtime().WallTime());
  const auto clocks = runtime().Run(etcd().ReadClocks(1min));
  ASSERT_EQ(clocks.size(), 1);
  EXPECT_GE(clocks[0].second, asked);
  EXPECT_LE(clocks[0].second, runtime().WallTime());
}

TEST_F(EtcdTest, CommittingNothingAddsAnEntryThatTheLogAndTheLeaderBothShow) {
  StartCluster(1);
  Settle("a");
  const EtcdRoster roster = Do(etcd().ReadRoster());
  const auto acknowledged = [&] {
    return Do(etcd().ReadAcknowledged(roster, roster.members.at(0).id)).value_or(EtcdPosition{});
  };
  const auto revision = Do(etcd().List("")).revision;
  const EtcdPosition before = acknowledged();
  Must(runtime().Run(etcd().CommitNothing()));
  const EtcdPosition after = acknowledged();
  EXPECT_GT(after.index, before.index);
  EXPECT_EQ(Do(etcd().List("")).revision, revision);

  const EtcdLog log = Stored(members[0]).log;
  EXPECT_TRUE(roster.Lists(log.identity));
  EXPECT_EQ(log.term, after.term);
  EXPECT_EQ(log.vote, log.identity.member);
  EXPECT_EQ(log.last_term, after.term);
  EXPECT_GE(log.last_index, after.index);
  EXPECT_LE(log.last_index, acknowledged().index);
}

TEST_F(EtcdTest, ALogIsReadUpToItsFirstTornRecordInWhicheverFile) {
  StartCluster(1);
  const fs::path wal = folder() / members[0].peer / "member/wal";
  const auto last_index = [&] { return Stored(members[0]).log.last_index; };
  const auto second_file = [&] {
    for (const auto& file : fs::directory_iterator(wal)) {
      if (file.path().filename().native().starts_with("0000000000000001-")) return file.path();
    }
    return fs::path();
  };
  Settle("a");
  for (int i = 0; second_file().empty(); ++i)
    (void)runtime().Run(Add(std::to_string(i), std::string(900 * kKiB, 'v')));
  const std::uint64_t before = last_index();
  EXPECT_GT(before, 60);
  Settle("torn-key");
  Kill(members[0]);
  EXPECT_GT(last_index(), before);

  const auto spoil = [](const fs::path& path, std::size_t offset) {
    std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << "spoilt";
  };
  spoil(second_file(), Must(ReadFile(second_file())).find("torn-key"));
  EXPECT_EQ(last_index(), before);
  for (const auto& file : fs::directory_iterator(wal)) spoil(file.path(), 24);
  EXPECT_FALSE(ReadEtcdFolder(FolderOf(members[0])).has_value());
}

TEST_F(EtcdTest, AFolderNamesItsMembersFromItsLogAndFromItsSnapshot) {
  flags = {"--snapshot-count=40"};
  StartCluster(3);
  const auto agrees = [&] {
    const Result<EtcdRoster> roster = runtime().Run(etcd().ReadRoster());
    (void)runtime().Run(etcd().CommitNothing());  // A commit is stored with the next entry.
    const EtcdFolder stored = Stored(members[0]);
    return roster && std::ranges::is_permutation(stored.members, roster->Seats()) &&
           stored.next_members == stored.members;
  };
  RunUntil(runtime(), agrees);
  EXPECT_EQ(Stored(members[0]).members.size(), 3);
  RunUntil(runtime(), [&] {
    (void)runtime().Run(etcd().CommitNothing());
    return std::ranges::any_of(fs::directory_iterator(FolderOf(members[0]) / "snap"),
                               [](auto& file) { return file.path().extension() == ".snap"; });
  });
  RunUntil(runtime(), agrees);
  RunUntil(runtime(),
           [&] { return runtime().Run(etcd().RemoveMember(members[2].peer)).has_value(); });
  RunUntil(runtime(), agrees);
  EXPECT_EQ(Stored(members[0]).members.size(), 2);
}

TEST_F(EtcdTest, EtcdStartsInARaisedTermEvenAfterATornWrite) {
  StartCluster(1);
  Settle("kept");
  const fs::path file = FolderOf(members[0]) / "wal/0000000000000000-0000000000000000.wal";
  const auto overwrite = [&](std::size_t offset, const std::string& bytes) {
    std::fstream(file).seekp(static_cast<std::streamoff>(offset)) << bytes;
  };
  const auto end = [&] { return Must(ReadFile(file)).find_last_not_of('\0') / 8 * 8 + 8; };
  for (const bool torn : {false, true}) {
    Kill(members[0]);
    // Its record then ends in a byte that is not zero.
    Must(RaiseEtcdTerm(FolderOf(members[0]), Stored(members[0]).log.term + 1));
    const EtcdLog before = Stored(members[0]).log;
    // Only the first sector of 2,048 bytes.
    if (torn) overwrite(end(), std::string("\0\x08\0\0\0\0\0\0", 8) + std::string(200, 'x'));
    Must(RaiseEtcdTerm(FolderOf(members[0]), before.term + 200));
    Must(RaiseEtcdTerm(FolderOf(members[0]), before.term));
    EXPECT_EQ(Stored(members[0]).log.term, before.term + 200);
    EXPECT_EQ(Stored(members[0]).log.last_index, before.last_index);
    Start(members[0]);
    Settle(torn ? "later" : "sooner");
    EXPECT_EQ(Do(etcd().Get("kept")), "v");
    EXPECT_GT(Stored(members[0]).log.last_term, before.term + 200);
  }

  EXPECT_FALSE(RaiseEtcdTerm(FolderOf(members[0]), 1000).has_value()) << "while it runs";

  // What follows damage may have been acknowledged, so it is not cut off.
  Kill(members[0]);
  overwrite(Must(ReadFile(file)).find("kept"), "lost");
  const std::size_t before = end();
  EXPECT_FALSE(RaiseEtcdTerm(FolderOf(members[0]), 1000).has_value());
  EXPECT_EQ(end(), before);
}

TEST_F(EtcdTest, SwapsOnlyIfTheGuardHolds) {
  StartCluster(1);
  const std::string binary("\0\xff\n", 3);
  EXPECT_EQ(Do(etcd().Get("a")), std::nullopt);
  EXPECT_FALSE(Do(etcd().Swap({"a", ""}, {{"a", "x"}})).applied);
  EXPECT_TRUE(Do(etcd().Swap({"a", std::nullopt}, {{"a", ""}, {binary, binary}})).applied);
  EXPECT_EQ(Do(etcd().Get(binary)), binary);
  EXPECT_EQ(Do(Add("a", "again")).found, "");
  EXPECT_TRUE(Do(etcd().Swap({"a", ""}, {{"a", std::nullopt}, {"b", "1"}})).applied);
  EXPECT_EQ(Do(etcd().Swap({"a", ""}, {{"b", "2"}})).found, std::nullopt);
  EXPECT_EQ(Do(etcd().Get("b")), "1");
  EXPECT_TRUE(Do(Add("a", "back")).applied);
  EXPECT_EQ(Do(etcd().List("")).items.size(), 3);
  EXPECT_THAT(runtime().Run(Add("big", std::string(2 * kMiB, 'x'))),
              FailsWith(ErrorKind::kInvalid, "too large"));
}

TEST_F(EtcdTest, AndOnlyIfEveryConditionDoes) {
  StartCluster(1);
  Settle("a");
  const Item guard{"b", std::nullopt};
  EXPECT_FALSE(Do(etcd().SwapIf({{"a", "v"}, {"c", "v"}}, guard, {{"b", "1"}})).applied);
  EXPECT_FALSE(Do(etcd().SwapIf({{"a", std::nullopt}}, guard, {{"b", "1"}})).applied);
  EXPECT_TRUE(Do(etcd().SwapIf({{"a", "v"}, {"c", std::nullopt}}, guard, {{"b", "1"}})).applied);
  EXPECT_EQ(Do(etcd().SwapIf({{"a", "v"}}, guard, {{"b", "2"}})).found, "1");
}

TEST_F(EtcdTest, OneOfManySwapsOfAKeyWins) {
  StartCluster(1);
  std::vector<Task<Result<Swapped>>> swaps;
  swaps.reserve(300);
  for (int i = 0; i < 300; ++i) swaps.push_back(Add(std::to_string(i % 10), std::to_string(i)));
  const auto outcomes = runtime().Run(WhenAll(std::move(swaps)));
  for (int i = 0; i < 300; ++i) {
    const auto stored = Do(etcd().Get(std::to_string(i % 10)));
    const Swapped outcome = Must(outcomes[i]);
    EXPECT_EQ(outcome.applied, stored == std::to_string(i));
    EXPECT_TRUE(outcome.applied || outcome.found == stored);
  }
}

TEST_F(EtcdTest, BatchesSwapsWithinEtcdsLimitsAndListsInPages) {
  StartCluster(1);
  constexpr int kCount = 5100;
  // Enough to fill every sender's batch, but no queue so long that a slow machine refuses its end.
  constexpr int kAtOnce = 600;
  Do(ForEach(kCount, kAtOnce, [&](std::size_t i) -> Task<Result<>> {
    std::vector<Item> changes(i % 500 == 0 ? 127 : 4);
    for (std::size_t copy = 0; copy < changes.size(); ++copy) {
      changes[copy] = {fmt::format("p/{}/{}", copy, i),
                       std::string(i % 500 == 1 ? 200'000 : 9, 'v')};
    }
    NEAP_CO_LET(const Swapped swapped,
                co_await etcd().Swap({changes[0].key, std::nullopt}, changes));
    EXPECT_TRUE(swapped.applied);
    co_return {};
  }));
  Do(Add("p0", "just past the prefix"));
  const auto listing = Do(etcd().List("p/"));
  EXPECT_EQ(listing.items.size(), 4 * kCount + 11 * 123);
  EXPECT_TRUE(std::ranges::is_sorted(listing.items, {}, &Item::key));
  EXPECT_LT(listing.revision, kCount / 20);
}

TEST_F(EtcdTest, TheFirstKeyOfAPrefixIsFound) {
  StartCluster(1);
  for (const char* key : {"a", "c/2", "c/1", "d"}) Do(Add(key, "v"));
  EXPECT_EQ(Do(etcd().FirstKey("c/")), "c/1");
  EXPECT_EQ(Do(etcd().FirstKey("b/")), "");
}

TEST_F(EtcdTest, AWatchResumesAfterARestart) {
  StartCluster(1);
  Do(Add("w/old", "0"));
  const auto after = Do(etcd().List("w/")).moment();
  Do(etcd().Swap({"w/old", "0"}, {{"w/old", std::nullopt}, {"w/new", "1"}, {"x", "2"}}));
  scope.Spawn(Watch("w/", after));
  RunUntil(runtime(), [&] { return watched.size() == 2; });

  Kill(members[0]);
  EXPECT_THAT(runtime().Run(etcd().Get("x")),
              FailsWith(ErrorKind::kUnavailable, "cannot reach etcd"));
  EXPECT_THAT(runtime().Run(Add("y", "")), FailsWith(ErrorKind::kUnavailable, members[0].client));
  Start(members[0]);
  Settle("w/later");
  RunUntil(runtime(), [&] { return watched.size() >= 3; });
  EXPECT_THAT(watched, ElementsAre("w/old=gone", "w/new=1", "w/later=v"));
  EXPECT_FALSE(watch_ended);
}

TEST_F(EtcdTest, AWatchEndsIfItsHistoryIsGone) {
  StartCluster(1);
  for (const char* key : {"a", "b", "c"}) Do(Add(key, ""));
  EtcdGateway gateway(runtime(), environment->network(), {{members[0].client}});
  Do(gateway.Write("/v3/kv/compaction", {{"revision", 4}}));
  runtime().Run(Watch("", {1}));
  EXPECT_THAT(watch_ended->message, testing::HasSubstr("compacted"));
}

TEST_F(EtcdTest, ADeleteAtTheCompactedRevisionIsNotMissedInSilence) {
  StartCluster(1);
  Do(Add("a", "1"));
  Do(etcd().Swap({"a", "1"}, {{"a", {}}}));
  Do(Add("b", "1"));
  EtcdGateway gateway(runtime(), environment->network(), {{members[0].client}});
  Do(gateway.Write("/v3/kv/compaction", {{"revision", 3}, {"physical", true}}));
  Scope watching;
  watching.Spawn(Watch("", {2}));
  RunUntil(runtime(), [&] { return watch_ended || !watched.empty(); });
  EXPECT_TRUE(watch_ended || watched.front() == "a=gone") << watched.front();
}

// With these flags a compaction commits each key that it erases, and not yet that it has finished.
TEST_F(EtcdTest, ACrashWhileADeleteIsCompactedTakesBackNoRevision) {
  flags = {"--experimental-compaction-batch-limit=1", "--backend-batch-interval=1h"};
  StartCluster(1);
  Do(Add("a", "1"));
  Do(etcd().Swap({"a", "1"}, {{"a", {}}}));
  const auto revision = Do(etcd().List("a")).revision;
  EtcdGateway gateway(runtime(), environment->network(), {{members[0].client}});
  Do(gateway.Write("/v3/kv/compaction", {{"revision", revision}}));
  std::this_thread::sleep_for(1s);
  Kill(members[0]);
  Start(members[0]);
  AwaitQuorum();
  EXPECT_EQ(Do(etcd().List("a")).revision, revision);
  EXPECT_FALSE(etcd().frozen());
}

// Bug 22.113. They are sent in one turn, and etcd makes all of a batch's comparisons first.
TEST_F(EtcdTest, OfTwoSwapsThatRuleEachOtherOutOnlyOneApplies) {
  StartCluster(1);
  std::size_t applied = 0;
  Do(ForEach(2, 2, [&](std::size_t i) -> Task<Result<>> {
    const Item own{std::to_string(i), std::nullopt};
    const Item other{std::to_string(1 - i), std::nullopt};
    const Item change{own.key, "taken"};
    NEAP_CO_LET(const Swapped swapped,
                co_await etcd().SwapIf(std::vector(1, other), own, std::vector(1, change)));
    if (swapped.applied) ++applied;
    co_return {};
  }));
  EXPECT_EQ(applied, 1);
}

TEST_F(EtcdTest, DeletesAreBatchedWithinEtcdsLimits) {
  StartCluster(1);
  Do(ForEach(600, 600, [&](std::size_t i) -> Task<Result<>> {
    const Item absent{std::to_string(i), std::nullopt};
    NEAP_CO_TRY(co_await etcd().Swap(absent, std::vector(1, absent)));
    co_return {};
  }));
}

TEST_F(EtcdTest, AWatchThatIsCheckedLeavesAFrozenMember) {
  StartCluster(3);
  std::list<Etcd> clients;
  std::size_t heard = 0;
  Scope watching;
  // A client picks its member at random, so there are many.
  while (clients.size() < 12) {
    Etcd& client =
        clients.emplace_back(runtime(), environment->network(),
                             std::vector<Endpoint>{{members[0].client}, {members[1].client}});
    watching.Spawn([](Etcd& client, std::size_t& heard) -> Task<> {
      co_await client.Watch("k", {1}, [&](const Item&) { ++heard; });
    }(client, heard));
  }
  Settle("k1");
  RunUntil(runtime(), [&] { return heard == clients.size(); });
  members[0].process.Send(SIGSTOP);
  const Uptime frozen = runtime().Now();
  Settle("k2");
  RunUntil(runtime(), [&] {
    for (Etcd& client : clients) client.CheckWatches();
    return heard == 2 * clients.size();
  });
  // By itself a watch moves after three intervals.
  EXPECT_LT(runtime().Now() - frozen, 3 * kWatchProgressInterval - 1s);
}

TEST_F(EtcdTest, CarriesOnWhicheverMemberIsLost) {
  StartCluster(3);
  scope.Spawn(Watch("k", Do(etcd().List("k")).moment()));
  std::vector<std::string> expected;
  for (Member& member : members) {
    Kill(member);
    const std::string key = fmt::format("k{}", expected.size());
    Settle(key);
    expected.push_back(key + "=v");
    RunUntil(runtime(), [&] { return watched.size() >= expected.size(); });
    Start(member);
  }
  EXPECT_EQ(watched, expected);
}

TEST_F(EtcdTest, ACallToAFrozenMemberEndsOnceAnotherAnswers) {
  StartCluster(3);
  // A client picks its member at random, so there are many. A frozen leader silences all, but
  // it no longer leads at the next turn.
  bool left = false;
  for (std::size_t turn = 0; turn < 2 * members.size() && !left; ++turn) {
    const Member& frozen = members[0];
    const Member& next = members[1];
    std::list<Etcd> clients;
    while (clients.size() < 10) {
      Etcd& client = clients.emplace_back(runtime(), environment->network(),
                                          std::vector<Endpoint>{{frozen.client}, {next.client}});
      RunUntil(runtime(), [&] { return runtime().Run(client.Get("any")).has_value(); });
    }
    Refresh(clients);
    frozen.process.Send(SIGSTOP);
    std::this_thread::sleep_for(100ms);
    std::vector<Task<Result<Swapped>>> swaps;
    for (Etcd& client : clients) swaps.push_back(client.Swap({"a", std::nullopt}, {{"a", "1"}}));
    for (const Result<Swapped>& swapped : runtime().Run(WhenAll(std::move(swaps)))) {
      left |= !swapped && swapped.error().message.find("the next member") != std::string::npos;
    }
    frozen.process.Send(SIGCONT);
  }
  EXPECT_TRUE(left);
}

TEST_F(EtcdTest, SoItDoesIfTheMemberAfterItIsFrozenToo) {
  StartCluster(3);
  // If it leads at one turn, it does not at the next.
  int left = 0;
  for (std::size_t turn = 0; turn < 3 * members.size() && left <= 15; ++turn) {
    const Member& frozen = members[0];
    std::vector<Endpoint> endpoints(7, {frozen.client});
    endpoints.push_back({members[1].client});
    std::list<Etcd> clients;
    while (clients.size() < 30) {
      Etcd& client = clients.emplace_back(runtime(), environment->network(), endpoints);
      RunUntil(runtime(), [&] { return runtime().Run(client.Get("any")).has_value(); });
    }
    Refresh(clients);
    frozen.process.Send(SIGSTOP);
    std::this_thread::sleep_for(100ms);
    std::vector<Task<Result<Swapped>>> swaps;
    for (Etcd& client : clients) swaps.push_back(client.Swap({"a", std::nullopt}, {{"a", "1"}}));
    left = std::ranges::count_if(runtime().Run(WhenAll(std::move(swaps))), [](const auto& swapped) {
      return !swapped && swapped.error().message.find("the next member") != std::string::npos;
    });
    frozen.process.Send(SIGCONT);
  }
  EXPECT_GT(left, 15);
}

// Bug 20.49.
TEST_F(EtcdTest, AWriteIsNotGivenToAMemberThatFrozeAWhileAgo) {
  StartCluster(3);
  // If it leads at one turn, it does not at the next.
  bool all_answered = false;
  for (std::size_t turn = 0; turn < 3 * members.size() && !all_answered; ++turn) {
    const Member& frozen = members[0];
    const std::vector<Endpoint> endpoints{{frozen.client}, {members[1].client}};
    std::list<Etcd> clients;
    while (clients.size() < 16) {
      Etcd& client = clients.emplace_back(runtime(), environment->network(), endpoints);
      RunUntil(runtime(), [&] { return runtime().Run(client.Get("any")).has_value(); });
    }
    frozen.process.Send(SIGSTOP);
    std::this_thread::sleep_for(700ms);
    all_answered = std::ranges::all_of(clients, [&](Etcd& client) {
      return runtime().Run(client.Swap({"a", std::nullopt}, {{"a", "1"}})).has_value();
    });
    frozen.process.Send(SIGCONT);
  }
  EXPECT_TRUE(all_answered);
}

TEST_F(EtcdTest, AWriteThatWasPassedToAFrozenLeaderEndsOnceThereIsAnother) {
  StartCluster(3);
  // The client calls only the other two. The leader stays until it has had its turn.
  bool ended = false;
  for (std::size_t turn = 0; turn < 3 * members.size() && !ended; ++turn) {
    const auto member = [&](std::size_t after) -> Member& { return members[(turn + after) % 3]; };
    Etcd client(runtime(), environment->network(), {{member(1).client}, {member(2).client}});
    RunUntil(runtime(), [&] { return runtime().Run(client.Get("any")).has_value(); });
    member(0).process.Send(SIGSTOP);
    std::this_thread::sleep_for(50ms);
    const Result<Swapped> swapped = runtime().Run(client.Swap({"a", std::nullopt}, {{"a", "1"}}));
    ended = !swapped && swapped.error().message.find("its leader has changed") != std::string::npos;
    EXPECT_TRUE(!ended || swapped.error().kind == ErrorKind::kUnknown);
    member(0).process.Send(SIGCONT);
  }
  EXPECT_TRUE(ended);
}

TEST_F(EtcdTest, ASwapThatGetsNoAnswerIsUnknown) {
  StartCluster(1);
  members[0].process.Send(SIGSTOP);
  std::this_thread::sleep_for(100ms);
  EXPECT_THAT(runtime().Run(Add("a", "1")), FailsWith(ErrorKind::kUnknown, "no answer"));
}

TEST_F(EtcdTest, ABusyMemberIsDialledOnceHoweverManyCallsGiveUp) {
  StartCluster(1);
  std::list<End> accepted;
  std::vector<std::unique_ptr<io::Listener>> listeners;
  std::vector<Endpoint> endpoints;
  for (int member = 0; member < 3; ++member) {
    endpoints.push_back({FreeAddress(), /*tls=*/false});
    listeners.push_back(Must(environment->network().Listen(
        endpoints.back().address, io::Audience::kTenants,
        [&](std::unique_ptr<io::Stream> stream) { accepted.emplace_back(std::move(stream)); })));
  }
  Etcd busy(runtime(), environment->network(), endpoints);
  std::vector<Task<Result<Etcd::Listing>>> calls;
  std::generate_n(std::back_inserter(calls), 10, [&] { return busy.List("any"); });
  EXPECT_THAT(runtime().Run(WhenAll(std::move(calls))),
              testing::Each(FailsWith(ErrorKind::kUnavailable, "no answer")));
  EXPECT_EQ(accepted.size(), 3);
}

struct ReplacedTest : EtcdTest, testing::WithParamInterface<const char*> {};

// With the first token again, the cluster id is the same, as after going back to a snapshot.
INSTANTIATE_TEST_SUITE_P(ByToken, ReplacedTest, testing::Values("first", "second"));

TEST_P(ReplacedTest, WatchesEndAndSwapsAreRefusedUntilARebuild) {
  StartCluster(1);
  Do(Add("a", "1"));
  scope.Spawn(Watch("", {0}));
  RunUntil(runtime(), [&] { return !watched.empty(); });
  Kill(members[0]);
  fs::remove_all(folder() / members[0].peer);
  Start(members[0], GetParam());
  AwaitQuorum();
  EXPECT_THAT(runtime().Run(Add("b", "2")),
              FailsWith(ErrorKind::kUnavailable, "etcd was replaced"));
  EXPECT_EQ(Do(etcd().Get("b")), std::nullopt);
  RunUntil(runtime(), [&] { return watch_ended.has_value(); });

  Etcd command(runtime(), environment->network(), {{members[0].client}});
  Do(command.Swap({io::kRebuiltKey, std::nullopt}, {{io::kRebuiltKey, "1"}}));
  EXPECT_TRUE(Do(Add("b", "2")).applied);
}

// Bug 20.42.
TEST_P(ReplacedTest, AHostsWhereaboutsAreTakenAllTheSame) {
  StartCluster(1);
  Do(Add("a", "1"));
  Kill(members[0]);
  fs::remove_all(folder() / members[0].peer);
  Start(members[0], GetParam());
  AwaitQuorum();
  const std::string key = std::string(io::kWhereaboutsPrefix) + "host-0";
  EXPECT_THAT(runtime().Run(etcd().Swap({key, std::nullopt}, {{key, "here"}, {"b", "2"}})),
              FailsWith(ErrorKind::kUnavailable, "etcd was replaced"));
  EXPECT_TRUE(Do(Add(key, "here")).applied);
  EXPECT_EQ(Do(Add(key, "there")).found, "here");
  EXPECT_TRUE(etcd().frozen());
}

// Bug 20.21. The new etcd would wait in silence until it had come as far as the old one.
TEST_P(ReplacedTest, AWatchFromAListingOfTheOldOneEnds) {
  StartCluster(1);
  for (const char* key : {"a", "b", "c", "d"}) Do(Add(key, "1"));
  const auto listing = Do(etcd().List(""));
  Kill(members[0]);
  fs::remove_all(folder() / members[0].peer);
  Start(members[0], GetParam());
  AwaitQuorum();
  scope.Spawn(Watch("", listing.moment()));
  RunUntil(runtime(), [&] { return watch_ended.has_value(); });

  watch_ended.reset();
  scope.Spawn(Watch("", Do(etcd().List("")).moment()));
  Etcd command(runtime(), environment->network(), {{members[0].client}});
  Do(command.Swap({"e", std::nullopt}, {{"e", "2"}}));
  RunUntil(runtime(), [&] { return watch_ended || !watched.empty(); });
  EXPECT_THAT(watched, ElementsAre("e=2"));
}

TEST_P(ReplacedTest, AMarkBehindAnEarlierOneThawsToo) {
  StartCluster(1);
  Do(Add(io::kRebuiltKey, "9"));
  Kill(members[0]);
  Start(members[0]);
  AwaitQuorum();  // Over a new connection, which reads the mark.
  Kill(members[0]);
  fs::remove_all(folder() / members[0].peer);
  Start(members[0], GetParam());
  AwaitQuorum();
  EXPECT_TRUE(etcd().frozen());

  Etcd command(runtime(), environment->network(), {{members[0].client}});
  Do(command.Swap({io::kRebuiltKey, std::nullopt}, {{io::kRebuiltKey, "1"}}));
  EXPECT_TRUE(Do(Add("b", "2")).applied);
  EXPECT_FALSE(etcd().frozen());
}

TEST_F(EtcdTest, AnotherClustersCredentialsAreRefused) {
  StartCluster(1);
  // It trusts our authority too, so it is etcd that has to refuse.
  const fs::path other = CredentialsOf("other");
  Must(WritePrivateFile(other / kAuthorityFile,
                        Must(ReadFile(other / kAuthorityFile)) +
                            Must(ReadFile(CredentialsOf("ours") / kAuthorityFile))));
  const auto stranger =
      Must(Environment::Open({.etcd = {"https://" + members[0].client}, .credentials = other}));
  EXPECT_THAT(stranger->runtime().Run(stranger->consensus().Get("a")),
              FailsWith(ErrorKind::kUnavailable, "cannot reach etcd"));
}

}  // namespace
}  // namespace neap::os
