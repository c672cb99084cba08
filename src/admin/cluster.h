// admin/cluster.h: an operator's connection to a cluster, which every operation here goes through.
//
// An operation records what it wants in the catalog, and then watches the cluster get there. So it
// can be cut off at any point and run again, and it rides out the death of any node.
#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/units.h"
#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "rpc/dialer.h"

namespace neap::admin {

// For a question that a node answers from memory.
inline constexpr Duration kQuickCall = 2s;
// For one about all of a host's replicas, of which it may have tens of thousands.
inline constexpr Duration kBulkCall = 30s;
// Enough that silent nodes don't hold up the rest.
inline constexpr std::size_t kCallsAtOnce = 128;
// Ends the error of an operation that has run out of patience.
inline constexpr std::string_view kSafeToRepeat = "It is safe to run this again";

class Cluster {
 public:
  struct Options {
    // Nodes to ask while the catalog is out of reach.
    std::vector<catalog::Node> seeds;
    // How long an operation goes on without getting any further.
    Duration patience = 2min;
    // Told what an operation is waiting for.
    std::function<void(std::string_view)> progress = [](std::string_view) {};
    std::optional<Instant> certificate_ends;  // Of the operator's own.
  };

  Cluster(io::Runtime& runtime, io::Network& network, io::Consensus& consensus, Options options);

  // Reads the catalog's list of nodes. Only a survey can do without it.
  Task<Result<>> Connect(Duration keep_trying = {});
  // Connect's refusal, if it has found the cluster at a format that must first be migrated.
  [[nodiscard]] const Result<>& live() const { return live_; }

  [[nodiscard]] io::Runtime& runtime() { return runtime_; }
  [[nodiscard]] io::Network& network() { return network_; }
  [[nodiscard]] catalog::Catalog& catalog() { return catalog_; }
  [[nodiscard]] const catalog::Directory& directory() const { return directory_; }

  // Whether the catalog was read, and knows of every seed. If not, it is down or was lost.
  [[nodiscard]] bool directory_complete() const { return directory_complete_; }
  // The directory's nodes or, if it is not complete, also the seeds and those learned of since.
  [[nodiscard]] const std::map<NodeName, catalog::Node>& nodes() const;
  [[nodiscard]] std::vector<NodeName> Names(catalog::Role role) const;
  [[nodiscard]] Result<catalog::Node> FindHost(const NodeName& name) const;
  void Learn(const catalog::Node& node);
  // Leaves out a node that the catalog does not know, and the hosts remember being removed.
  void Forget(const NodeName& name);

  // Says that the operation has got further, which renews the patience.
  void Report(std::string_view progress);
  [[nodiscard]] Duration patience() const { return options_.patience; }
  [[nodiscard]] std::optional<Instant> certificate_ends() const {
    return options_.certificate_ends;
  }

  // Fails with kUnknown, blaming `node`, once the patience has passed with nothing reported.
  template <class T>
  Task<Result<T>> Patiently(NodeName node, Task<Result<T>> task) {
    Wait wait{.news = runtime_.Now()};
    Result<T> result = co_await UnlessStuck(std::move(task), wait, kLeastWait);
    if (wait.stuck && !result)
      result.error().message = fmt::format("{}: {}", node, result.error().message);
    co_return result;
  }

  // An error names the node. One that its lookouts find silent too is not waited for.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(NodeName node, Message message,
                                             Duration limit = kQuickCall) {
    const auto found = nodes().find(node);
    if (found == nodes().end()) {
      co_return Fail(ErrorKind::kUnavailable, "{} is not in the cluster", node);
    }
    const rpc::Peer peer{found->second.peer, node};
    co_await AwaitTurnToDial(peer);
    auto call = dialer_.Call(peer, std::move(message), limit);
    auto reply =
        co_await (dialer_.IsOpen(peer)
                      ? std::move(call)
                      : WhenEither(std::move(call), FailIfSilent<typename Message::Reply>(peer)));
    if (!reply) reply.error().message = fmt::format("{}: {}", node, reply.error().message);
    co_return reply;
  }

