// Operators' commands on a database that has partitions.
#include <cmath>

#include "admin/barrier.h"
#include "admin/salvage.h"
#include "admin/set_aside.h"
#include "admin/survivor.h"
#include "admin/verify.h"
#include "catalog/layout.h"
#include "host/copies/barrier.h"
#include "tests/admin/partitioned.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

std::optional<Database> Stored(sim::World& world, DbId id) {
  const auto value = world.consensus().Get(catalog::layout::DatabaseKey(id));
  if (!value) return std::nullopt;
  return catalog::layout::FromValue<Database>("", *value).value();
}

class PartitionsTest : public PartitionedTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(Create(Big()), "");
    Fill("first-value");
  }

  void Change(const DatabaseChange& change) { rig.Must(ChangeDatabase(Operator(), "big", change)); }
};

TEST_F(PartitionsTest, EachHasItsOwnPrimaryAndPhases) {
  world.RunFor(15min);  // Balancing leaves them so.
  std::set<NodeName> primaries;
  std::set<std::uint64_t> phases;
  std::map<NodeName, int> replicas;
  for (const Database& record : Records()) {
    primaries.insert(record.config.primary);
    phases.insert(record.settings.identity.phase_seed);
    for (const NodeName& host : record.config.in_sync) ++replicas[host];
  }
  EXPECT_EQ(primaries.size(), kPartitions);
  EXPECT_EQ(phases.size(), kPartitions);
  EXPECT_THAT(replicas, Each(testing::Pair(testing::_, 3)));
}

TEST_F(PartitionedTest, TheMostAreCreatedChangedAndDropped) {
  EXPECT_THAT(Create(Big(0)), HasSubstr("from 1 to 1024"));
  EXPECT_THAT(Create(Big(1025)), HasSubstr("from 1 to 1024"));
  ASSERT_EQ(Create(Big(1024)), "");
  rig.Must(ChangeDatabase(Operator(), "big", {.add_families = {"more"}}));
  const Partitions records = Records();
  ASSERT_EQ(records.size(), 1024);
  EXPECT_THAT(records.back().settings.families, ElementsAre("default", "more"));
  rig.Must(DropPartitions(Operator(), records));
  EXPECT_THAT(Records(), Each(Field(&Database::holders, IsEmpty())));
}

TEST_F(PartitionedTest, ACreationThatIsCutOffServesNobodyUntilItIsRunAgain) {
  std::vector<Created> created;
  CutOff(CreateDatabases(Operator(), Big(200), created),
         [&] { return world.consensus().Get(catalog::layout::NameKey("big:2")).has_value(); });
  world.RunFor(5s);
  ASSERT_LT(Records().size(), 200);
  EXPECT_THAT(Do(0, {"PING"}), StartsWith("(no login)"));
  const auto views = rig.Must(SurveyPartitions(Operator(), "big"));
  EXPECT_THAT(Wholes(views).front().WhyNotServing(), HasSubstr("has not been finished"));
  EXPECT_THAT(Create(Big(3)), HasSubstr("there is already"));

  ASSERT_EQ(Create(Big(200)), "");
  EXPECT_EQ(Records().size(), 200);
  EXPECT_EQ(Do(199, {"DBSIZE"}), "0");
  EXPECT_THAT(Create(Big(200)), HasSubstr("there is already"));
}

TEST_F(PartitionedTest, NoPartitionAppearsAfterADrop) {
  std::vector<Created> created;
  CutOff(CreateDatabases(Operator(), Big(), created),
         [&] { return world.consensus().Get(catalog::layout::NameKey("big")).has_value(); });
  const Partitions records = Records();
  rig.Must(DropPartitions(Operator(), records));
  Database late = DraftOfPartition(records.front(), 3);
  late.wanted = records.front().wanted;
  EXPECT_THAT(Refusal(Operator().catalog().Create(late)), HasSubstr("was dropped"));
}

