// Whichever of a large collection's entries a salvage gives up, the rest are a whole collection.
#include <gmock/gmock.h>

#include "admin/rdb_export.h"
#include "admin/salvage.h"
#include "collections/stream.h"
#include "engine/members.h"
#include "redis/client.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using Command = std::vector<std::string>;

constexpr int kMembers = 1500;

// So long that a tree has three levels.
std::string Member(int number) { return fmt::format("{:04}{}", number, std::string(100, 'm')); }

// Each script gives the number of members, if every way of counting them agrees.
const std::map<std::string, std::string> kChecks = {
    {"hash", R"(
      local all = redis.call('HGETALL', 'hash')
      assert(#all == 2 * redis.call('HLEN', 'hash'))
      assert(#redis.call('HRANDFIELD', 'hash', 9999) == #all / 2)
      return #all / 2)"},
    {"set", R"(
      local all = redis.call('SMEMBERS', 'set')
      assert(#all == redis.call('SCARD', 'set'))
      return #all)"},
    {"list", R"(
      local all = redis.call('LRANGE', 'list', 0, -1)
      assert(#all == redis.call('LLEN', 'list'))
      for i = 2, #all do assert(all[i - 1] < all[i], 'order') end
      return #all)"},
    {"zset", R"(
      local all = redis.call('ZRANGE', 'zset', 0, -1)
      assert(#all == redis.call('ZCARD', 'zset'))
      assert(#redis.call('ZSCAN', 'zset', 0, 'COUNT', 9999)[2] == 2 * #all, 'index')
      for i = 1, #all, 7 do assert(redis.call('ZRANK', 'zset', all[i]) == i - 1, 'rank') end
      return #all)"},
    {"stream", R"(
      local all = redis.call('XRANGE', 'stream', '-', '+')
      assert(#all == redis.call('XLEN', 'stream'))
      if #all > 0 then
        assert(redis.pcall('XADD', 'stream', all[#all][1], 'f', 'v').err, 'an id was used again')
      end
      local pending = redis.pcall('XPENDING', 'stream', 'group', '-', '+', 9999)
      if not pending.err then
        local owned = 0
        for _, consumer in ipairs(redis.call('XINFO', 'CONSUMERS', 'stream', 'group')) do
          owned = owned + consumer[4]
        end
        assert(owned == #pending, 'pending')
      elseif #all > 0 then
        redis.call('XGROUP', 'CREATE', 'stream', 'group', 0)
        assert(redis.call('XPENDING', 'stream', 'group')[1] == 0, 'a new group has old entries')
      end
      return #all)"},
};

class SalvagedCollections : public testing::TestWithParam<std::uint64_t> {
 protected:
  SalvagedCollections() {
    rig_.Change([](catalog::Database& record) {
      record.settings.interval = 24h;
      record.settings.slice_bytes = kGiB;
      record.settings.compression = Compression::kNone;
    });
    Command hash = {"HSET", "hash"};
    Command set = {"SADD", "set"};
    Command list = {"RPUSH", "list"};
    Command zset = {"ZADD", "zset"};
    for (int i = 0; i < kMembers; ++i) {
      hash.insert(hash.end(), {Member(i), "v"});
      set.push_back(Member(i));
      list.push_back(Member(i));
      zset.insert(zset.end(), {std::to_string(i), Member(i)});
    }
    for (const Command& command : {hash, set, list, zset}) {
      EXPECT_EQ(rig_.Do(0, command), std::to_string(kMembers));
    }
    EXPECT_EQ(rig_.Do(0, {"EVAL", R"(
      for i = 1, ARGV[1] do redis.call('XADD', 'stream', '1-' .. i, 'f', ARGV[2]) end
      redis.call('XGROUP', 'CREATE', 'stream', 'group', 0)
      for i = 1, 3 do
        redis.call('XREADGROUP', 'GROUP', 'group', 'worker' .. i, 'COUNT', 100, 'STREAMS', 'stream', '>')
      end
      return 1)",
                          "0", std::to_string(kMembers), Member(0)}),
              "1");
  }

  int Count(const std::string& key) {
    const std::string reply = rig_.Do(0, {"EVAL", kChecks.at(key), "0"});
    if (reply.starts_with('-')) ADD_FAILURE() << key << ": " << reply;
    return reply.starts_with('-') ? -1 : std::stoi(reply);
  }

  void DamageBlocks() {
    rig_.Must(rig_.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
    rig_.world().RunFor(1min);
    for (std::size_t host = 0; host < 3; ++host) {
      sim::Disk& disk = rig_.machine(host).disk();
      for (const std::string& path : disk.Paths()) {
        const std::size_t size = disk.Contents(path).size();
        if (!path.starts_with("files/") || size < 50 * kKiB) continue;
        for (std::size_t at = GetParam() * 5000; at < size - (20 * kKiB); at += 45'000) {
          disk.FlipBit(path, at);
          disk.FlipBit(path, at + 1);
        }
      }
    }
    rig_.RestartEverything();
    ASSERT_TRUE(rig_.Settle());
    rig_.Reconnect();
  }

  // Deletes the members' entries that `lose` picks, as giving up their blocks would.
  void Lose(const std::function<bool(std::string_view key)>& lose) {
    const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
      const FamilyIndex hidden = transaction.hidden_family();
      for (engine::KeyRange rest = engine::AllMembers();;) {
        NEAP_CO_LET(const engine::Page page,
                    co_await transaction.Scan(hidden, rest, 1024, engine::Contents::kKeys));
        for (const auto& [key, value] : page.items) {
          if (lose(key.view())) transaction.Delete(hidden, key.view());
        }
        if (!page.next) co_return {};
        rest.start = *page.next;
      }
    };
    rig_.Must(rig_.replica(0).primary()->Serve({.writes = true}, body));
  }
  static bool IsPage(std::string_view key) { return key.size() > 9 && key[9] == 'p'; }

  Rig rig_{GetParam()};
};

TEST_P(SalvagedCollections, AreWholeAfterBlocksAreGivenUp) {
  DamageBlocks();
  rig_.Must(SalvageFiles(rig_.admin(), "acme", rig_.Must(FindLostFiles(rig_.admin(), "acme"))));
  for (const auto& [key, script] : kChecks) EXPECT_GT(Count(key), 0) << key;
  EXPECT_LT(Count("hash"), kMembers);
  EXPECT_LT(Count("list"), kMembers);
}

TEST_P(SalvagedCollections, CountTheirExpiringFieldsAgain) {
  ASSERT_EQ(rig_.Do(0, {"EVAL", R"(
    for i, name in ipairs(redis.call('HKEYS', 'hash')) do
      redis.call('HEXPIRE', 'hash', 100 + i % 200, 'FIELDS', 1, name)
    end
    return 1)",
                        "0"}),
            "1");
  Lose([&](std::string_view) { return rig_.world().random().Chance(0.4); });
  rig_.Must(SalvageFiles(rig_.admin(), "acme", {}));
  const int left = Count("hash");
  EXPECT_NEAR(left, 0.6 * kMembers, 0.1 * kMembers);
  rig_.world().RunFor(200s);
  EXPECT_NEAR(Count("hash"), 0.5 * left, 0.2 * left);
  rig_.world().RunFor(100s);
  EXPECT_EQ(rig_.Do(0, {"EXISTS", "hash"}), "0");
}

// Bug 30.47.
TEST_P(SalvagedCollections, AreExportedInTheFormThatIsAskedFor) {
  rig_.Do(0, {"HEXPIRE", "hash", "1000", "FIELDS", "1", Member(7)});
  Lose([](std::string_view key) {
    return key == engine::PrefixOf(engine::IdOfMember(key).value());
  });
  std::string file;
  const auto append = [&](std::string_view bytes) {
    file += bytes;
    return Result<>();
  };
  transfer::MemoryScratch scratch;
  const ExportTarget target{.place = "a file", .append = append, .for_valkey = true};
  EXPECT_THAT(rig_.Must(ExportRdb(rig_.admin(), "acme", target, scratch)).needs,
              testing::ElementsAre(testing::HasSubstr("Valkey 9")));
  EXPECT_THAT(file, testing::StartsWith("VALKEY"));
}

TEST_P(SalvagedCollections, AreWholeWhateverIsLostAndLeaveNothingBehind) {
  const double share = std::array{0.02, 0.2, 0.6, 0.97}[GetParam() % 4];
  Lose([&](std::string_view) { return rig_.world().random().Chance(share); });
  rig_.Change([](catalog::Database& record) { record.settings.max_bytes = 1; });
  rig_.world().RunFor(1s);
  rig_.Must(SalvageFiles(rig_.admin(), "acme", {}));
  rig_.Change([](catalog::Database& record) { record.settings.max_bytes = 0; });
  rig_.world().RunFor(1s);

  std::map<std::string, int> counts;
  for (const auto& [key, script] : kChecks) counts[key] = Count(key);
  for (const char* key : {"hash", "set", "zset", "stream"}) {
    EXPECT_GE(counts[key], (1 - share) * kMembers / 4) << key;
  }
  rig_.Must(SalvageFiles(rig_.admin(), "acme", {}));
  for (const auto& [key, script] : kChecks) EXPECT_EQ(Count(key), counts[key]) << key;

  // A page that nothing led to would never be purged.
  rig_.Do(0, {"RPUSH", "list", "~"});
  rig_.Do(0, {"LTRIM", "list", "-1", "-1"});
  rig_.Do(0, {"ZADD", "zset", "9999", "last"});
  rig_.Do(0, {"ZREMRANGEBYRANK", "zset", "0", "-2"});
  rig_.Do(0, {"XGROUP", "DESTROY", "stream", "group"});
  rig_.Do(0, {"XTRIM", "stream", "MAXLEN", "0"});
  std::size_t pages = 0;
  Lose([&](std::string_view key) {
    pages += IsPage(key) ? 1 : 0;
    return false;
  });
  EXPECT_EQ(pages, 0);
}

TEST_P(SalvagedCollections, ASortedSetThatLosesEveryPageKeepsEveryMember) {
  Lose(IsPage);
  rig_.Must(SalvageFiles(rig_.admin(), "acme", {}));
  EXPECT_EQ(Count("zset"), kMembers);
  EXPECT_EQ(rig_.Do(0, {"EXISTS", "list", "stream"}), "0");
}

TEST_P(SalvagedCollections, TheLeavesThatAListDropsAreCounted) {
  const auto body = [](engine::Transaction& transaction) -> Task<Result<>> {
    const FamilyIndex hidden = transaction.hidden_family();
    NEAP_CO_LET(const auto head, co_await transaction.Get(0, "list"));
    const engine::KeyRange range = engine::MembersOf(collections::IdOf(head.value()).value());
    NEAP_CO_LET(const engine::Page page,
                co_await transaction.Scan(hidden, range, 1024, engine::Contents::kKeysAndValues));
    for (const auto& [key, value] : page.items) {
      const bool leaf = value.view().starts_with('\0');
      if (IsPage(key.view()) && !leaf) transaction.Delete(hidden, key.view());
    }
    co_return {};
  };
  rig_.Must(rig_.replica(0).primary()->Serve({.writes = true}, body));
  EXPECT_GT(rig_.Must(SalvageFiles(rig_.admin(), "acme", {})).lost_bytes,
            kMembers * Member(0).size());
  EXPECT_EQ(rig_.Do(0, {"EXISTS", "list"}), "0");
}

// Tenants are served between the giving up and the mending, for long if the command is cut off.
TEST_P(SalvagedCollections, NothingThatIsRemovedBeforeTheMendingComesBack) {
  DamageBlocks();
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  for (std::size_t left = lost.size(); left > 0; --left) {
    const host::Salvage step{Rig::kDb, lost};
    ASSERT_EQ(rig_.Must(rig_.admin().Call(rig_.Record().config.primary, step, 1min)).files, 1);
  }
  rig_.RestartEverything();
  ASSERT_TRUE(rig_.Settle());
  rig_.Reconnect();

  std::vector<int> removed;
  for (int i = 0; i < kMembers; ++i) {
    if (rig_.Do(0, {"ZSCORE", "zset", Member(i)}) == std::to_string(i)) continue;
    if (i % 2 == 0) rig_.Do(0, {"ZADD", "zset", "-1", Member(i)});
    if (!rig_.Do(0, {"ZREM", "zset", Member(i)}).starts_with('-')) removed.push_back(i);
  }
  rig_.Must(SalvageFiles(rig_.admin(), "acme", {}));
  for (const int i : removed) ASSERT_EQ(rig_.Do(0, {"ZSCORE", "zset", Member(i)}), "(nil)");
  EXPECT_EQ(rig_.Do(0, {"ZADD", "zset", "0", "new"}), "1");
  EXPECT_EQ(rig_.Do(0, {"ZREM", "zset", "new"}), "1");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SalvagedCollections, testing::Range<std::uint64_t>(1, 5));

class UnfinishedSalvage : public SalvagedCollections {
 protected:
  using Shelf = collections::Stream::Shelf;

  void DamageBothCopies() {
    rig_.Change([](catalog::Database& record) {
      record.wanted = {"host-0", "host-1"};
      record.pinned = true;
    });
    EXPECT_TRUE(rig_.Settle());
    DamageBlocks();
  }

  // How many of the members that ZREM removed, or called absent, are there after the mending.
  int CountReturns() {
    const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
    for (std::size_t left = lost.size(); left > 0; --left) {
      rig_.Must(rig_.admin().Call("host-0", host::Salvage{Rig::kDb, lost}, 1min));
    }
    std::vector<int> removed;
    for (int i = 0; i < kMembers; ++i) {
      if (rig_.Do(0, {"ZSCORE", "zset", Member(i)}) == std::to_string(i)) continue;
      // Not all at one end, whose page may be lost.
      rig_.Do(0, {"ZADD", "zset", std::to_string(i * 7 % kMembers), Member(i)});
      if (!rig_.Do(0, {"ZREM", "zset", Member(i)}).starts_with('-')) removed.push_back(i);
    }
    Finish();
    return static_cast<int>(std::ranges::count_if(
        removed, [this](int i) { return rig_.Do(0, {"ZSCORE", "zset", Member(i)}) != "(nil)"; }));
  }

  // As a salvage leaves the stream once it has mended its pages, and before it mends its groups.
  void LoseFromTheStream(const std::string& key) {
    const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(auto head, co_await transaction.Get(0, "stream"));
      collections::Stream stream(transaction, {0, "stream"}, collections::Type::kStream);
      NEAP_CO_TRY(stream.Load(std::move(head)));
      NEAP_CO_LET(const bool removed, co_await stream.Remove(key));
      EXPECT_TRUE(removed);
      transaction.Put(transaction.hidden_family(), collections::kUnmendedKey, "", std::nullopt);
      co_return co_await stream.Save();
    };
    rig_.Must(rig_.replica(0).primary()->Serve({.writes = true}, body));
  }

  // As a salvage does that is cut off before its last step.
  void GiveUpFiles() {
    DamageBlocks();
    const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
    for (std::size_t left = lost.size(); left > 0; --left) {
      rig_.Must(
          rig_.admin().Call(rig_.Record().config.primary, host::Salvage{Rig::kDb, lost}, 1min));
    }
  }

  void Finish() { rig_.Must(SalvageFiles(rig_.admin(), "acme", {})); }
};

TEST_P(UnfinishedSalvage, NoRemovedMemberComesBackOnTwoCopies) {
  DamageBothCopies();
  EXPECT_EQ(CountReturns(), 0);
}

TEST_P(UnfinishedSalvage, AStreamRefusesWhatTheMendingCouldOverturn) {
  LoseFromTheStream(Shelf::Pendings("group").KeyOf(collections::StreamId{1, 150}));
  const std::vector<std::pair<Command, std::string>> replies = {
      {{"XACK", "stream", "group", "1-150"}, "1"},
      {{"XDEL", "stream", "1-9999"}, "0"},
      {{"XTRIM", "stream", "MINID", "1-11"}, "10"},
      {{"XADD", "stream", "MINID", "1-21", "3-1", "f", "v"}, "3-1"},
      {{"XGROUP", "DESTROY", "stream", "group"}, "1"}};
  for (const auto& [command, reply] : replies) {
    EXPECT_THAT(rig_.Do(0, command), testing::HasSubstr("has yet to finish")) << command[0];
  }
  EXPECT_EQ(rig_.Do(0, {"XACK", "stream", "group", "1-151"}), "1");
  EXPECT_EQ(rig_.Do(0, {"XDEL", "stream", "1-500"}), "1");
  EXPECT_EQ(rig_.Do(0, {"XADD", "stream", "2-1", "f", "v"}), "2-1");

  Finish();
  EXPECT_EQ(rig_.Do(0, {"XACK", "stream", "group", "1-151"}), "0");
  EXPECT_EQ(Count("stream"), kMembers);
  for (const auto& [command, reply] : replies) EXPECT_EQ(rig_.Do(0, command), reply) << command[0];
}

TEST_P(UnfinishedSalvage, CountsFailUntilThePrimaryHasMendedByItself) {
  GiveUpFiles();
  for (const Command& count : {Command{"HLEN", "hash"},
                               {"SCARD", "set"},
                               {"LLEN", "list"},
                               {"RPUSH", "list", "~"},
                               {"ZCARD", "zset"},
                               {"ZCOUNT", "zset", "-inf", "inf"},
                               {"XLEN", "stream"},
                               {"XINFO", "STREAM", "stream"}}) {
    EXPECT_THAT(rig_.Do(0, count), testing::HasSubstr("has yet to finish")) << count[0];
  }
  rig_.world().RunFor(10s);
  for (const auto& [key, script] : kChecks) EXPECT_GT(Count(key), 0) << key;
  EXPECT_LT(Count("hash"), kMembers);
}

TEST_P(UnfinishedSalvage, SoDoesTheNextPrimaryOnceACountHasFailed) {
  GiveUpFiles();
  rig_.RestartEverything();
  ASSERT_TRUE(rig_.Settle());
  rig_.Reconnect();
  EXPECT_THAT(rig_.Do(0, {"HLEN", "hash"}), testing::HasSubstr("has yet to finish"));
  rig_.world().RunFor(10s);
  EXPECT_LT(Count("hash"), kMembers);
}

TEST_P(UnfinishedSalvage, AScriptThatItRefusesChangesNothing) {
  GiveUpFiles();
  for (const std::string how : {"call", "pcall"}) {
    const std::string script =
        fmt::format("redis.call('SET', 'half', 'done') return redis.{}('XLEN', 'stream')", how);
    EXPECT_THAT(rig_.Do(0, {"EVAL", script, "0"}), testing::HasSubstr("has yet to finish"));
    EXPECT_EQ(rig_.Do(0, {"EXISTS", "half"}), "0") << how;
  }
}

TEST_P(UnfinishedSalvage, NorDoesATransactionWithAWriteThatItRefuses) {
  GiveUpFiles();
  sim::World& world = rig_.world();
  redis::Client client(rig_.desk().runtime(), rig_.desk().network(), "host-0:1");
  ASSERT_TRUE(world.Run(client.LogIn("acme", "secret", 5s)));
  ASSERT_TRUE(world.Run(client.Call({"MULTI"}, 5s)));
  ASSERT_TRUE(world.Run(client.Call({"SET", "half", "done"}, 5s)));
  ASSERT_TRUE(world.Run(client.Call({"RPUSH", "list", "~"}, 5s)));
  EXPECT_THAT(world.Run(client.Call({"EXEC"}, 5s)).value().text,
              testing::HasSubstr("transaction changed nothing"));
  EXPECT_EQ(rig_.Do(0, {"EXISTS", "half"}), "0");
}

TEST_P(UnfinishedSalvage, NoDeletedConsumerComesBack) {
  LoseFromTheStream(Shelf::Pendings("group", "worker2").KeyOf(collections::StreamId{1, 150}));
  const bool deleted =
      !rig_.Do(0, {"XGROUP", "DELCONSUMER", "stream", "group", "worker2"}).starts_with('-');
  Finish();
  const bool there = rig_.Do(0, {"XGROUP", "CREATECONSUMER", "stream", "group", "worker2"}) == "0";
  EXPECT_FALSE(deleted && there);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnfinishedSalvage, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace neap::admin