  // Asks them side by side. The replies are in the same order.
  template <class Message>
  Task<std::vector<Result<typename Message::Reply>>> CallAll(std::vector<NodeName> nodes,
                                                             Message message,
                                                             Duration limit = kQuickCall) {
    std::vector<Result<typename Message::Reply>> replies(nodes.size());
    (void)co_await ForEach(nodes.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
      replies[i] = co_await Call(nodes[i], message, limit);
      co_return {};
    });
    co_return replies;
  }

  // For a question about all of a host's replicas.
  [[nodiscard]] Duration bulk_limit() const {
    return std::clamp(patience(), kQuickCall, kBulkCall);
  }

  // Repeats `attempt` for as long as it fails with kUnavailable or kUnknown. Each failure's message
  // is shown, and a new one renews the patience, unless it keeps coming back. Where messages vary
  // with no progress, `stage` gives what to go by instead. An attempt that outlasts the patience is
  // cancelled.
  template <class Attempt, class Outcome = std::invoke_result_t<Attempt&>>
  Outcome Persevere(Attempt attempt, std::function<std::string()> stage = nullptr) {
    Wait wait{.news = runtime_.Now(), .stage = std::move(stage)};
    for (Duration least = kLeastWait;; least = {}) {
      auto result = co_await UnlessStuck(attempt(), wait, least);
      if (result || !co_await PauseAfter(result.error(), wait)) co_return result;
    }
  }

  // The catalog's calls, with perseverance. Before a name is called unknown, the hosts are asked.
  // Of a partitioned database these find only the first partition: see admin/partitions.h.
  Task<Result<catalog::Database>> FindLatest(std::string name);
  Task<Result<catalog::Database>> Find(std::string name);
  Task<Result<catalog::Database>> Update(DbId id,
                                         catalog::Catalog::Change<catalog::Database> change);

 private:
  // However little patience there is, a first try lasts long enough to learn who is silent.
  static constexpr Duration kLeastWait = kQuickCall + 500ms;

  struct Wait {
    Uptime news;
    std::function<std::string()> stage;
    Duration pause = 5ms;
    std::map<std::uint64_t, int> seen;  // How often it has come to each stage, by checksum.
    std::uint64_t latest = 0;
    std::string message = "the cluster does not answer";
    bool stuck = false;
  };

  // Returns once the patience has run out, counted from `news` or any later report, but not before
  // `least` from now.
  Task<> Stuck(Uptime news, Duration least);
  template <class T>
  Task<Result<T>> FailOnceStuck(Wait& wait, Duration least) {
    co_await Stuck(wait.news, least);
    wait.stuck = true;
    co_return Fail(ErrorKind::kUnknown, "no progress in {}", FormatDuration(patience()));
  }
  template <class T>
  Task<Result<T>> UnlessStuck(Task<Result<T>> task, Wait& wait, Duration least) {
    return WhenEither(std::move(task), FailOnceStuck<T>(wait, least));
  }
  // Paces dials, so that no call's time runs out behind this thread's own handshakes.
  Task<> AwaitTurnToDial(rpc::Peer peer);
  // Returns only if the peer has yet to answer, and its lookouts have lost it.
  Task<> KnownSilent(rpc::Peer peer);
  template <class T>
  Task<Result<T>> FailIfSilent(rpc::Peer peer) {
    co_await KnownSilent(peer);
    co_return Fail(ErrorKind::kUnavailable, "cannot reach {}: no answer, here or at other hosts",
                   peer.address);
  }
  Task<> AskLookouts(rpc::Peer peer, Promise<bool> silent);
  Task<> AskLookout(rpc::Peer lookout, rpc::Peer peer, Promise<bool> silent);
  // False if it is time to stop trying.
  Task<bool> PauseAfter(Error& error, Wait& wait);

  io::Runtime& runtime_;
  io::Network& network_;
  Options options_;
  Uptime reported_{};
  catalog::Catalog catalog_;
  catalog::Directory directory_;
  Result<> live_;
  bool directory_complete_ = false;
  std::map<NodeName, catalog::Node> hearsay_;
  rpc::Dialer dialer_;
  Semaphore dialling_{1};
};

// For an attempt to say what it is waiting for.
template <class... Args>
[[nodiscard]] Failure NotYet(fmt::format_string<Args...> format, Args&&... args) {
  return Fail(ErrorKind::kUnavailable, format, std::forward<Args>(args)...);
}

}  // namespace neap::admin