TEST_F(PartitionsTest, PasswordsAndFamiliesBelongToTheWhole) {
  Change({.add_families = {"queues"}, .default_ttl = 1h});
  EXPECT_EQ(rig.Must(ChangeAllDatabases(Operator(), {.settings = {.interval = 2h}})).changed, 2);
  for (const Database& record : Records()) {
    EXPECT_EQ(record.settings.RetentionOf("queues").default_ttl, 1h);
    EXPECT_EQ(record.settings.interval, 2h);
  }
  ExpectFilled("first-value");
  EXPECT_THAT(Refusal(ChangeDatabase(Operator(), "big:2", {.add_families = {"own"}})),
              HasSubstr("a whole database"));
  Change({.password = MakePassword("another", world.random())->hash});
  for (std::uint32_t i = 0; i < kPartitions; ++i)
    EXPECT_NE(Do(i, {"GET", KeyIn(i)}), "first-value");
}

TEST_F(PartitionsTest, TheControllerFinishesAChangeAndADropThatWereCutOff) {
  const Partitions records = Records();
  const auto first = [&] { return Stored(world, records[0].id).value_or(Database{}); };
  const auto last = [&] { return Stored(world, records.back().id).value_or(Database{}); };
  CutOff(ChangeDatabase(Operator(), "big", {.add_families = {"more"}}),
         [&] { return first().settings.families.size() == 2; });
  ASSERT_EQ(last().settings.families.size(), 1);
  world.RunFor(30s);
  EXPECT_EQ(last().settings.families.size(), 2);

  CutOff(DropPartitions(Operator(), records), [&] { return first().dropped; });
  ASSERT_FALSE(last().dropped);
  world.RunFor(30s);
  EXPECT_THAT(rig.Search("first-value"), IsEmpty());
  ASSERT_EQ(Create(Big()), "");
  ExpectFilled("(nil)");
}

TEST_F(PartitionsTest, OneSlotCanUseTheWholeQuotaAndNoMore) {
  constexpr std::uint64_t kLimit = 2 * kMiB;
  Change({.settings = {.max_bytes = kLimit, .max_operations_per_s = 5000}});
  const std::string value(32 * kKiB, 'v');
  std::uint64_t stored = 0;
  for (int i = 0; i < 120; ++i, world.RunFor(1s)) {
    if (Do(3, {"SET", KeyIn(3) + std::to_string(i), value}) == "OK") stored += value.size();
  }
  EXPECT_GT(stored, 0.9 * kLimit);
  EXPECT_LT(stored, 1.25 * kLimit);
  EXPECT_THAT(Do(3, {"SET", KeyIn(3), value}), HasSubstr("its limit is 2097152"));
  std::uint64_t shares = 0;
  for (const Database& record : Records()) {
    shares += record.settings.max_bytes;
    EXPECT_EQ(WholeSettings(record).max_bytes, kLimit);
    EXPECT_EQ(record.settings.max_operations_per_s, 1000);
  }
  EXPECT_NEAR(shares, kLimit, kPartitions);
  const std::uint64_t settled = Records()[3].version;
  world.RunFor(1min);
  EXPECT_EQ(Records()[3].version, settled);
}

TEST_F(PartitionsTest, ARefusalOfOperationsQuotesTheLimitOfTheWhole) {
  Change({.settings = {.max_operations_per_s = 50}});
  for (int i = 0; i < 2; ++i)  // The first is on credit.
    ASSERT_EQ(Do(3, {"SET", KeyIn(3), std::string(kMiB, 'v')}), "OK");
  EXPECT_THAT(Do(3, {"GET", KeyIn(3)}), HasSubstr("50, of the database's limit of 50 operations"));
}

TEST_F(PartitionsTest, APurgeCoversEveryPartitionAndNamesAClone) {
  rig.Must(PurgeDatabase(Operator(), "big", true));
  Fill("second-value");
  ASSERT_THAT(rig.Search("first-value"), testing::Not(IsEmpty()));
  const Purge purge = rig.Must(PurgeDatabase(Operator(), "big", true));
  EXPECT_THAT(rig.Search("first-value"), IsEmpty());
  EXPECT_TRUE(purge.done());
  EXPECT_GE(purge.Whole().PurgedThrough(), purge.requested);
  EXPECT_THAT(purge.elsewhere.Clauses(), IsEmpty());

  rig.Must(CloneDatabase(Operator(), "big", "copy"));
  EXPECT_THAT(rig.Must(PurgeDatabase(Operator(), "big", true)).elsewhere.copies,
              ElementsAre("copy"));
}

