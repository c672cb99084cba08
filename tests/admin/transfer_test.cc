#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "admin/rdb_export.h"
#include "admin/rdb_import.h"
#include "catalog/layout.h"
#include "tests/admin/rig.h"
#include "tests/rdb/snapshot.h"

namespace neap::admin {
namespace {

using rdb::Snapshot;
using rdb::Type;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string Sample(std::string_view server) {
  std::ostringstream bytes;
  bytes << std::ifstream(fmt::format("tests/rdb/samples/{}.rdb", server)).rdbuf();
  return bytes.str();
}

std::string FileOf(std::vector<Snapshot::Value> values) {
  Snapshot snapshot;
  snapshot.values = std::move(values);
  return snapshot.Written(rdb::Writer::Version::kCommon);
}

std::vector<std::string> Lines(std::string_view file) { return Snapshot::Of(file).value().Lines(); }

Snapshot::Value ValueOf(rdb::Key key, std::size_t items, Random& random) {
  Snapshot::Value value{std::move(key)};
  const auto text = [&](std::size_t i) {
    return fmt::format("{}{:x<{}}", i, "", random.Chance(0.01) ? random.Below(3000) : 0);
  };
  for (std::size_t i = 1; i <= items; ++i) {
    if (value.key.type == Type::kStream) {
      value.entries.push_back({{i, 7}, {"name", text(i)}});
    } else {
      value.items.push_back({text(i), text(i), static_cast<double>(random.Below(50)) - 25});
    }
  }
  if (value.key.type != Type::kStream) return value;
  value.summary = {{items, 9}, {1, 1}, items + 2, 1};
  rdb::Group& group = value.groups.emplace_back("group", rdb::StreamId{items, 7}, items);
  group.consumers = {{"ann", 5}, {"bo", 6}};
  for (std::size_t i = 1; i <= items; i += 3) group.pending.push_back({{i, 7}, 1000, i, i % 2});
  return value;
}

// Every type in every size, in no order.
std::string MixedFile() {
  Random random(1);
  std::vector<Snapshot::Value> values;
  for (const std::size_t items : {1, 2, 30, 90, 110, 250, 400, 6000}) {
    for (const Type type : {Type::kList, Type::kSet, Type::kSortedSet, Type::kHash, Type::kStream})
      values.push_back(
          ValueOf({random.Below(3), std::to_string(random.Next()), type}, items, random));
  }
  for (int i = 0; i < 2000; ++i) {
    const std::string name = std::string(i % 4 == 0 ? 300 : 0, 'k') + std::to_string(random.Next());
    values.push_back(ValueOf({random.Below(3), name, Type::kString}, 1, random));
  }
  values.push_back({{0, "", Type::kString}, {{std::string(200 * kKiB, 'v')}}});
  for (std::size_t i = 0; i < values.size(); i += 3) values[i].key.expires_ms = INT64_MAX - 1;
  return FileOf(std::move(values));
}

class Transfer : public testing::Test {
 protected:
  Task<Result<Imported>> Import(std::string file, ImportRequest request = {"moved"}) {
    request.password = "secret";
    request.sort.batch_bytes = 64 * kKiB;
    auto source = [bytes = Bytes(std::move(file)), given = false]() mutable {
      return Result<std::string_view>(std::exchange(given, true) ? "" : bytes.view());
    };
    return ImportRdb(rig.admin(), std::move(request), std::move(source),
                     std::make_shared<transfer::MemoryScratch>());
  }

  std::string Export(const std::string& name, bool for_valkey = false) {
    std::string file;
    transfer::MemoryScratch scratch;
    const auto append = [&](std::string_view bytes) {
      file += bytes;
      return Result<>();
    };
    const ExportTarget target{.place = "a file", .append = append, .for_valkey = for_valkey};
    summary = rig.Must(ExportRdb(rig.admin(), name, target, scratch));
    return file;
  }

  std::string Refusal(std::string file, ImportRequest request = {"moved"}) {
    const Result<Imported> imported = rig.world().Run(Import(std::move(file), std::move(request)));
    EXPECT_FALSE(IsListed());
    return imported ? "" : imported.error().message;
  }

  bool IsListed() {
    return rig.world().consensus().Get(catalog::layout::NameKey("moved")).has_value();
  }

