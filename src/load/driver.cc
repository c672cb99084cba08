#include "load/driver.h"

#include <algorithm>
#include <cmath>

namespace neap::load {
namespace {

constexpr Duration kPatience = 1min;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kProbeDelay = 5ms;

constexpr std::size_t kSweepBatchBytes = 32 * kKiB;

// A prime, so that multiplying by it scatters the hot keys over a stripe.
constexpr std::uint64_t kScatter = 2'654'435'761;

}  // namespace

Driver::Driver(io::Runtime& runtime, io::Network& network, Target target, const Shape& shape,
               const std::vector<Stripe>& stripes)
    : context_{runtime, network, std::move(target), shape},
      random_(Random(shape.seed).Next() ^ stripes.at(0).first_key) {
  for (const Stripe& stripe : stripes) connections_.emplace_back(context_, stripe);
}

Task<Result<>> Driver::ForEachConnection(std::function<Task<Result<>>(Connection&)> work) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(connections_.size());
  for (Connection& connection : connections_) tasks.push_back(work(connection));
  co_return co_await AllSucceed(std::move(tasks));
}

Task<Result<>> Driver::Connect() {
  return ForEachConnection([this](Connection& connection) { return Insist(connection, [] {}); });
}

Task<Result<>> Driver::Fill() {
  return ForEachConnection([this](Connection& one) { return Sweep(one, Operation::kSet, 1); });
}

Task<Result<>> Driver::ReadBack() {
  return ForEachConnection([this](Connection& one) { return Sweep(one, Operation::kGet, 1); });
}

Task<Result<>> Driver::Touch() {
  return ForEachConnection(
      [this](Connection& one) { return Sweep(one, Operation::kGet, one.stripe().keys); });
}

Task<Result<>> Driver::Disconnect() {
  for (Connection& connection : connections_) connection.Close();
  co_return {};
}

Task<Result<>> Driver::Change(std::uint64_t stride) {
  return ForEachConnection(
      [this, stride](Connection& one) { return Sweep(one, Operation::kSet, stride); });
}

Task<Result<>> Driver::Delete(std::uint64_t stride) {
  return ForEachConnection(
      [this, stride](Connection& one) { return Sweep(one, Operation::kDelete, stride); });
}

std::vector<Marker> Driver::Markers(std::uint64_t stride) const {
  std::vector<Marker> markers;
  for (const Connection& connection : connections_) {
    for (std::uint64_t index = 0; index < connection.stripe().keys; index += stride) {
      if (const auto value = connection.ValueOf(index)) markers.push_back(MarkerOf(*value));
    }
  }
  return markers;
}

Task<Result<>> Driver::Sweep(Connection& connection, Operation operation, std::uint64_t stride) {
  const std::uint64_t keys = connection.stripe().keys;
  const std::uint64_t step = (1 + (kSweepBatchBytes / context_.shape.value_bytes)) * stride;
  for (std::uint64_t first = 0; first < keys; first += step) {
    NEAP_CO_TRY(co_await Insist(connection, [&] {
      for (std::uint64_t index = first; index < std::min(first + step, keys); index += stride) {
        connection.Send(operation, index, context_.runtime.Now());
      }
    }));
  }
  co_return {};
}

// Calls `send` on an open connection until all that it sends succeeds.
Task<Result<>> Driver::Insist(Connection& connection, std::function<void()> send) {
  const Uptime deadline = context_.runtime.Now() + kPatience;
  for (;;) {
    Result<> done;
    if (!connection.open()) done = co_await connection.Open();
    if (done) {
      send();
      connection.EndBatch();
      if (co_await connection.ReceiveAll()) co_return {};
      done = Fail(ErrorKind::kUnavailable, "requests keep failing; the first was of {}",
                  tally().first_failed);
    }
    if (done.error().kind == ErrorKind::kInvalid || context_.runtime.Now() >= deadline) {
      co_return Fail(done.error().kind, "{}: {}", TenantName(connection.stripe().tenant),
                     done.error().message);
    }
    co_await io::Sleep(context_.runtime, kRetryDelay);
  }
}

Task<> Driver::Run(Traffic traffic) {
  end_ = context_.runtime.Now() + traffic.duration;
  rate_ = traffic.rate;
  return traffic.rate > 0 ? RunOpen(traffic) : RunClosed(traffic);
}

Task<> Driver::RunClosed(Traffic traffic) {
  io::Runtime& runtime = context_.runtime;
  std::ignore = co_await ForEachConnection([&](Connection& connection) -> Task<Result<>> {
    while (runtime.Now() < end_) {
      for (std::size_t i = 0; i < traffic.pipeline; ++i) {
        SendRandom(connection, traffic, runtime.Now());
      }
      connection.EndBatch();
      co_await connection.ReceiveAll();
      if (!connection.open()) co_await Reopen(connection);
    }
    co_return {};
  });
}

Task<> Driver::RunOpen(Traffic traffic) {
  io::Runtime& runtime = context_.runtime;
  std::vector<Signal> sent(connections_.size());
  std::vector<double> shares_through;
  double share = 0;
  Scope tenders;
  for (std::size_t i = 0; i < connections_.size(); ++i) {
    shares_through.push_back(share += connections_[i].stripe().share);
    tenders.Spawn(Tend(connections_[i], sent[i]));
  }

  const Uptime start = runtime.Now();
  const auto gap_s = [&] { return -std::log1p(-random_.Fraction()) / (rate_ * share); };
  for (double at_s = gap_s(); at_s < ToSeconds(end_ - start); at_s += gap_s()) {
    const Uptime due = start + Scale(1s, at_s);
    if (due > runtime.Now()) co_await io::Sleep(runtime, due - runtime.Now());
    const std::size_t i = std::ranges::lower_bound(shares_through, random_.Fraction() * share) -
                          shares_through.begin();
    SendRandom(connections_[i], traffic, due);
    connections_[i].EndBatch();
    sent[i].NotifyAll();
  }
  for (const Connection& connection : connections_) {
    while (connection.waiting()) co_await io::Sleep(runtime, 1ms);
  }
}

Task<> Driver::Tend(Connection& connection, Signal& sent) {
  for (;;) {
    co_await connection.ReceiveAll();
    if (!connection.open()) {
      co_await Reopen(connection);
    } else if (const std::optional<Operation> failing = connection.failing()) {
      // A quiet tenant's next request may be seconds away, and the pause would seem as long.
      co_await io::Sleep(context_.runtime, kProbeDelay);
      connection.Send(*failing, 0, context_.runtime.Now());
    } else {
      co_await sent.Wait();
    }
  }
}

Task<> Driver::Reopen(Connection& connection) {
  if (co_await connection.Open()) co_return;
  // The second try goes to another address.
  if (!co_await connection.Open()) co_await io::Sleep(context_.runtime, kRetryDelay);
}

void Driver::SendRandom(Connection& connection, const Traffic& traffic, Uptime due) {
  // Close to Zipf's law: the n-th hottest key is drawn in proportion to 1 / n.
  const std::uint64_t keys = connection.stripe().keys;
  const auto rank = traffic.uniform
                        ? random_.Below(keys)
                        : static_cast<std::uint64_t>(std::pow(keys + 1, random_.Fraction()));
  Operation operation = Operation::kGet;
  if (const double draw = random_.Fraction(); draw < traffic.write_share) {
    const bool deletes = draw < traffic.write_share * traffic.delete_share;
    operation = deletes ? Operation::kDelete : Operation::kSet;
  }
  connection.Send(operation, rank * kScatter % keys, due);
}

}  // namespace neap::load