TEST_F(PartitionsTest, AHostThatTheFirstPartitionIsNotOnHoldsUpPurges) {
  const Partitions records = Records();
  std::size_t host = 0;
  while (Holds(records[0], fmt::format("host-{}", host))) ++host;
  Kill({host});
  world.RunFor(5s);
  EXPECT_THAT(Refusal(PurgeDatabase(Operator(), "big", true)), HasSubstr("is away"));
  EXPECT_FALSE(rig.Must(PurgeDatabase(Operator(), "big", false)).done());

  // Even those of an ordinary database that has taken the name.
  rig.Must(DropPartitions(Operator(), records));
  ASSERT_EQ(Create({.names = {"big"}}), "");
  EXPECT_THAT(rig.Must(PurgeDatabase(Operator(), "big", false)).elsewhere.namesake_hosts,
              ElementsAre(fmt::format("host-{}", host)));
  Start({host});
  EXPECT_TRUE(rig.Must(PurgeDatabase(Operator(), "big", true)).done());
  EXPECT_THAT(rig.Search("first-value"), IsEmpty());
}

TEST_F(PartitionsTest, MoveDrainVerifyAndSalvage) {
  EXPECT_THAT(Refusal(MoveDatabase(Operator(), "big", "host-4")), HasSubstr("as in 'big:0'"));
  rig.Must(MoveDatabase(Operator(), "big:0", "host-4"));
  rig.Must(MoveDatabase(Operator(), "big:2", "host-4"));
  EXPECT_EQ(rig.Show("big:2").record.config.primary, "host-4");
  Change({.unpin = true});
  EXPECT_THAT(Records(), Each(Field(&Database::pinned, false)));
  rig.Must(Drain(Operator(), "host-4"));
  for (const Database& record : Records()) EXPECT_FALSE(Holds(record, "host-4"));
  ExpectFilled("first-value");

  rig.Must(PurgeDatabase(Operator(), "big", true));
  const Verification verification = rig.Must(VerifyDatabase(Operator(), "big"));
  EXPECT_THAT(verification.problems, IsEmpty());
  std::uint64_t files = 0;
  for (const auto& [host, verified] : verification.replicas) files += verified.files;
  EXPECT_EQ(files, 3 * kPartitions);

  const Database damaged = Records()[3];
  const std::string own = fmt::format("files/{:016x}", static_cast<std::uint64_t>(damaged.id));
  for (const NodeName& host : damaged.wanted) {
    sim::Disk& disk = rig.machine(NumberOf(host)).disk();
    for (const std::string& path : disk.Paths()) {
      if (path.starts_with(own)) disk.FlipBit(path, disk.Contents(path).find("first-value"));
    }
  }
  EXPECT_THAT(rig.Must(VerifyDatabase(Operator(), "big")).problems,
              testing::Contains(StartsWith("partition 3: ")));
  const std::vector<FileId> lost = rig.Must(FindLostFiles(Operator(), "big"));
  EXPECT_EQ(rig.Must(SalvageFiles(Operator(), "big", lost)).files, 1);
  EXPECT_EQ(Do(3, {"GET", KeyIn(3)}), "(nil)");
  EXPECT_EQ(Do(2, {"GET", KeyIn(2)}), "first-value");
}

TEST_F(PartitionsTest, LossIsAcceptedOnlyWhereThereIsNoPrimary) {
  EXPECT_FALSE(Leaderless(rig.Must(SurveyPartitions(Operator(), "big"))));
  const std::vector<NodeName> hosts = Records()[2].wanted;
  Kill({0, 1, 2, 3, 4});
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    if (host != NumberOf(hosts[0]) && host != NumberOf(hosts[1])) rig.Start(host);
  }
  world.RunFor(20s);
  const auto stuck = Leaderless(rig.Must(SurveyPartitions(Operator(), "big"))).value();
  EXPECT_LT(stuck.size(), kPartitions);
  for (const DatabaseView& view : stuck)
    rig.Must(AcceptLoss(Operator(), view, ChooseSurvivor(view, {}).value()));
  world.RunFor(30s);
  const auto views = rig.Must(SurveyPartitions(Operator(), "big"));
  EXPECT_EQ(Wholes(views).front().WhyNotServing(), "");
}

