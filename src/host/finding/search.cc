#include "host/finding/search.h"

#include <algorithm>
#include <ranges>

#include "base/checksum.h"
#include "base/rare.h"

namespace neap::host {
namespace {

constexpr std::size_t kRowHosts = 64;
constexpr Duration kSweepGap = 200ms;
constexpr Duration kHostLimit = 500ms;
constexpr Duration kScoutLimit = kHostLimit + 250ms;
// A row whose scouts were silent gets twice as many in the next round, up to this.
constexpr std::size_t kMostScouts = 4;

void Add(Sightings& all, const Sightings& more) {
  all.records.insert(all.records.end(), more.records.begin(), more.records.end());
  all.unheard.insert(all.unheard.end(), more.unheard.begin(), more.unheard.end());
}

// Or the last to fail.
Task<Result<Sightings>> FirstToSucceed(std::vector<Task<Result<Sightings>>> tasks) {
  const Promise<Result<Sightings>> first;
  std::size_t left = tasks.size();
  const auto run = [&](Task<Result<Sightings>> task) -> Task<> {
    Result<Sightings> seen = co_await task;
    if (--left == 0 || seen) first.Set(std::move(seen));
  };
  Scope scope;
  for (auto& task : tasks) scope.Spawn(run(std::move(task)));
  co_return co_await first.Get();
}

}  // namespace

void Search::Serve(rpc::Handlers& handlers) {
  handlers.On<Scout>([this](rpc::Channel&, Scout request) { return Answer(std::move(request)); });
}

Task<Search::Outcome> Search::Find(std::string name, Wanted wanted) {
  const Semaphore::Permit seat = co_await seats_.Acquire();
  if (!next_) next_ = std::make_shared<Sweep>();
  const std::shared_ptr<Sweep> sweep = next_;
  sweep->names.insert(name);
  if (pacing_.empty()) pacing_.Spawn(SetOutInTurn());

  Outcome outcome;
  while (!outcome.newest && !sweep->over) {
    co_await sweep->advanced.Wait();
    for (const catalog::Database& record : sweep->seen.records) {
      if (record.name == name && wanted(record) &&
          (!outcome.newest || Newer(record, *outcome.newest))) {
        outcome.newest = record;
      }
    }
  }
  if (!outcome.newest) outcome.untried = sweep->seen.unheard;
  co_return outcome;
}

// Sweeps overlap, since each may have to wait for hosts that are silent.
Task<> Search::SetOutInTurn() {
  while (next_) {
    sweeps_.Spawn(Run(std::exchange(next_, nullptr)));
    co_await io::Sleep(context_.runtime, kSweepGap);
  }
}

Task<> Search::Run(std::shared_ptr<Sweep> sweep) {
  const std::vector<std::string> names(sweep->names.begin(), sweep->names.end());
  std::vector<Row> rows = Rows();
  if (!rows.empty()) Rare<"host: a database was sought without the catalog">();
  for (std::size_t scouts = 1; scouts <= kMostScouts && !rows.empty(); scouts *= 2) {
    std::vector<Task<Result<Sightings>>> round;
    round.reserve(rows.size());
    for (Row& row : rows) round.push_back(Cover(row, names, scouts));
    for (const Result<Sightings>& seen : co_await WhenAll(std::move(round))) {
      if (seen) Add(sweep->seen, *seen);
    }
    std::erase_if(rows, [](const Row& row) { return row.done; });
    sweep->advanced.NotifyAll();
  }
  for (const Row& row : rows) Add(sweep->seen, {.unheard = row.hosts});
  sweep->over = true;
  sweep->advanced.NotifyAll();
}

// Rows go by hash, so that hosts which fail together are spread over them. Each host has its own
// order of scouts, which spreads the work, and keeps to it, which bounds its dials.
std::vector<Search::Row> Search::Rows() const {
  std::vector<Row> rows;
  std::vector<std::pair<std::uint64_t, const catalog::Node*>> hosts;
  for (const auto& [name, node] : context_.directory.nodes()) {
    if (node.role == catalog::Role::kHost) hosts.emplace_back(Checksum(name), &node);
  }
  std::ranges::sort(hosts);
  for (std::size_t first = 0; first < hosts.size(); first += kRowHosts) {
    std::vector<std::tuple<bool, bool, std::uint64_t, NodeName>> ranked;
    for (const auto& [hash, node] : hosts | std::views::drop(first) | std::views::take(kRowHosts)) {
      ranked.emplace_back(node->name != context_.self,
                          !context_.commons.dialer.IsOpen({node->peer, node->name}),
                          Checksum(context_.self + node->name), node->name);
    }
    std::ranges::sort(ranked);
    Row& row = rows.emplace_back();
    for (auto& host : ranked) row.hosts.push_back(std::move(std::get<NodeName>(host)));
  }
  return rows;
}

Task<Result<Sightings>> Search::Cover(Row& row, std::vector<std::string> names,
                                      std::size_t scouts) {
  Result<Sightings> seen;
  if (row.hosts.front() == context_.self) {
    Scout request{std::move(names), {row.hosts.begin() + 1, row.hosts.end()}};
    seen = co_await Answer(std::move(request));
    if (seen) seen->unheard.clear();
  } else {
    std::vector<Task<Result<Sightings>>> parties;
    parties.reserve(scouts);
    while (parties.size() < scouts) parties.push_back(SendScouts(row, names));
    seen = co_await FirstToSucceed(std::move(parties));
  }
  row.done = seen.has_value();
  co_return seen;
}

// One after another, until one answers. A host that refuses the call has cost next to nothing.
Task<Result<Sightings>> Search::SendScouts(Row& row, std::vector<std::string> names) {
  io::Runtime& runtime = context_.runtime;
  const Uptime until = runtime.Now() + kScoutLimit;
  while (row.asked < row.hosts.size() && runtime.Now() < until) {
    const NodeName& scout = row.hosts[row.asked++];
    Scout request{names, row.hosts};
    std::erase(request.others, scout);
    Result<Sightings> seen =
        co_await context_.Call(scout, std::move(request), until - runtime.Now());
    if (seen) co_return seen;
  }
  co_return Fail(ErrorKind::kUnavailable, "no scout answered");
}

Task<Result<Sightings>> Search::Answer(Scout request) {
  if (!context_.directory.ready()) co_return Fail(ErrorKind::kUnavailable, "it is starting");
  Sightings seen;
  for (const std::string& name : request.names) {
    if (auto record = co_await replicas_.FindOnHost(name))
      seen.records.push_back(*std::move(record));
  }
  std::vector<Task<Result<Sightings>>> calls;
  calls.reserve(request.others.size());
  for (const NodeName& host : request.others) {
    calls.push_back(context_.Call(host, Scout{request.names}, kHostLimit));
  }
  const std::vector<Result<Sightings>> replies = co_await WhenAll(std::move(calls));
  for (std::size_t i = 0; i < replies.size(); ++i) {
    Add(seen, replies[i].value_or(Sightings{.unheard = {request.others[i]}}));
  }
  co_return seen;
}

}  // namespace neap::host
