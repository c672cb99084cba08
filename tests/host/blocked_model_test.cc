// Random blocked clients and pipelines get the replies of a model, which serves ready keys between
// two commands as Redis 7.0 does.
#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <map>

#include "base/random.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;

std::string Array(const auto& items) { return fmt::format("[{}]", fmt::join(items, " ")); }

// A key's first letter gives its type: list, sorted set or stream. Each stream has the group "g".
class Model {
 public:
  struct Waiter {
    std::string name;  // Of its command.
    Command keys;
    std::string destination;
    std::optional<std::string> reply;
  };

  Waiter& Block(Waiter waiter) { return waiters_.emplace_back(std::move(waiter)); }

  std::string Run(const Command& command) {
    const std::string& name = command[0];
    if (name == "DBSIZE") {
      const auto exists = [](const auto& each) {
        return each.first[0] != 's' && !each.second.empty();
      };
      return std::to_string(kStreams + std::ranges::count_if(values_, exists));
    }
    const std::string& key = command[1];
    if (name == "DELRANGE") {
      std::erase_if(values_, [](const auto& each) { return each.first[0] == 'l'; });
      return "OK";
    }
    std::deque<std::string>& value = values_[key];
    if (name == "LRANGE" || name == "ZRANGE") return Array(value);
    if (name == "DEL") return std::exchange(value, {}).empty() ? "0" : "1";
    if (name == "LPOP") return value.empty() ? "(nil)" : Pop(key);
    if (name == "LMOVE") return value.empty() ? "(nil)" : Move(key, command[2]);
    if (name == "ZADD") {
      if (std::ranges::count(value, command[3]) > 0) return "0";
      Push(key, command[3]);
      std::ranges::sort(value);
      return "1";
    }
    Push(key, command[2]);
    if (name == "LPUSH") std::ranges::rotate(value, value.end() - 1);
    return name == "XADD" ? command[2] : std::to_string(value.size());
  }

  void ServeReadyKeys() {
    while (!ready_.empty()) {
      const std::string key = ready_.front();
      ready_.pop_front();
      for (Waiter& waiter : waiters_) {
        if (!waiter.reply && std::ranges::count(waiter.keys, key) > 0 && !values_[key].empty()) {
          waiter.reply = Serve(waiter, key);
        }
      }
    }
  }

  static constexpr int kStreams = 2;

 private:
  void Push(const std::string& key, const std::string& element) {
    values_[key].push_back(element);
    if (std::ranges::count(ready_, key) == 0) ready_.push_back(key);
  }
  std::string Pop(const std::string& key) {
    std::string element = values_[key].front();
    values_[key].pop_front();
    return element;
  }
  std::string Move(const std::string& from, const std::string& to) {
    std::string element = Pop(from);
    Push(to, element);
    return element;
  }
  std::optional<std::string> Serve(const Waiter& waiter, const std::string& key) {
    const std::deque<std::string>& value = values_[key];
    if ((waiter.name == "BZPOPMIN") != (key[0] == 'z')) return std::nullopt;
    if (waiter.name == "BLMOVE") return Move(key, waiter.destination);
    if (waiter.name == "BLPOP") return Array(Command{key, Pop(key)});
    if (waiter.name == "BZPOPMIN") return Array(Command{key, Pop(key), "0"});
    Command taken;
    if (waiter.name == "BLMPOP") {
      while (taken.size() < 2 && !value.empty()) taken.push_back(Pop(key));
      return Array(Command{key, Array(taken)});
    }
    std::size_t from_start = 0;
    for (std::size_t& next = waiter.name == "XREAD" ? from_start : delivered_[key];
         next < value.size(); ++next) {
      taken.push_back(fmt::format("[{} [f v]]", value[next]));
    }
    if (taken.empty()) return std::nullopt;
    return fmt::format("[[{} {}]]", key, Array(taken));
  }

  std::map<std::string, std::deque<std::string>> values_;
  std::map<std::string, std::size_t> delivered_;  // To each stream's group.
  std::deque<std::string> ready_;
  std::list<Waiter> waiters_;
};