TEST_F(PartitionsTest, ARebuildPutsThemAllBack) {
  LoseTheCatalog();
  EXPECT_EQ(rig.Must(SurveyPartitions(Operator(), "big")).size(), kPartitions);
  const Rebuilt rebuilt = Rebuild();
  EXPECT_THAT(rebuilt.frozen, IsEmpty());
  EXPECT_EQ(rebuilt.databases, 2);  // With the rig's own.
  EXPECT_EQ(Rebuild().present, 2);
  Change({.add_families = {"more"}});
  EXPECT_EQ(Records().size(), kPartitions);
  ExpectFilled("first-value");
}

TEST_F(PartitionsTest, NothingIsClaimedOrMadeAnewWhileAPartitionIsFrozen) {
  std::size_t host = 0;
  while (Holds(Records()[0], fmt::format("host-{}", host))) ++host;
  world.consensus().Wipe();
  Kill({host});
  world.RunFor(5s);
  ASSERT_THAT(
      Rebuild().frozen,
      testing::AllOf(testing::Contains(Field(&Rebuilt::Frozen::name, "big")),
                     testing::Contains(Field(&Rebuilt::Frozen::name, StartsWith("big"))).Times(1)));
  EXPECT_THAT(Refusal(PurgeDatabase(Operator(), "big", true)), HasSubstr("is incomplete"));
  EXPECT_THAT(Refusal(ChangeDatabase(Operator(), "big", {.add_families = {"x"}})),
              HasSubstr("is incomplete"));
  EXPECT_THAT(Refusal(CloneDatabase(Operator(), "big", "copy")), HasSubstr("is incomplete"));
  EXPECT_THAT(Create(Big()), HasSubstr("there is already"));

  const Partitions records = Records();
  rig.Must(DropPartitions(Operator(), records));
  EXPECT_THAT(rig.Must(LookElsewhere(Operator(), records)).strays, testing::Not(IsEmpty()));
  Start({host});
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  EXPECT_THAT(rig.Search("first-value"), IsEmpty());
}

TEST_F(PartitionsTest, PartitionsThatOutliveTheirFirstKeepTheNameUntilTheyAreDropped) {
  const Partitions before = Records();
  CutOff(DropPartitions(Operator(), before),
         [&] { return Stored(world, before[0].id).value_or(Database{}).dropped; });
  world.RunFor(100ms);
  LoseTheCatalog();
  world.RunFor(30s);
  for (const NodeName& host : before[0].wanted) {
    Kill({NumberOf(host)});
    Start({NumberOf(host)});
  }
  Rebuild();
  const Partitions leftovers = Records();
  ASSERT_EQ(leftovers.size(), kPartitions - 1);
  const auto views = rig.Must(SurveyPartitions(Operator(), "big"));
  EXPECT_THAT(Wholes(views).front().WhyNotServing(), HasSubstr("partition 0 can't be found"));
  EXPECT_THAT(Create({.names = {"big"}}), HasSubstr("there is already"));
  rig.Must(DropPartitions(Operator(), leftovers));
  EXPECT_THAT(rig.Search("first-value"), IsEmpty());
  EXPECT_EQ(Create(Big()), "");
}

TEST_F(PartitionsTest, ItServesAsATemplate) {
  CreateRequest request{.names = {"one", "two"},
                        .from = "big",
                        .password = "secret",
                        .settings = {.max_bytes = kGiB}};
  std::vector<Created> created;
  CutOff(CreateDatabases(Operator(), request, created),
         [&] { return world.consensus().Get(catalog::layout::NameKey("two:1")).has_value(); });
  EXPECT_THAT(Create(request), HasSubstr("already a database named 'one'"));
  request.if_not_exists = true;
  ASSERT_EQ(Create(request), "");
  for (const std::string& name : request.names) {
    ExpectFilled("first-value", name);
    for (const Database& copy : Records(name)) {
      EXPECT_EQ(copy.settings.identity, schedule::IdentityOf(copy.name));
      EXPECT_EQ(WholeSettings(copy).max_bytes, kGiB);
      EXPECT_NE(copy.passwords, Records().front().passwords);
    }
  }
  EXPECT_THAT(Refusal(CloneDatabase(Operator(), "big", "one")), HasSubstr("there is already"));
  EXPECT_THAT(rig.Must(PurgeDatabase(Operator(), "big", true)).elsewhere.copies,
              testing::UnorderedElementsAre("one", "two"));
}