  // Does `act` once, when the command says something that starts so.
  void When(const std::string& start, const std::function<void()>& act) {
    rig.Reconnect({.progress = [=, this](std::string_view said) {
      if (said.starts_with(start) && !std::exchange(acted, true)) act();
    }});
  }

  Rig rig;
  ExportSummary summary;
  bool acted = false;
};

TEST_F(Transfer, FilesOfRealServersComeOutAsTheyWentIn) {
  for (const std::string server : {"redis-6.2", "redis-7.0", "redis-7.2"}) {
    const std::string name = "from" + server.substr(6, 1) + server.substr(8);
    const Imported imported = rig.Must(Import(Sample(server), {name}));
    EXPECT_THAT(imported.copy.record.settings.families,
                ElementsAre("default", "db1", "db2", "db3"));
    EXPECT_EQ(Lines(Export(name)), Lines(Sample(server)));
    EXPECT_EQ(summary.keys, imported.counts.keys);
  }
}

TEST_F(Transfer, SoDoFieldsThatExpireAndTheExportSaysWhatItNeeds) {
  int number = 0;
  for (const std::string server : {"redis-7.4", "redis-8.8", "valkey-9.1"}) {
    Snapshot hashes = Snapshot::Of(Sample(server)).value();
    std::erase_if(hashes.values, [](const auto& value) { return value.key.type != Type::kHash; });
    const std::string name = fmt::format("from{}", ++number);
    rig.Must(Import(hashes.Written(rdb::Writer::Version::kValkey9),
                    {.name = name, .partitions = number + 1}));
    const std::string exported = Export(name);
    EXPECT_EQ(Lines(exported), hashes.Lines());
    EXPECT_THAT(exported, testing::StartsWith("REDIS0012"));
    EXPECT_THAT(summary.needs, ElementsAre(HasSubstr("Redis 7.4")));
  }
}

// Bug 27.81. Each server refuses a whole file that has the other's form of the word's size.
TEST_F(Transfer, AWordThatServersDisagreeAboutIsWrittenForTheOneThatIsAskedFor) {
  rig.Must(Import(Sample("redis-7.0")));
  EXPECT_THAT(Export("moved"), HasSubstr(std::string("ww\x00\xff\xff", 5)));
  EXPECT_THAT(summary.needs, ElementsAre(HasSubstr("--for-valkey")));
  const std::string for_valkey = Export("moved", true);
  EXPECT_THAT(for_valkey, HasSubstr("ww\x7f\xff"));
  EXPECT_EQ(Lines(for_valkey), Lines(Sample("redis-7.0")));
  EXPECT_THAT(summary.needs, ElementsAre(HasSubstr("Redis 7 refuses it")));
}

TEST_F(Transfer, ExpiredFieldsReachNoDiskAndTheRestArePurgedOnTime) {
  const std::int64_t now_ms = rig.world().WallTime().time_since_epoch() / 1ms;
  const Imported imported = rig.Must(Import(
      FileOf({{{0, "dead", Type::kHash}, {{"a", "long-gone", 0, now_ms - 5000}}},
              {{0, "mortal", Type::kHash}, {{"a", "soon-gone", 0, now_ms + 5000}}},
              {{0, "mixed", Type::kHash}, {{"soon-gone", "v", 0, now_ms + 5000}, {"b", "v"}}}}),
      {.name = "moved",
       .settings = {.interval = Rig::kInterval, .compression = Compression::kNone}}));
  EXPECT_EQ(imported.counts.keys, 2);
  EXPECT_EQ(imported.counts.expired_fields, 1);
  EXPECT_THAT(rig.Search("long-gone"), IsEmpty());
  EXPECT_EQ(rig.Search("soon-gone").size(), 3);
  rig.world().RunFor(5s + Rig::kPurgeBound);
  EXPECT_THAT(rig.Search("soon-gone"), IsEmpty());
  EXPECT_EQ(Export("moved"), FileOf({{{0, "mixed", Type::kHash}, {{"b", "v"}}}}));
}

TEST_F(Transfer, FieldsThatExpireWaitForTheUpgrade) {
  transfer::MemoryScratch scratch;
  transfer::ConversionProgress progress;
  const std::string file = Sample("valkey-9.1");
  const auto source = [rest = std::string_view(file)]() mutable {
    return Result<std::string_view>(std::exchange(rest, {}));
  };
  const auto converted =
      transfer::Convert(source, scratch, {.most_families = 4, .format = Format::kV5}, progress);
  ASSERT_FALSE(converted);
  EXPECT_THAT(converted.error().message,
              AllOf(HasSubstr("upgrade"), HasSubstr("in key 'expiring:")));
}

TEST_F(Transfer, PartitionsGetTheirOwnKeysHoweverOftenItIsKilled) {
  const std::string file = MixedFile();
  When("sent ", [this] { rig.RestartEverything(); });
  for (Duration limit = 10ms;; limit *= 4) {
    auto importing = Import(file, {.name = "moved", .partitions = 5});
    if (rig.world().Run(io::WithTimeout(rig.desk().runtime(), limit, std::move(importing)))) break;
    ASSERT_LT(limit, 1min);
  }
  rig.Must(PurgeDatabase(rig.admin(), "moved", true));
  EXPECT_EQ(Lines(Export("moved")), Lines(file));
}

TEST_F(Transfer, ItMayThenSplitByItself) {
  const std::string file = MixedFile();
  rig.Must(Import(
      file, {.name = "moved", .partitions = 1, .automatic = true, .partition_bytes = 5 * kGiB}));
  const auto map = rig.Must(rig.admin().Find("moved")).partitioning;
  EXPECT_TRUE(map && map->automatic && map->partition_bytes == 5 * kGiB);
  EXPECT_EQ(Lines(Export("moved")), Lines(file));
}

TEST_F(Transfer, AllSizesOutlastRewritesAndAPowerLoss) {
  const std::string file = MixedFile();
  rig.Must(Import(file, {.name = "moved", .settings = {.interval = 20s, .slice_bytes = 8 * kKiB}}));
  EXPECT_EQ(Lines(Export("moved")), Lines(file));
  rig.RestartEverything();
  rig.Must(PurgeDatabase(rig.admin(), "moved", true));
  EXPECT_EQ(Lines(Export("moved")), Lines(file));
}

TEST_F(Transfer, ThreadsChangeNoByte) {
  const std::string file = MixedFile();
  const auto manifest = [&](std::size_t threads) {
    transfer::MemoryScratch scratch;
    transfer::ConversionProgress progress;
    const auto source = [rest = std::string_view(file)]() mutable {
      return Result<std::string_view>(std::exchange(rest, {}));
    };
    const transfer::ConversionPlan plan{.most_families = 3, .sort = {threads, 64 * kKiB}};
    return transfer::Convert(source, scratch, plan, progress).value().manifests.front();
  };
  EXPECT_EQ(manifest(3), manifest(0));
}

TEST_F(Transfer, AnEmptyFileMakesAnEmptyDatabase) {
  rig.Must(Import(FileOf({})));
  EXPECT_EQ(Export("moved"), FileOf({}));
}

TEST_F(Transfer, WhatCannotComeOverIsNamedAndNothingIsMade) {
  std::string damaged = Sample("redis-7.0");
  EXPECT_THAT(Refusal(damaged.substr(0, 9000)), HasSubstr("cut short (at byte 9000"));
  ++damaged.back();
  EXPECT_THAT(Refusal(damaged), HasSubstr("checksum is wrong"));
  const Snapshot::Value small{{1, "k", Type::kString}, {{"v"}}};
  EXPECT_THAT(Refusal(FileOf({small, small})), HasSubstr("key 'k' of database 1 twice"));
  EXPECT_THAT(Refusal(FileOf({{{64, "k", Type::kString}, {{"v"}}}})), HasSubstr("at most 64"));
  EXPECT_THAT(Refusal(FileOf({{{0, std::string(65 * kKiB, 'k'), Type::kString}, {{"v"}}}})),
              HasSubstr("a key has 66560 bytes"));
  for (const Type type : {Type::kString, Type::kList, Type::kSet, Type::kSortedSet, Type::kHash}) {
    EXPECT_THAT(Refusal(FileOf({{{0, "big", type}, {{std::string((16 * kMiB) + 1, 'v')}}}})),
                AllOf(HasSubstr("the limit is"), HasSubstr("in key 'big'")));
  }
  Random random(1);
  for (const Type type : {Type::kSet, Type::kSortedSet, Type::kHash}) {
    for (const std::size_t items : {2, 500}) {
      Snapshot::Value value = ValueOf({0, "twins", type}, items, random);
      value.items.push_back({value.items[0].bytes, "other", 99});
      EXPECT_THAT(Refusal(FileOf({value})), HasSubstr("a member twice"));
    }
  }
  EXPECT_THAT(Refusal(MixedFile(), {.name = "moved", .settings = {.max_bytes = 64 * kKiB}}),
              HasSubstr("--max-bytes"));
  EXPECT_THAT(Refusal(MixedFile(), {"acme"}), HasSubstr("already"));
}

TEST_F(Transfer, ExpiredKeysReachNoDiskAndTheRestArePurgedOnTime) {
  const std::int64_t now_ms = rig.world().WallTime().time_since_epoch() / 1ms;
  Random random(1);
  Snapshot::Value mortal = ValueOf({0, "mortal", Type::kHash, now_ms + 5000}, 900, random);
  mortal.items.push_back({"field", "soon-gone"});
  const Imported imported = rig.Must(
      Import(FileOf({{{0, "dead", Type::kString, now_ms - 5000}, {{"long-gone"}}}, mortal}),
             {.name = "moved",
              .settings = {.interval = Rig::kInterval, .compression = Compression::kNone}}));
  EXPECT_EQ(imported.counts.expired_keys, 1);
  EXPECT_THAT(rig.Search("long-gone"), IsEmpty());
  EXPECT_EQ(rig.Search("soon-gone").size(), 3);
  rig.world().RunFor(5s + Rig::kPurgeBound);
  EXPECT_THAT(rig.Search("soon-gone"), IsEmpty());
}

TEST_F(Transfer, AnImportThatIsKilledAgainAndAgainIsFinishedByARepeat) {
  const std::string file = Sample("redis-7.0");
  bool done = false;
  int kills_once_listed = 0;
  for (Duration life = 1ms; !done; life += life / 4) {
    rig.desk().Spawn([](auto task, bool& finished) -> Task<> {
      finished = (co_await task).has_value();
    }(Import(file), done));
    rig.world().RunFor(life);
    kills_once_listed += IsListed() && !done ? 1 : 0;
    rig.desk().Kill();
    rig.Reconnect();
    ASSERT_LT(life, 1min);
  }
  EXPECT_GT(kills_once_listed, 0);
  EXPECT_EQ(Lines(Export("moved")), Lines(file));
  EXPECT_TRUE(rig.Must(Import(file)).copy.existed);
  EXPECT_FALSE(rig.world().Run(Import(Sample("redis-7.2"))));
}

TEST_F(Transfer, AnImportOutlastsTheHostThatItSendsTo) {
  const std::string file = MixedFile();
  When("sent ", [this] {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      const replication::Replica* const replica = rig.replicas(host).Find(std::string("moved"));
      if (replica != nullptr && replica->record().wanted[0] == rig.machine(host).name())
        rig.machine(host).disk().Stall(1h);
    }
  });
  rig.Must(Import(file));
  EXPECT_TRUE(acted);
  EXPECT_EQ(Lines(Export("moved")), Lines(file));
}

TEST_F(Transfer, AnExportHasOnlyWhatIsAliveAndPurgesNameIt) {
  rig.Fill(0, Rig::kKeys, "first");
  rig.world().RunFor(Rig::kPurgeBound);
  rig.Do(0, {"DELRANGE", "key-1", "key-98"});
  rig.Do(0, {"DEL", "key-0"});
  rig.Do(0, {"SET", "key-98", "second"});
  rig.Do(0, {"PEXPIRE", "key-99", "100"});
  rig.Must(ChangeDatabase(rig.admin(), "acme", {.add_families = {"added"}}));
  const std::string added = std::to_string(rig.Record().settings.families.size() - 1);
  ASSERT_EQ(rig.Do(0, {"COPY", "key-98", "copy", "DB", added}), "1");
  rig.world().RunFor(200ms);
  rig.machine(0).Kill();
  EXPECT_THAT(Lines(Export("acme")),
              ElementsAre("0 key-98 string -1: second", added + " copy string -1: second"));
  rig.Start(0);
  EXPECT_EQ(rig.Must(PurgeDatabase(rig.admin(), "acme", true)).elsewhere.backups.at(0).place,
            "a file");
}

}  // namespace
}  // namespace neap::admin
