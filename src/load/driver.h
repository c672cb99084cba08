// load/driver.h: one thread's part of a fleet's clients. It remembers what it wrote.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "load/connection.h"

namespace neap::load {

struct Traffic {
  Duration duration{};
  double write_share = 0.5;
  // Requests a second for the whole fleet. They come at random times, however slow the answers.
  // With none, each connection sends `pipeline` requests, waits for the answers, and repeats.
  double rate = 0;
  std::size_t pipeline = 1;
  double delete_share = 0;  // Of the writes.
  bool uniform = false;     // Every key is as likely as any other.
};

// It does one thing at a time. The server must start with none of the fleet's keys.
class Driver {
 public:
  // `stripes` are some or all of Stripes(shape).
  Driver(io::Runtime& runtime, io::Network& network, Target target, const Shape& shape,
         const std::vector<Stripe>& stripes);

  // These retry what fails, and give up after a minute without progress.
  Task<Result<>> Connect();
  Task<Result<>> Fill();
  Task<Result<>> ReadBack();
  Task<Result<>> Touch();  // Reads one key on each connection.
  // Each acts on every `stride`-th key.
  Task<Result<>> Change(std::uint64_t stride);
  Task<Result<>> Delete(std::uint64_t stride);
  [[nodiscard]] std::vector<Marker> Markers(std::uint64_t stride) const;

  Task<Result<>> Disconnect();

  // Reads and overwrites keys, by default a few of them very often.
  Task<> Run(Traffic traffic);
  // For a Run that was given a rate.
  void SetRate(double rate) { rate_ = rate; }
  // Makes Run send nothing more. It returns once what was sent has been answered.
  void Stop() { end_ = context_.runtime.Now(); }

  [[nodiscard]] const Tally& tally() const { return context_.tally; }
  [[nodiscard]] Tally TakeTally() { return std::exchange(context_.tally, {}); }

 private:
  Task<Result<>> ForEachConnection(std::function<Task<Result<>>(Connection&)> work);
  Task<Result<>> Insist(Connection& connection, std::function<void()> send);
  Task<Result<>> Sweep(Connection& connection, Operation operation, std::uint64_t stride);

  Task<> RunClosed(Traffic traffic);
  Task<> RunOpen(Traffic traffic);
  Task<> Tend(Connection& connection, Signal& sent);
  Task<> Reopen(Connection& connection);
  void SendRandom(Connection& connection, const Traffic& traffic, Uptime due);

  Context context_;
  Random random_;
  Uptime end_{};
  double rate_ = 0;
  std::deque<Connection> connections_;
};

}  // namespace neap::load
