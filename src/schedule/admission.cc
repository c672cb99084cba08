#include "schedule/admission.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "schedule/measures.h"

namespace neap::schedule {
namespace {

// The load is a moving average over about this many offers.
constexpr double kRecentOffers = 32;

// How many of `jobs` count against this one when its share is divided between tenants.
template <class Job>
std::size_t Siblings(const Job& job, std::span<const Job> jobs) {
  if (job.share != Share::kMerge) return 0;
  return static_cast<std::size_t>(std::ranges::count_if(jobs, [&](const Job& other) {
    return other.share == job.share && other.tenant == job.tenant;
  }));
}

}  // namespace

Admission::Admission(Limits limits) : limits_(limits) {
  NEAP_CHECK(limits.slots > 0 && limits.queue > 0);
}

std::optional<Ticket> Admission::Offer(Ticket ticket, const Claim& claim, Uptime now) {
  const bool busy = !HasSlot(claim.share);
  busy_ += ((busy ? 1 : 0) - busy_) / kRecentOffers;
  if (claim.due_in < -Scale(claim.interval, kUsualLateness)) flooded_ = now;
  if (busy && !claim.may_wait) return ticket;

  const Job offered{ticket, claim.tenant, claim.share, now + claim.due_in};
  queue_.insert(std::ranges::upper_bound(queue_, offered.due, {}, &Job::due), offered);
  if (std::cmp_less_equal(std::ranges::count(queue_, claim.share, &Job::share), limits_.queue)) {
    return {};
  }
  const auto last = std::ranges::max_element(queue_, {}, [&](const Job& job) {
    const std::size_t held = Siblings<Job>(job, running_) + Siblings<Job>(job, queue_);
    return std::tuple(job.share == claim.share, held, job.due, job.ticket == ticket);
  });
  const Ticket refused = last->ticket;
  queue_.erase(last);
  return refused;
}

std::size_t Admission::Running(Share share) const {
  return static_cast<std::size_t>(std::ranges::count(running_, share, &Job::share));
}

bool Admission::HasSlot(Share share) const {
  return running_.size() < limits_.slots &&
         Running(share) < std::max<std::size_t>(limits_.slots - 1, 1);
}

std::optional<Ticket> Admission::Start() {
  // The share with fewer running goes first, so two that both have work get half each.
  const auto next = std::ranges::min_element(queue_, {}, [&](const Job& job) {
    return std::pair(Running(job.share), Siblings<Job>(job, running_));
  });
  if (next == queue_.end() || !HasSlot(next->share)) return {};
  running_.push_back(*next);
  queue_.erase(next);
  return running_.back().ticket;
}

void Admission::Remove(Ticket ticket) {
  const auto named = [&](const Job& job) { return job.ticket == ticket; };
  std::erase_if(running_, named);
  std::erase_if(queue_, named);
}

Load Admission::load(Uptime now) const {
  if (!flooded_) return {.busy = busy_};
  return {.busy = busy_, .since_flood = now - *flooded_};
}

}  // namespace neap::schedule
