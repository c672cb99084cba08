// CLUSTER, for clients that go straight to each partition's primary.
//
// Each host that leads some of the tenant's partitions is a shard, with no replicas: followers
// answer no reads, and a tenant has no business with other hosts.
#include "redis/endpoint.h"
#include "redis/script/job.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

constexpr std::size_t kPartitionsAtOnce = 256;

struct Shard {
  std::string id;
  Endpoint endpoint;
  bool here = false;
  std::vector<SlotRange> ranges;  // In order, and never adjacent.
};

// In the order of their first slots.
Task<Result<std::vector<Shard>>> FindShards(Tenant& tenant) {
  // That brings the map up to date as well.
  NEAP_CO_TRY(co_await tenant.FindLeader(0));
  const std::shared_ptr<const SlotMap> map = tenant.map();
  std::vector<Leader> leaders(map->slots().size());
  const auto find = [&](std::size_t partition) -> Task<Result<>> {
    if (map->slots()[partition].ranges.empty()) co_return {};
    NEAP_CO_LET(leaders[partition], co_await tenant.FindLeader(partition));
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(leaders.size(), kPartitionsAtOnce, find));

  std::vector<Shard> shards;
  std::map<NodeName, std::size_t> by_host;
  for (const auto& [slots, partition] : map->stretches()) {
    const Leader& leader = leaders[partition];
    const auto [found, fresh] = by_host.try_emplace(leader.host, shards.size());
    if (fresh) {
      const script::Sha id = script::ShaOf(leader.host);
      shards.push_back({{id.begin(), id.end()}, Endpoint(leader.address), leader.here});
    }
    std::vector<SlotRange>& ranges = shards[found->second].ranges;
    if (ranges.empty() || ranges.back().last + 1 != slots.first) ranges.push_back(slots);
    ranges.back().last = slots.last;
  }
  co_return shards;
}

void ListSlots(std::span<const Shard> shards, Writer reply) {
  std::map<HashSlot, std::pair<HashSlot, const Shard*>> by_first;
  for (const Shard& shard : shards) {
    for (const auto [first, last] : shard.ranges) by_first[first] = {last, &shard};
  }
  reply.Array(by_first.size());
  for (const auto& [first, rest] : by_first) {
    const auto [last, shard] = rest;
    reply.Array(3);
    reply.Integer(first);
    reply.Integer(last);
    reply.Array(4);
    reply.Bulk(shard->endpoint.ip);
    reply.Integer(ParseInteger(shard->endpoint.port).value_or(0));
    reply.Bulk(shard->id);
    reply.Map(0);
  }
}

void ListShards(std::span<const Shard> shards, Writer reply) {
  const auto field = [&reply](std::string_view name) -> Writer& {
    reply.Bulk(name);
    return reply;
  };
  reply.Array(shards.size());
  for (const Shard& shard : shards) {
    reply.Map(2);
    field("slots").Array(2 * shard.ranges.size());
    for (const auto [first, last] : shard.ranges) {
      reply.Integer(first);
      reply.Integer(last);
    }
    field("nodes").Array(1);
    reply.Map(7);
    field("id").Bulk(shard.id);
    field("port").Integer(ParseInteger(shard.endpoint.port).value_or(0));
    field("ip").Bulk(shard.endpoint.ip);
    field("endpoint").Bulk(shard.endpoint.ip);
    field("role").Bulk("master");
    field("replication-offset").Integer(0);
    field("health").Bulk("online");
  }
}

void ListNodes(std::span<const Shard> shards, Writer reply) {
  std::string text;
  for (const Shard& shard : shards) {
    text += fmt::format("{} {}:{}@0 {}master - 0 0 0 connected", shard.id, shard.endpoint.ip,
                        shard.endpoint.port, shard.here ? "myself," : "");
    for (const auto [first, last] : shard.ranges)
      text += first == last ? fmt::format(" {}", first) : fmt::format(" {}-{}", first, last);
    text += '\n';
  }
  reply.Text(text);
}

void Summarize(std::span<const Shard> shards, Writer reply) {
  reply.Text(
      fmt::format("cluster_state:ok\r\ncluster_slots_assigned:{0}\r\ncluster_slots_ok:{0}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{1}\r\n"
                  "cluster_size:{1}\r\ncluster_current_epoch:0\r\ncluster_my_epoch:0\r\n",
                  kHashSlots, shards.size()));
}

struct View {
  std::string_view name;
  void (*write)(std::span<const Shard>, Writer) = nullptr;
};
constexpr auto kViews = std::to_array<View>(
    {{"slots", ListSlots}, {"shards", ListShards}, {"nodes", ListNodes}, {"info", Summarize}});

Task<> Cluster(Session& session, Args args) {
  if (IsWord(args[1], "keyslot") && args.size() == 3)
    co_return session.reply().Integer(SlotOf(args[2]));
  const auto* const view =
      std::ranges::find_if(kViews, [args](const View& each) { return IsWord(args[1], each.name); });
  if (view == kViews.end() || args.size() != 2)
    co_return UnknownSubcommand(session, args, "CLUSTER SLOTS, SHARDS, NODES, INFO and KEYSLOT");
  const Result<std::vector<Shard>> shards = co_await FindShards(*session.tenant);
  shards ? view->write(*shards, session.reply()) : session.reply().Error(NotDone(shards.error()));
}

// Every read goes to a primary either way.
void Agree(Session& session, Args /*args*/) { session.reply().Ok(); }

}  // namespace

std::span<const SessionCommand> ClusterCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"cluster", -2}, Cluster},
      {{"readonly", 1}, Agree},
      {{"readwrite", 1}, Agree},
      {{"asking", 1}, Agree},
  });
  return kCommands;
}

}  // namespace neap::redis
