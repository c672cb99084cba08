#include "files/single_file.h"

#include <algorithm>

namespace neap::files {
namespace {

// An operation that took longer was held up by something else, or the disk is too slow to spare.
constexpr Duration kLongestRest = 2ms;

constexpr Duration kStrainPerDoubling = 1s;
// There are fewer threads than 32, so from here on a limit would only keep one line for all kinds
// of work. Removals would wait in it behind every write, and fall ever further behind.
constexpr Duration kUnpacedStrain = 5 * kStrainPerDoubling;
constexpr Duration kMostStrain = kUnpacedStrain + kStrainPerDoubling;
// So the pace is kept as long as nothing waits for a fifth of the time.
constexpr int kReliefPerStrain = 4;

}  // namespace

// Counts a task until it gets in or is cancelled.
class SingleFile::Waiting {
 public:
  explicit Waiting(SingleFile& line) : line_(line) {
    line_.Adjust();
    ++line_.waiting_;
  }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() {
    line_.Adjust();
    --line_.waiting_;
  }

 private:
  SingleFile& line_;
};

SingleFile::Resting::~Resting() {
  const Uptime now = line_.runtime_.Now();
  const double ease = 1 - (ToSeconds(line_.strain_) / ToSeconds(kStrainPerDoubling));
  line_.rest_until_ = now + Scale(std::min(now - began_, kLongestRest), std::max(ease, 0.0));
}

Task<Semaphore::Permit> SingleFile::Enter() {
  const Waiting waiting(*this);
  Semaphore::Permit permit = co_await running_.Acquire();
  const Duration rest = rest_until_ - runtime_.Now();
  if (rest > Duration::zero() && pace_.spares_disk()) co_await io::Sleep(runtime_, rest);
  co_return permit;
}

void SingleFile::Adjust() {
  const Uptime now = runtime_.Now();
  const Duration passed = now - std::exchange(adjusted_, now);
  strain_ += waiting_ > 0 ? passed : -kReliefPerStrain * passed;
  strain_ = std::clamp(strain_, Duration::zero(), kMostStrain);
  const bool paced = pace_.spares_disk() && strain_ < kUnpacedStrain;
  running_.SetPermits(paced ? std::size_t{1} << (strain_ / kStrainPerDoubling) : SIZE_MAX);
  // An operation that hangs must not hold up the others for good.
  if (widen_.pending()) return;
  widen_.Set(kStrainPerDoubling, [this] {
    if (waiting_ > 0) Adjust();
  });
}

}  // namespace neap::files
