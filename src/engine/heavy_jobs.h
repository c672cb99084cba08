// engine/heavy_jobs.h: keeps a host's jobs on large values within one budget of memory.
//
// A job goes through its files a section at a time, and the host holds a few sections for it. Those
// are small, unless one has a large value. Such a job claims its memory before it is offered.
// One claim may be half of the budget, so that is not divided: shards claim from the main loop.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/sync.h"
#include "files/errand.h"
#include "pool/job.h"

namespace neap::engine {

// It must outlive its claims.
class HeavyJobs {
 public:
  // For merges, and as much again for rewrites, so that writers never wait for a long rewrite.
  static constexpr std::size_t kBudgetBytes = 192 * kMiB;

  // However small it is, one merge and one rewrite may run.
  explicit HeavyJobs(std::size_t budget_bytes = kBudgetBytes) : budget_bytes_(budget_bytes) {}

  class Claim {
   public:
    using Hasten = std::function<void(Duration within)>;

    // `section_bytes` is the largest of the job's inputs'. `errands` are those of their folder.
    Claim(HeavyJobs& jobs, io::Runtime& runtime, files::Errands& errands, const pool::Job& job,
          std::uint64_t section_bytes);
    Claim(HeavyJobs& jobs, io::Runtime& runtime, const schedule::Claim& terms, std::size_t bytes,
          Hasten hasten);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    // Jobs go by deadline. Meanwhile those that run are paced no slower than this one would be.
    Task<> Await();

   private:
    [[nodiscard]] bool Fits() const;
    Task<> AwaitOnMainLoop();

    HeavyJobs& jobs_;
    io::Runtime& runtime_;
    Hasten hasten_;
    schedule::Claim terms_;
    std::size_t bytes_;
    bool granted_ = false;
    std::multimap<Uptime, Claim*>::iterator place_;
  };

  // A job with no larger section claims nothing, unless the budget has had to be cut.
  static constexpr std::uint64_t kLightBytes = kMiB;
  [[nodiscard]] bool Counts(const pool::Job& job, std::uint64_t section_bytes) const;

  // For a shard, on its `loop`, before any claim. Both last until the loops are stopped.
  void Join(io::Loop& loop, HeavyJobs& main);

 private:
  std::size_t budget_bytes_;
  io::Loop* loop_ = nullptr;
  HeavyJobs* main_ = nullptr;             // Only the main loop may use it.
  std::multimap<Uptime, Claim*> claims_;  // By deadline.
  Signal released_;
  // On the main loop: one in place of each of the shards' claims.
  std::map<std::pair<const io::Loop*, const Claim*>, std::unique_ptr<Claim>> proxies_;
};

}  // namespace neap::engine
