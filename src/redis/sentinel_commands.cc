// SENTINEL. A tenant sees one master: its own database.
#include "base/checksum.h"
#include "redis/endpoint.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Clients give a sentinel about 2 s.
constexpr Duration kPrimaryLimit = 1500ms;
constexpr Duration kRecallLimit = 200ms;

using Fields = std::vector<std::pair<std::string_view, std::string>>;

Fields Instance(std::string name, const Address& address, std::string flags, const Fields& more) {
  const Endpoint endpoint(address);
  Fields fields{{"name", std::move(name)},
                {"ip", endpoint.ip},
                {"port", endpoint.port},
                {"runid", fmt::format("{:040x}", Checksum(address))},
                {"flags", std::move(flags)}};
  fields.insert(fields.end(), more.begin(), more.end());
  return fields;
}

// Any host could stand as a sentinel. The database's replicas are the ones that a client needs.
std::vector<Fields> OtherSentinels(const Session& session, const Whereabouts& where) {
  std::vector<Address> hosts = where.followers;
  hosts.push_back(where.primary);
  std::erase(hosts, session.commons.address);
  std::vector<Fields> sentinels;
  sentinels.reserve(hosts.size());
  for (const Address& host : hosts) sentinels.push_back(Instance(host, host, "sentinel", {}));
  return sentinels;
}

Fields Master(const Session& session, const Whereabouts& where, std::string flags = "master") {
  return Instance(session.tenant->name(), where.primary, std::move(flags),
                  {{"role-reported", "master"},
                   {"num-slaves", std::to_string(where.followers.size())},
                   {"num-other-sentinels", std::to_string(OtherSentinels(session, where).size())},
                   {"quorum", "1"}});
}

std::vector<Fields> Replicas(const Whereabouts& where) {
  const Endpoint primary(where.primary);
  std::vector<Fields> replicas;
  replicas.reserve(where.followers.size());
  for (const Address& follower : where.followers) {
    replicas.push_back(Instance(follower, follower, "slave",
                                {{"master-link-status", "ok"},
                                 {"master-host", primary.ip},
                                 {"master-port", primary.port}}));
  }
  return replicas;
}

void List(const std::vector<Fields>& instances, Writer& reply) {
  reply.Array(instances.size());
  for (const Fields& fields : instances) reply.Fields(fields);
}

Task<Result<Whereabouts>> Recall(Session& session) {
  return session.commons.backend.Locate(session.tenant->name(), session.tenant->id());
}

// A host that is cut off would go on naming the last primary that it knew, and clients believe the
// first sentinel that names any.
Task<Result<Whereabouts>> FindPrimary(Session& session) {
  const Result<> reached =
      co_await io::WithTimeout(session.commons.runtime, kPrimaryLimit, session.tenant->Refresh());
  if (reached) co_return co_await Recall(session);
  if (reached.error().kind != ErrorKind::kUnknown) co_return Failure(reached.error());
  co_return Fail(ErrorKind::kUnavailable, "this host cannot reach a primary; ask another");
}

// After an error, redis-py would not ask the next sentinel.
Task<> ListMasters(Session& session) {
  Result<Whereabouts> where = co_await FindPrimary(session);
  const bool down = !where && where.error().kind == ErrorKind::kUnavailable;
  if (down)
    where = co_await io::WithTimeout(session.commons.runtime, kRecallLimit, Recall(session));
  Writer reply = session.reply();
  if (where) co_return List({Master(session, *where, down ? "s_down,master" : "master")}, reply);
  down ? List({}, reply) : reply.Error(NotDone(where.error()));
}

Task<> Sentinel(Session& session, Args args) {
  const auto asks = [args](std::string_view word, std::size_t size) {
    return args.size() == size && IsWord(args[1], word);
  };
  const bool address = asks("get-master-addr-by-name", 3);
  const bool replicas = asks("replicas", 3) || asks("slaves", 3);
  if (!address && !replicas && !asks("masters", 2) && !asks("master", 3) && !asks("sentinels", 3)) {
    co_return UnknownSubcommand(
        session, args, "SENTINEL GET-MASTER-ADDR-BY-NAME, MASTER, MASTERS, REPLICAS and SENTINELS");
  }
  if (asks("masters", 2)) co_return co_await ListMasters(session);
  Writer reply = session.reply();
  if (args.size() == 3 && args[2] != session.tenant->name()) {
    co_return address ? reply.NullArray() : reply.Error("ERR No such master with that name");
  }
  const auto where =
      co_await (address || asks("master", 3) ? FindPrimary(session) : Recall(session));
  if (!where) {
    reply.Error(NotDone(where.error()));
  } else if (address) {
    const Endpoint primary(where->primary);
    reply.Bulks(std::array{primary.ip, primary.port});
  } else if (replicas) {
    List(Replicas(*where), reply);
  } else if (asks("master", 3)) {
    reply.Fields(Master(session, *where));
  } else {
    List(OtherSentinels(session, *where), reply);
  }
}

}  // namespace

std::span<const SessionCommand> SentinelCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({{{"sentinel", -2}, Sentinel}});
  return kCommands;
}

}  // namespace neap::redis