TEST_F(PartitionsTest, WhatWouldCopyOnlyOnePartitionIsRefused) {
  EXPECT_THAT(Create({.names = {"copy"}, .from = "big:1"}), HasSubstr("a whole database"));
  EXPECT_THAT(Refusal(CloneDatabase(Operator(), "big:1", "copy")), HasSubstr("a whole database"));
}

// The test is the barrier for the first partition.
class PartitionHoldTest : public PartitionsTest {
 protected:
  // Returns once writes are held.
  void Hold() {
    record = Records().front();
    handlers.On<host::Arrive>([this](rpc::Channel&, host::Arrive stage) { return Arrive(stage); });
    channel = rig.Must(Dial(rig.admin(), record.config.primary, &handlers));
    rig.desk().Spawn(Keep(channel->Call(host::ExportAtBarrier{record.id}, 1min), image));
    ASSERT_TRUE(world.RunUntil([&] { return holding; }));
  }
  void TearDown() override { rig.desk().LosePower(); }

  Task<Result<rpc::Done>> Arrive(host::Arrive stage) {
    holding = stage.holding;
    co_await (holding ? all_hold.Get() : others_flush());
    co_return rpc::Done{};
  }
  template <class T>
  static Task<> Keep(Task<T> task, std::optional<T>& outcome) {
    outcome = co_await task;
  }
  Task<std::string> Write(std::string value) {
    rig.Use("big");
    return rig.Send(0, {"SET", KeyIn(0), std::move(value)});
  }

  Database record;
  std::function<Task<bool>()> others_flush = []() -> Task<bool> { co_return true; };
  Promise<bool> all_hold;
  bool holding = false;
  std::optional<Result<host::Image>> image;
  std::optional<std::string> written;
  rpc::Handlers handlers;
  std::shared_ptr<rpc::Channel> channel;
};

TEST_F(PartitionHoldTest, ReadsGoOnAndWritesResumeIfTheCommandStalls) {
  Hold();
  rig.desk().Spawn(Keep(Write("late"), written));
  world.RunFor(host::kLongestHold / 2);
  EXPECT_EQ(Do(0, {"GET", KeyIn(0)}), "first-value");
  EXPECT_FALSE(written);
  world.RunFor((host::kLongestHold / 2) + 100ms);
  EXPECT_EQ(written, "OK");
  EXPECT_TRUE(image && !*image);
}

TEST_F(PartitionHoldTest, ASnapshotThatComesAfterTheLapseIsRefused) {
  std::optional<Result<>> flushed;
  others_flush = [&]() -> Task<bool> { co_return co_await Write("unflushed") == "OK"; };
  Hold();
  // The snapshot must wait for another flush, which is slow.
  const std::size_t primary = NumberOf(record.config.primary);
  auto& conditions = rig.machine(primary).disk().conditions();
  const auto usual = std::exchange(conditions.latency, {1200ms, 1200ms});
  rig.machine(primary).Spawn(
      Keep(rig.replicas(primary).PrimaryOf(record.id)->engine()->Flush(), flushed));
  world.RunFor(100ms);
  conditions.latency = usual;
  all_hold.Set(true);
  rig.desk().Spawn(Keep(Write("late"), written));
  ASSERT_TRUE(world.RunUntil([&] { return image && flushed; }));
  EXPECT_THAT(image && !*image ? image->error().message : "", HasSubstr("could not hold"));
}

// A tenant takes a counter round the partitions, as fast as they answer.
class PartitionBarrierTest : public PartitionedTest, public testing::WithParamInterface<int> {
 protected:
  PartitionBarrierTest() : PartitionedTest(GetParam()) {}

  void SetUp() override {
    ASSERT_EQ(Create(Big()), "");
    Fill("0");
    tenant.Spawn(Count());
    // So that no two flushes end together.
    rig.machine(GetParam() % Rig::kHosts).disk().conditions().latency = {0ms, 20ms};
    world.RunFor(500ms);
  }
  void TearDown() override { tenant.LosePower(); }

