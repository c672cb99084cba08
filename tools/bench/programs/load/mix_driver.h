// mix_driver.h: one thread's part of a fleet's clients, sending any mix of commands.h.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "commands.h"
#include "load/connection.h"

namespace neap::load {

struct Ingredient {
  const Command* command = nullptr;
  Dataset dataset;
  std::uint32_t items = 1;
  double weight = 1;
};

using Mix = std::vector<Ingredient>;

// Counts the requests that fail or are slow, on all threads.
struct Misses {
  Duration slow = Duration::max();
  std::uint64_t allowed = UINT64_MAX;  // One more ends a run at a fixed rate.
  std::atomic<std::uint64_t> count = 0;
};

// It does one thing at a time. The server must start with none of the datasets' keys.
class MixDriver {
 public:
  MixDriver(io::Runtime& runtime, io::Network& network, Target target, const Shape& shape,
            const std::vector<Stripe>& stripes);

  // Opens every connection anew. If `forwarded`, each goes to a host that is not its primary.
  Task<Result<>> Connect(bool forwarded);
  // Sends each ingredient's command to every key of its dataset, in order.
  Task<Result<>> Sweep(Mix mix);
  // Each connection sends `pipeline` requests, waits for the answers, and repeats.
  Task<Result<>> RunClosed(Mix mix, Duration duration, std::size_t pipeline);
  // Its connections take turns, so one request is under way at a time.
  Task<Result<>> RunInTurns(Mix mix, Duration duration);
  // `rate` is the whole fleet's. Requests come at random times, however slow the answers.
  Task<Result<>> RunOpen(Mix mix, Duration duration, double rate, std::shared_ptr<Misses> misses);

  [[nodiscard]] Tally TakeTally() { return std::exchange(context_.tally, {}); }
  // Whether a run has had more misses than it was allowed.
  [[nodiscard]] bool TakeGaveUp() { return std::exchange(gave_up_, false); }

 private:
  struct Request {
    Uptime due;
    bool writes = false;
    std::vector<Exchange> exchanges;
    std::vector<std::pair<KeyState*, std::uint32_t>> generations;  // Of its keys, when it was sent.
  };
  struct Line {
    Stripe stripe;
    std::unique_ptr<redis::Client> client;
    std::map<std::string, std::vector<KeyState>> datasets;
    std::deque<Request> waiting;
    Signal sent;
  };

  Task<Result<>> ForEachLine(std::function<Task<Result<>>(Line&)> work);
  Task<Result<>> Open(Line& line, bool forwarded);
  static std::vector<KeyState>& KeysOf(Line& line, const Dataset& dataset);
  void Send(Line& line, const Ingredient& ingredient, Uptime due,
            const std::function<std::uint64_t(std::uint64_t keys)>& choose);
  void SendRandom(Line& line, const Mix& mix, Uptime due);
  Task<> FinishBatch(Line& line);
  Task<> Tend(Line& line, Misses& misses);
  Task<bool> Settle(Line& line);
  [[nodiscard]] bool IsSecondAnswerToWait(const Exchange& exchange,
                                          const redis::Reply& reply) const;

  Context context_;
  Random random_;
  std::deque<Line> lines_;
  bool gave_up_ = false;
};

}  // namespace neap::load
