// host/routing/rounds.h: gathers the small batches that one database's connections send in a turn
// of the loop. See redis/round.h.
//
// A round is only a batch's first try. Whatever is unusual, such as a change of primary or a
// refusal, sends its members on alone.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "io/runtime.h"
#include "redis/round.h"

namespace neap::host {

// Keeps a connection whose batches are often left from wasting rounds' time.
class RoundHabit {
 public:
  // Call it for each batch.
  [[nodiscard]] bool Joins() {
    doubt_ -= std::min(doubt_, 1);
    return doubt_ < kMostDoubt;
  }
  void OnLeft() { doubt_ += kBatchesPerTry; }

 private:
  static constexpr int kBatchesPerTry = 8;
  static constexpr int kMostDoubt = 3 * kBatchesPerTry;

  int doubt_ = 0;
};

// Cancel every task that is in Join before destroying it.
class Rounds {
 public:
  // Tries a round once. False if it was not run.
  using Try = std::function<Task<Result<bool>>(const redis::Batch& round, std::string& out,
                                               redis::Leavers& leavers)>;

  enum class Outcome : std::uint8_t {
    kDone,
    kLeft,     // By the primary, which ran the others.
    kNoRound,  // None of them was run.
  };

  // A batch that fits in a round, from when it comes until it is answered, in a round or not.
  class UnderWay {
   public:
    explicit UnderWay(Rounds& rounds) : count_(++rounds.under_way_) {}
    UnderWay(const UnderWay&) = delete;
    UnderWay& operator=(const UnderWay&) = delete;
    ~UnderWay() { --count_; }

    // Then no other is likely to come in this turn, and it need not wait for any.
    [[nodiscard]] bool only() const { return count_ == 1; }

   private:
    std::size_t& count_;
  };

  // With a `gathering_time`, a round takes in more than one turn's batches.
  Rounds(io::Runtime& runtime, Duration gathering_time, Try try_round)
      : runtime_(runtime),
        gathering_time_(gathering_time),
        try_(std::move(try_round)),
        turn_(runtime) {}

  [[nodiscard]] static bool Fits(const redis::Batch& batch);
  // With kDone, the batch's result has been appended to `out`. A failure is the one that it would
  // have met alone.
  Task<Result<Outcome>> Join(const redis::Batch& batch, std::string& out, redis::Caller* caller);

 private:
  struct Round;

  void StartAll();
  Task<> Run(std::shared_ptr<Round> round);

  io::Runtime& runtime_;
  Duration gathering_time_;
  Try try_;
  std::size_t under_way_ = 0;
  std::vector<std::shared_ptr<Round>> gathered_;
  // Reads have rounds of their own, so that they wait for no commit.
  std::array<std::shared_ptr<Round>, 2> open_;
  io::Timer turn_;
  Scope scope_;
};

}  // namespace neap::host
