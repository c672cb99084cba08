#include "host/client_lists.h"

#include "redis/limits.h"

namespace neap::host {
namespace {

constexpr std::size_t kHostsAtOnce = 32;
constexpr Duration kAskLimit = 1s;

class Probe final : public io::Stream::Receiver {
 public:
  void OnData(std::string_view /*bytes*/) override {}
  void OnClosed(const Error& /*why*/) override { closed.NotifyAll(); }

  Signal closed;
};

// Silence would prove nothing, since a host that is paused or cut off keeps its connections. Nor
// would a refusal at its port for peers, which a firewall may close by itself.
Task<bool> RefusesTenants(replication::Context& context, Address address) {
  Probe probe;
  const auto stream = context.network.Dial(address, io::Audience::kTenants);
  stream->Start(probe);
  co_await io::WaitAtMost(context.runtime, kAskLimit / 2, probe.closed);
  co_return stream->refused();
}

Task<Result<>> AddClientsOf(replication::Context& context, const catalog::Node& host, DbId id,
                            std::string& lines) {
  const Result<std::string> more = co_await context.Call(host.name, ListClients{id}, kAskLimit);
  if (!more) {
    if (co_await RefusesTenants(context, host.client)) co_return {};
    co_return Fail(ErrorKind::kUnavailable, "{} does not answer, so its connections are not known",
                   host.name);
  }
  if (lines.size() + more->size() > redis::kMaxMessageBytes) {
    co_return Fail(ErrorKind::kInvalid, "the list of connections is too large: the limit is {} MiB",
                   redis::kMaxMessageBytes / kMiB);
  }
  lines += *more;
  co_return {};
}

}  // namespace

Task<Result<std::string>> ListClientsElsewhere(replication::Context& context, DbId id) {
  std::string lines;
  // Hosts of version 0.3 can't be asked, and RQ's workers don't start if they get an error.
  if (context.runtime.format() < Format::kV4) co_return lines;
  if (!context.directory.ready())
    co_return Fail(ErrorKind::kUnavailable, "the cluster's hosts are not known yet");
  std::vector<catalog::Node> hosts;
  for (const auto& [name, node] : context.directory.nodes()) {
    if (node.role == catalog::Role::kHost && name != context.self) hosts.push_back(node);
  }
  NEAP_CO_TRY(co_await ForEach(hosts.size(), kHostsAtOnce, [&](std::size_t i) {
    return AddClientsOf(context, hosts[i], id, lines);
  }));
  co_return lines;
}

}  // namespace neap::host
