// CLUSTER, for clients that go straight to each partition's primary.
//
// Each host that leads some of the tenant's partitions is a shard. Clients expect a node to have
// one role, so a follower is listed as a replica only if it leads none, and of one shard. It
// answers no reads, but a client whose shard has died can ask it for the new map.
#include "redis/endpoint.h"
#include "redis/script/job.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

constexpr std::size_t kPartitionsAtOnce = 256;

struct Node {
  Node(const ClusterHost& host, const NodeName& self)
      : endpoint(host.address), here(host.name == self) {
    const script::Sha sha = script::ShaOf(host.name);
    id.assign(sha.begin(), sha.end());
  }

  std::string id;
  Endpoint endpoint;
  bool here;
};

struct Shard {
  std::vector<Node> nodes;        // The primary comes first.
  std::vector<SlotRange> ranges;  // In order, and never adjacent.
};

// In the order of their first slots. This host is always among their nodes.
Task<Result<std::vector<Shard>>> FindShards(Tenant& tenant) {
  // That brings the map up to date as well.
  NEAP_CO_LET(const Leader first, co_await tenant.FindLeader(0));
  const ClusterHost& self = first.asked;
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
    if (fresh)
      shards.emplace_back().nodes.emplace_back(ClusterHost{leader.host, leader.address}, self.name);
    std::vector<SlotRange>& ranges = shards[found->second].ranges;
    if (ranges.empty() || ranges.back().last + 1 != slots.first) ranges.push_back(slots);
    ranges.back().last = slots.last;
  }
  const auto add_replica = [&](const ClusterHost& host, std::size_t shard) {
    if (!host.address.empty() && by_host.try_emplace(host.name, shard).second)
      shards[shard].nodes.emplace_back(host, self.name);
  };
  for (const Leader& leader : leaders) {
    for (const ClusterHost& follower : leader.followers)
      add_replica(follower, by_host[leader.host]);
  }
  add_replica(self, 0);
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
    // Only then does a client need them, and redis-py 4.3 can overlook one that has come to lead.
    const auto nodes = std::span(shard->nodes).first(shards.size() == 1 ? shard->nodes.size() : 1);
    reply.Array(2 + nodes.size());
    reply.Integer(first);
    reply.Integer(last);
    for (const Node& node : nodes) {
      reply.Array(4);
      reply.Bulk(node.endpoint.ip);
      reply.Integer(ParseInteger(node.endpoint.port).value_or(0));
      reply.Bulk(node.id);
      reply.Map(0);
    }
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
    field("nodes").Array(shard.nodes.size());
    for (const Node& node : shard.nodes) {
      reply.Map(7);
      field("id").Bulk(node.id);
      field("port").Integer(ParseInteger(node.endpoint.port).value_or(0));
      field("ip").Bulk(node.endpoint.ip);
      field("endpoint").Bulk(node.endpoint.ip);
      field("role").Bulk(&node == shard.nodes.data() ? "master" : "replica");
      field("replication-offset").Integer(0);
      field("health").Bulk("online");
    }
  }
}

void ListNodes(std::span<const Shard> shards, Writer reply) {
  std::string text;
  const auto begin_line = [&text](const Node& node, std::string_view role) {
    text += fmt::format("{} {}:{}@0 {}{} 0 0 0 connected", node.id, node.endpoint.ip,
                        node.endpoint.port, node.here ? "myself," : "", role);
  };
  for (const Shard& shard : shards) {
    begin_line(shard.nodes.front(), "master -");
    for (const auto [first, last] : shard.ranges)
      text += first == last ? fmt::format(" {}", first) : fmt::format(" {}-{}", first, last);
    text += '\n';
    for (const Node& replica : std::span(shard.nodes).subspan(1)) {
      begin_line(replica, "slave " + shard.nodes.front().id);
      text += '\n';
    }
  }
  reply.Text(text);
}

void Summarize(std::span<const Shard> shards, Writer reply) {
  std::size_t nodes = 0;
  for (const Shard& shard : shards) nodes += shard.nodes.size();
  reply.Text(
      fmt::format("cluster_state:ok\r\ncluster_slots_assigned:{0}\r\ncluster_slots_ok:{0}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{1}\r\n"
                  "cluster_size:{2}\r\ncluster_current_epoch:0\r\ncluster_my_epoch:0\r\n",
                  kHashSlots, nodes, shards.size()));
}

void NameThisHost(std::span<const Shard> shards, Writer reply) {
  for (const Shard& shard : shards) {
    const auto self = std::ranges::find_if(shard.nodes, &Node::here);
    if (self != shard.nodes.end()) return reply.Bulk(self->id);
  }
  reply.Error("TRYAGAIN this host has yet to join its cluster");
}

struct View {
  std::string_view name;
  void (*write)(std::span<const Shard>, Writer) = nullptr;
};
constexpr auto kViews = std::to_array<View>({{"slots", ListSlots},
                                             {"shards", ListShards},
                                             {"nodes", ListNodes},
                                             {"info", Summarize},
                                             {"myid", NameThisHost}});

Task<> Cluster(Session& session, Args args) {
  if (IsWord(args[1], "keyslot") && args.size() == 3)
    co_return session.reply().Integer(SlotOf(args[2]));
  const auto* const view =
      std::ranges::find_if(kViews, [args](const View& each) { return IsWord(args[1], each.name); });
  if (view == kViews.end() || args.size() != 2)
    co_return UnknownSubcommand(session, args,
                                "CLUSTER SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT");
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