// How host 0 stops being the primary.
enum class Change : std::uint8_t { kNone, kMove, kNewFamily, kKill, kPause, kCut };

// One round: clients block on empty keys, and then another sends a pipeline. The primary may change
// just before that, or part of the way through it.
class Round {
 public:
  Round(Cluster& cluster, sim::Machine& laptop, Random& random, Change change = Change::kNone)
      : cluster_(cluster), laptop_(laptop), random_(random), change_(change) {}

  void Play() {
    Tenant& client = Connect();
    ASSERT_EQ(client.Do({"FLUSHDB"}), "OK");
    for (int i = 0; i < Model::kStreams; ++i) {
      ASSERT_EQ(client.Do({"XGROUP", "CREATE", fmt::format("s{}", i), "g", "$", "MKSTREAM"}), "OK");
    }
    std::vector<std::pair<Tenant*, const Model::Waiter*>> waiters(1 + random_.Below(8));
    for (auto& [tenant, waiter] : waiters) {
      tenant = &Connect();
      waiter = &model_.Block(DrawWaiter());
      Send(*tenant, CommandOf(*waiter));
      cluster_.world().RunFor(50ms);
    }
    const bool changes_later = change_ >= Change::kKill && random_.Below(4) > 0;
    if (change_ != Change::kNone && !changes_later) ChangePrimary();
    std::vector<std::string> expected;
    for (std::uint64_t left = 1 + random_.Below(8); left > 0; --left) {
      SendTransaction(client, expected);
      model_.ServeReadyKeys();
    }
    if (changes_later) {
      cluster_.world().RunFor(random_.Between(0ms, 25ms));
      ChangePrimary();
    }
    for (const std::string& reply : expected) ASSERT_EQ(client.Receive(), reply) << story_;
    for (const auto& [tenant, waiter] : waiters) {
      ASSERT_EQ(tenant->Receive(), waiter->reply.value_or("(nil)")) << story_;
    }
  }

 private:
  Tenant& Connect() {
    const std::size_t host = change_ >= Change::kKill ? 1 + random_.Below(3) : random_.Below(4);
    story_ += fmt::format("(host {}) ", host);
    return clients_.emplace_back(cluster_, laptop_, host);
  }
  void ChangePrimary() {
    if (change_ == Change::kKill) return cluster_.machine(0).Kill();
    if (change_ == Change::kPause) return cluster_.machine(0).runtime().Pause();
    if (change_ == Change::kCut) return cluster_.CutOff(0);
    cluster_.Change([this](catalog::Database& record) {
      if (change_ == Change::kMove) return std::swap(record.wanted[0], record.wanted[1]);
      record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
    });
    cluster_.world().RunFor(random_.Between(0ms, 25ms));
  }
  void Send(Tenant& client, const Command& command) {
    story_ += fmt::format("{}\n", fmt::join(command, " "));
    client.Send(command);
  }

  // One command, or a block of them.
  void SendTransaction(Tenant& client, std::vector<std::string>& expected) {
    const bool block = random_.Below(3) == 0;
    Command replies(block ? 2 + random_.Below(4) : 1);
    if (block) Send(client, {"MULTI"});
    for (std::string& reply : replies) {
      const Command command = DrawCommand();
      Send(client, command);
      reply = model_.Run(command);
    }
    if (!block) return expected.push_back(replies.front());
    Send(client, {"EXEC"});
    expected.emplace_back("OK");
    expected.insert(expected.end(), replies.size(), "QUEUED");
    expected.push_back(Array(replies));
  }

  char DrawType() { return types_[random_.Below(types_.size())]; }
  std::string DrawKey(char type) {
    return fmt::format("{}{}", type, random_.Below(type == 'l' ? 4 : Model::kStreams));
  }