  Task<> Count() {
    std::array<std::optional<redis::Client>, kPartitions> clients;
    while (true) {
      const std::uint32_t number = steps % kPartitions;
      std::optional<redis::Client>& client = clients[number];
      if (!client) {
        client.emplace(tenant.runtime(), tenant.network(), nodes.at("host-0").client);
        std::ignore = co_await client->LogIn("big", "secret", 20s);
      }
      const Duration sent = world.elapsed();
      const auto reply = co_await client->Call(
          {"SET", KeyIn(number), std::to_string(1 + (steps / kPartitions))}, 20s);
      longest = std::max(longest, world.elapsed() - sent);
      if (reply && reply->text == "OK") {
        ++steps;
      } else {
        client.reset();
        co_await io::Sleep(tenant.runtime(), 100ms);
      }
    }
  }

  void ExpectOneMoment(std::uint32_t least_steps) {
    tenant.LosePower();
    world.RunFor(5s);
    std::vector<int> counters(kPartitions);
    for (std::uint32_t i = 0; i < kPartitions; ++i)
      counters[i] = std::stoi(Do(i, {"GET", KeyIn(i)}, "copy"));
    EXPECT_TRUE(std::ranges::is_sorted(counters, std::greater()))
        << testing::PrintToString(counters);
    EXPECT_LE(counters.front(), counters.back() + 1);
    EXPECT_GE(counters.back(), least_steps / kPartitions);
  }

  sim::Machine& tenant = world.AddMachine("tenant");
  std::uint32_t steps = 0;
  Duration longest{};
};

TEST_P(PartitionBarrierTest, ACloneIsOneMomentWithTheSamePhases) {
  const std::uint32_t before = steps;
  rig.Must(CloneDatabase(Operator(), "big", "copy"));
  EXPECT_LT(longest, host::kLongestHold);
  ExpectOneMoment(before);
  const Partitions originals = Records();
  for (const Database& copy : Records("copy")) {
    EXPECT_EQ(copy.settings.identity, originals[PartitionNumber(copy)].settings.identity);
    EXPECT_FALSE(copy.origin);
  }
  EXPECT_TRUE(rig.Must(CloneDatabase(Operator(), "big", "copy")).existed);
}

TEST_P(PartitionBarrierTest, ACloneOutlastsTheDeathOfAHostOrOfItsCommand) {
  const std::uint32_t before = steps;
  std::optional<Result<Created>> outcome;
  const auto clone = [&](admin::Cluster& cluster) -> Task<> {
    outcome = co_await CloneDatabase(cluster, "big", "copy");
  };
  rig.desk().Spawn(clone(Operator()));
  world.RunFor(Scale(500ms, std::pow(30, -world.random().Fraction())));
  if (GetParam() % 2 == 0) {
    rig.desk().LosePower();
    outcome.reset();
    rig.desk().Spawn(clone(Operator()));
  } else {
    const std::size_t victim = world.random().Below(Rig::kHosts);
    Kill({victim});
    world.RunFor(1s);
    rig.Start(victim);
  }
  ASSERT_TRUE(world.RunUntil([&] { return outcome.has_value(); }));
  ASSERT_TRUE(*outcome) << outcome->error().message;
  ExpectOneMoment(before);
}

TEST_P(PartitionBarrierTest, ACloneIsOneMomentThoughSomePrimariesHearLate) {
  rig.desk().network().conditions().latency = {0ms, 100ms};
  const std::uint32_t before = steps;
  rig.Must(CloneDatabase(Operator(), "big", "copy"));
  ExpectOneMoment(before);
}

TEST_P(PartitionBarrierTest, ABackupIsOneMomentThoughSomePrimariesHearLate) {
  rig.desk().network().conditions().latency = {0ms, 100ms};
  const std::uint32_t before = steps;
  rig.Must(BackUp(Operator(), "big", rig.desk().disk()));
  tenant.LosePower();
  rig.Must(Restore(Operator(), "copy", rig.desk().disk(), {}));
  ExpectOneMoment(before);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionBarrierTest, testing::Range(0, 8));

}  // namespace
}  // namespace neap::admin
