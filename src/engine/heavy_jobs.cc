#include "engine/heavy_jobs.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::engine {
namespace {

// Two that are being read, and four pieces of output that wait to be written.
constexpr std::size_t kSectionsHeld = 6;
// What any job's reads and output hold while they wait for a slow disk.
constexpr std::size_t kLightJobBytes = 16 * kMiB;
constexpr Duration kReviewPause = 500ms;

}  // namespace

bool HeavyJobs::Counts(const pool::Job& job, std::uint64_t section_bytes) const {
  return section_bytes > kLightBytes ||
         (budget_bytes_ < kBudgetBytes && job.InputBytes() > kLightBytes);
}

HeavyJobs::Claim::Claim(HeavyJobs& jobs, io::Runtime& runtime, files::Errands& errands,
                        const pool::Job& job, std::uint64_t section_bytes)
    : jobs_(jobs),
      runtime_(runtime),
      errands_(errands),
      terms_(job.claim),
      bytes_(std::min({section_bytes > kLightBytes ? kSectionsHeld * section_bytes : kLightJobBytes,
                       2 * job.InputBytes(), kBudgetBytes / 2, jobs.budget_bytes_})),
      place_(jobs.claims_.emplace(runtime.Now() + job.claim.due_in, this)) {}

HeavyJobs::Claim::~Claim() {
  jobs_.claims_.erase(place_);
  jobs_.released_.NotifyAll();
}

bool HeavyJobs::Claim::Fits() const {
  std::size_t bytes = bytes_;
  bool ahead = true;
  for (const auto& [due, other] : jobs_.claims_) {
    ahead = ahead && other != this;
    if (other->terms_.share == terms_.share && (ahead || other->granted_)) bytes += other->bytes_;
    if (bytes > jobs_.budget_bytes_) return false;
  }
  return true;
}

Task<> HeavyJobs::Claim::Await() {
  while (!Fits()) {
    Rare<"engine: a job on large values waits for memory">();
    for (const auto& [due, other] : jobs_.claims_) {
      if (other->granted_ && other->terms_.share == terms_.share &&
          other->terms_.interval > terms_.interval) {
        other->errands_.Hasten(other->terms_.tenant, files::Unhurried(terms_.interval).build);
      }
    }
    co_await io::WaitAtMost(runtime_, kReviewPause, jobs_.released_);
  }
  granted_ = true;
}

}  // namespace neap::engine
