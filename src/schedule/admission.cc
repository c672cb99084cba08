#include "schedule/admission.h"

#include <algorithm>

#include "base/check.h"

namespace neap::schedule {

Admission::Admission(Limits limits) : limits_(limits) {
  NEAP_CHECK(limits.slots > 0 && limits.queue > 0);
}

std::optional<Ticket> Admission::Offer(Ticket ticket, const Claim& claim, Uptime /*now*/) {
  const auto deadline = [](const Job& job) { return job.claim.deadline; };
  queue_.insert(std::ranges::upper_bound(queue_, claim.deadline, {}, deadline), {ticket, claim});
  const auto rival = [&](const Job& job) { return job.claim.share == claim.share; };
  if (static_cast<std::size_t>(std::ranges::count_if(queue_, rival)) <= limits_.queue) return {};
  const auto last = std::prev(std::find_if(queue_.rbegin(), queue_.rend(), rival).base());
  const Ticket refused = last->ticket;
  queue_.erase(last);
  return refused;
}

bool Admission::HasSlot(Share share) const {
  const auto held = static_cast<std::size_t>(
      std::ranges::count(running_, share, [](const Job& job) { return job.claim.share; }));
  return running_.size() < limits_.slots && held < std::max<std::size_t>(limits_.slots - 1, 1);
}

std::optional<Ticket> Admission::Start() {
  const auto next =
      std::ranges::find_if(queue_, [&](const Job& job) { return HasSlot(job.claim.share); });
  if (next == queue_.end()) return {};
  running_.push_back(*next);
  queue_.erase(next);
  return running_.back().ticket;
}

void Admission::Remove(Ticket ticket, Uptime /*now*/) {
  const auto named = [&](const Job& job) { return job.ticket == ticket; };
  std::erase_if(running_, named);
  std::erase_if(queue_, named);
}

Load Admission::load(Uptime /*now*/) const {
  return {.busy = static_cast<double>(running_.size()) / static_cast<double>(limits_.slots)};
}

}  // namespace neap::schedule
