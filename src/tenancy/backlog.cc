#include "tenancy/backlog.h"

#include <algorithm>
#include <utility>

namespace neap::tenancy {
namespace {

// In an overload, the most that a command waits for its batch. A batch then takes about as many
// times this as the host is overloaded, so the wait shrinks if one takes longer than the second.
constexpr Duration kLongestWait = 100ms;
constexpr Duration kLongestBatch = 300ms;
constexpr Duration kResolution = 5ms;

// An overload begins once it is this far behind, and got there in so many steps. A stall is one.
constexpr Duration kFarBehind = 500ms;
constexpr int kSteps = 4;
// It ends when nothing has been refused for this long.
constexpr Duration kCalm = 2s;

// One connection can outrun its own batches on an idle host, and is most likely a bulk load.
constexpr std::size_t kCrowd = 4;
// A tenant with less than both is not why the host is behind.
constexpr std::size_t kHeavyBytes = 256 * kKiB;
constexpr double kHeavyCores = 0.05;

// What copies a file or a pipe to its socket writes multiples of this.
constexpr std::size_t kBlockBytes = 4 * kKiB;
// So much at a stroke is a pipeline, whose sender is about to wait.
constexpr std::size_t kPipelineBytes = 512 * kKiB;
constexpr std::size_t kFastestTrickleBytesPerMs = 16 * kKiB;
constexpr Duration kMoment = 4ms;
constexpr int kSureTrickle = 12;
constexpr int kMostTrickle = 32;

constexpr Duration kReadAheadAfter = 20ms;
constexpr std::size_t kReadAheadBytes = kMiB;
constexpr std::size_t kSuspectsAheadBytes = 8 * kMiB;

}  // namespace

void Backlog::OnEarlyInput(std::string_view bytes, bool drained, Uptime now) {
  if (received_bytes_ == 0) caught_up_ = reviewed_ = now;
  received_bytes_ += bytes.size();
  // The longer it has waited, as behind a command that blocks, the less exactly that matters.
  if (arrivals_.empty() ||
      now - arrivals_.back().time >= kResolution + (now - arrivals_.front().time) / 64) {
    arrivals_.push_back({now});
  }
  arrivals_.back().through_bytes = received_bytes_;
  burst_bytes_ += bytes.size();
  const std::size_t most_bytes =
      kPipelineBytes + kFastestTrickleBytesPerMs * ((now - std::max(counted_, caught_up_)) / 1ms);
  if (burst_bytes_ > most_bytes && now >= refusing_until_) trickle_ = std::min(trickle_, 0);
  if (!drained || now - counted_ < kMoment) return;
  const bool whole = bytes.ends_with('\n') && bytes.size() % kBlockBytes != 0;
  trickle_ = std::clamp(trickle_ + (whole ? 1 : -1), -kMostTrickle, kMostTrickle);
  counted_ = now;
  burst_bytes_ = 0;
}

void Backlog::OnCaughtUp(bool drained) {
  Owe({}, 0);
  if (!drained) return;
  received_bytes_ = refused_through_ = 0;
  arrivals_.clear();
  burst_bytes_ = 0;
  trickle_ /= 2;
  lapse_ = {};
  pushed_back_ = false;
}

void Backlog::Review(std::size_t waiting_bytes, std::size_t left_bytes, Tenant tenant, Uptime now) {
  const Duration took = now - reviewed_;
  if (left_bytes == 0) reviewed_ = now;
  if (waiting_bytes < received_bytes_) ForgetThrough(received_bytes_ - waiting_bytes);
  const Duration waited = arrivals_.empty() ? 0s : now - arrivals_.front().time;
  const bool overruns = Overruns(waiting_bytes + left_bytes, waited, tenant, now);
  if (!trickles() || !(overruns || now < refusing_until_)) return;
  const Duration limit =
      Scale(kLongestWait, ToSeconds(kLongestBatch) / ToSeconds(std::max(took, kLongestBatch)));
  for (const Arrival& arrival : arrivals_) {
    if (now - arrival.time < limit) break;
    refused_through_ = arrival.through_bytes;
    refusing_until_ = now + kCalm;
  }
}

void Backlog::ForgetThrough(std::uint64_t bytes) {
  arrivals_.erase(arrivals_.begin(),
                  std::ranges::upper_bound(arrivals_, bytes, {}, &Arrival::through_bytes));
}

bool Backlog::Overruns(std::size_t waiting_bytes, Duration waited, Tenant tenant, Uptime now) {
  const bool behind = waited >= kLongestWait && trickles();
  Owe(tenant.id, behind || now < refusing_until_ ? waiting_bytes : 0);
  if (!behind) {
    lapse_ = {};
    return false;
  }
  if (lapse_.steps == 0) lapse_ = {now, tenant.work_ns};
  if (counted_ - lapse_.last_step >= kLongestWait &&
      waiting_bytes > lapse_.step_bytes + lapse_.step_bytes / 8) {
    ++lapse_.steps;
    lapse_.last_step = now;
    lapse_.step_bytes = waiting_bytes;
  }
  // Only while it is losing ground. Once it is not read, nothing more can be learned of it.
  const bool losing = pushed_back_ || (lapse_.steps >= kSteps && lapse_.last_step == now);
  if (!losing || waited < kFarBehind || trickle_ < kSureTrickle || arrears_.connections < kCrowd)
    return false;
  const double cores =
      static_cast<double>(tenant.work_ns - lapse_.work_ns) / 1e9 / ToSeconds(now - lapse_.began);
  return cores >= kHeavyCores || arrears_.bytes.at(tenant.id) >= kHeavyBytes;
}

bool Backlog::ShouldRead(std::size_t waiting_bytes, Memory memory, Uptime now) {
  if (pushed_back_ && now >= refusing_until_) return false;
  if (!suspected() && (arrivals_.empty() || now - arrivals_.front().time < kReadAheadAfter))
    return false;
  const bool room = waiting_bytes < (suspected() ? kSuspectsAheadBytes : kReadAheadBytes) &&
                    memory.held_bytes < memory.limit_bytes / (suspected() ? 2 : 8);
  pushed_back_ = !room && trickles();
  return room;
}

void Backlog::Owe(DbId tenant, std::size_t bytes) {
  if (owed_bytes_ > 0) {
    --arrears_.connections;
    std::size_t& owed = arrears_.bytes.at(debtor_);
    owed -= owed_bytes_;
    if (owed == 0) arrears_.bytes.erase(debtor_);
  }
  debtor_ = tenant;
  owed_bytes_ = bytes;
  if (bytes == 0) return;
  ++arrears_.connections;
  arrears_.bytes[tenant] += bytes;
}

}  // namespace neap::tenancy
