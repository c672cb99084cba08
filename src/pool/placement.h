// pool/placement.h: finds a worker for one job, and a better one if it is kept waiting or crawls.
#pragma once

#include <memory>
#include <optional>

#include "pool/lines.h"
#include "pool/speed.h"

namespace neap::pool {

// What a host's jobs share.
struct Commons {
  io::Runtime& runtime;
  files::FileStore& store;
  Lines lines;
  Ledger ledger{runtime};
  Hearsay speeds;
  schedule::Budget looks{schedule::kSpareLooks};
  schedule::Budget rescues{schedule::kSpareLooks};  // Looks on behalf of jobs that are running.
  // After a refusal, the next offers may well be refused too, so they go without their input.
  Uptime crowded_until{};
  std::size_t placements = 0;
  std::optional<std::uint64_t> cap;
};

class Placement {
 public:
  // The job's claim was made at `claimed`.
  Placement(Commons& commons, const Job& job, Uptime claimed);
  ~Placement();

  // As Client::Run.
  Task<Result<Outcome>> Run();
  [[nodiscard]] bool got_wrong_patch() const { return got_wrong_patch_; }

 private:
  class Try;

  Task<Result<std::unique_ptr<Try>>> Place();
  Task<std::unique_ptr<Try>> Ask(std::unique_ptr<Line> line, bool may_wait,
                                 std::optional<Duration> within = {});
  Task<> LookAround();
  Task<> TryElsewhere(std::optional<Duration> within);
  [[nodiscard]] std::optional<Duration> TimeToBeat() const;
  [[nodiscard]] Duration Patience() const;
  [[nodiscard]] double Speed(Duration time) const;
  Result<Outcome> Conclude(std::unique_ptr<Try> ended);

  Commons& commons_;
  const Job& job_;
  Uptime claimed_;
  std::size_t company_;  // The host's jobs in the pool as it joined them.
  Offer offer_;
  int moves_ = 0;  // Each doubles the time that the next worker is given, in case all are slow.
  int rescues_ = 0;
  bool got_wrong_patch_ = false;
  Signal ended_;
  std::unique_ptr<Try> current_;
  Scope scope_;
};

}  // namespace neap::pool
