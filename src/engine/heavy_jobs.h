// engine/heavy_jobs.h: keeps a host's jobs on large values within one budget of memory.
//
// A job goes through its files a section at a time, and the host holds a few sections for it. Those
// are small, unless one has a large value. Such a job claims its memory before it is offered.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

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
    // `section_bytes` is the largest of the job's inputs'. `errands` are those of their folder.
    Claim(HeavyJobs& jobs, io::Runtime& runtime, files::Errands& errands, const pool::Job& job,
          std::uint64_t section_bytes);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    // Jobs go by deadline. Meanwhile those that run are paced no slower than this one would be.
    Task<> Await();

   private:
    [[nodiscard]] bool Fits() const;

    HeavyJobs& jobs_;
    io::Runtime& runtime_;
    files::Errands& errands_;
    schedule::Claim terms_;
    std::size_t bytes_;
    bool granted_ = false;
    std::multimap<Uptime, Claim*>::iterator place_;
  };

  // A job with no larger section claims nothing, unless the budget has had to be cut.
  static constexpr std::uint64_t kLightBytes = kMiB;
  [[nodiscard]] bool Counts(const pool::Job& job, std::uint64_t section_bytes) const;

 private:
  std::size_t budget_bytes_;
  std::multimap<Uptime, Claim*> claims_;  // By deadline.
  Signal released_;
};

}  // namespace neap::engine
