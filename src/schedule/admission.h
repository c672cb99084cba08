// schedule/admission.h: which jobs a worker runs, queues and refuses. It does no I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "schedule/load.h"

namespace neap::schedule {

enum class Share : std::uint8_t {
  kMerge,    // Keeps writes flowing: merges, and rewrites caused by writes.
  kRewrite,  // Periodic rewrites and erasures.
};

// What admission needs to know about a job. It travels with the job.
struct Claim {
  DbId tenant{};
  Share share = Share::kMerge;
  // For a rewrite, the slice's deadline. An erasure gives that too, so it overtakes nothing that is
  // due. For a merge, when it was first wanted.
  Instant deadline{};

  bool operator==(const Claim&) const = default;
};

// The caller's name for a job. Unique among those queued or running.
using Ticket = std::uint64_t;

// After each Offer and each Remove, call Start until it returns nothing.
class Admission {
 public:
  struct Limits {
    std::size_t slots = 4;  // Jobs that run at once. With two or more, each share has its own.
    std::size_t queue = 4;  // Jobs of each share that may wait.
  };

  explicit Admission(Limits limits);

  // Queues the job. Returns the one to refuse, if any: this job, or a less urgent one that was
  // waiting.
  [[nodiscard]] std::optional<Ticket> Offer(Ticket ticket, const Claim& claim, Uptime now);

  // Moves a job from the queue to a free slot.
  [[nodiscard]] std::optional<Ticket> Start();

  // Forgets a running or queued job that finished, failed or was abandoned. Ignores any other.
  void Remove(Ticket ticket, Uptime now);

  [[nodiscard]] Load load(Uptime now) const;
  [[nodiscard]] std::size_t running() const { return running_.size(); }
  [[nodiscard]] std::size_t queued() const { return queue_.size(); }

 private:
  struct Job {
    Ticket ticket;
    Claim claim;
  };

  [[nodiscard]] bool HasSlot(Share share) const;

  Limits limits_;
  std::vector<Job> running_;
  std::vector<Job> queue_;
};

}  // namespace neap::schedule