  Model::Waiter DrawWaiter() {
    const char type = DrawType();
    if (type == 'l' && random_.Below(2) == 0) return {"BLMOVE", {DrawKey(type)}, DrawKey(type)};
    Command keys;
    for (std::uint64_t left = 1 + random_.Below(3); left > 0; --left) {
      // One may wait at a key that is then given another type.
      const char other = type == 's' ? type : DrawType();
      const std::string key = DrawKey(other == 's' ? type : other);
      if (std::ranges::count(keys, key) == 0) keys.push_back(key);
    }
    if (type == 'z') return {"BZPOPMIN", keys};
    if (type == 's') return {random_.Below(3) == 0 ? "XREAD" : "XREADGROUP", keys};
    return {random_.Below(3) == 0 ? "BLMPOP" : "BLPOP", keys};
  }

  static Command CommandOf(const Model::Waiter& waiter) {
    const auto& [name, keys, destination, reply] = waiter;
    if (name == "BLMOVE") return {name, keys[0], destination, "LEFT", "RIGHT", "3"};
    Command command{name};
    const auto add = [&command](const Command& words) {
      command.insert(command.end(), words.begin(), words.end());
    };
    if (name == "XREADGROUP") add({"GROUP", "g", "c"});
    if (name[0] == 'X') add({"BLOCK", "3000", "STREAMS"});
    if (name == "BLMPOP") add({"3", std::to_string(keys.size())});
    add(keys);
    if (name[0] == 'X') {
      add(Command(keys.size(), name == "XREAD" ? "$" : ">"));
    } else {
      add(name == "BLMPOP" ? Command{"LEFT", "COUNT", "2"} : Command{"3"});
    }
    return command;
  }

  Command DrawCommand() {
    const char type = DrawType();
    const std::string key = DrawKey(type);
    const std::string element = fmt::format("{}-1", ++elements_);
    if (type == 's') return {"XADD", key, element, "f", "v"};
    const Command push = type == 'l' ? Command{"RPUSH", key, element}
                                     : Command{"ZADD", key, "0", std::to_string(random_.Below(3))};
    std::vector<Command> choices{push,
                                 push,
                                 push,
                                 push,
                                 {"DEL", key},
                                 {"DBSIZE"},
                                 {type == 'l' ? "LRANGE" : "ZRANGE", key, "0", "-1"}};
    if (type == 'l') {
      choices.insert(choices.end(), {{"LPUSH", key, element},
                                     {"LPUSH", key, element},
                                     {"LPOP", key},
                                     {"LMOVE", key, DrawKey(type), "LEFT", "RIGHT"},
                                     {"DELRANGE", "l", "m"}});
    }
    return choices[random_.Below(choices.size())];
  }

  Cluster& cluster_;
  sim::Machine& laptop_;
  Random& random_;
  Change change_;
  std::string_view types_ = std::array{"l", "l", "l", "z", "s", "llz", "llzs"}[random_.Below(7)];
  Model model_;
  std::list<Tenant> clients_;
  int elements_ = 0;
  std::string story_;
};

class BlockedModel : public testing::TestWithParam<int> {};

TEST_P(BlockedModel, EveryClientGetsTheReplyThatRedisWouldGive) {
  Cluster cluster(4, GetParam());
  sim::Machine& laptop = cluster.world().AddMachine("laptop");
  Random random(GetParam());
  for (int round = 0; round < 100; ++round) {
    for (std::size_t host = 1; host < 4; ++host) {
      cluster.machine(host).network().conditions().latency = {50us, (1 + random.Below(4)) * 1ms};
    }
    ASSERT_NO_FATAL_FAILURE(Round(cluster, laptop, random).Play()) << "round " << round;
  }
}

TEST_P(BlockedModel, SoItDoesThroughAChangeOfPrimary) {
  using enum Change;
  Random random(GetParam());
  for (int round = 0; round < 20; ++round) {
    Cluster cluster(4, random.Next());
    for (std::size_t host = 0; host < 4; ++host) {
      cluster.machine(host).network().conditions().latency = {50us, (1 + random.Below(4)) * 1ms};
    }
    const Change change = std::array{kMove, kNewFamily, kKill, kPause, kCut}[round % 5];
    SCOPED_TRACE(fmt::format("round {}", round));
    Round(cluster, cluster.world().AddMachine("laptop"), random, change).Play();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BlockedModel, testing::Range(1, 21));

}  // namespace
}  // namespace neap::host
