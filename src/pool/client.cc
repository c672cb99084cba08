#include "pool/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/rare.h"
#include "schedule/measures.h"

namespace neap::pool {
namespace {

constexpr std::size_t kJobsAtAGate = 32;
constexpr Duration kHold = 500ms;
constexpr Duration kWaitForAGap = 30s;

// Up to 1 MiB, 16 MiB, 256 MiB and so on.
int OrderOfSize(std::uint64_t bytes) {
  return (static_cast<int>(std::bit_width(bytes / kMiB)) + 3) / 4;
}

int OrderOfInterval(Duration interval) {
  return static_cast<int>(std::bit_width(static_cast<std::uint64_t>(interval.count())));
}

}  // namespace

Client::Client(io::Runtime& runtime, io::Network& network, files::FileStore& store, Workers workers)
    : commons_{runtime, store, Lines(runtime, network, std::move(workers))} {}

Task<Result<Outcome>> Client::Run(Job job) {
  const Uptime claimed = commons_.runtime.Now();
  schedule::Claim& claim = job.claim;
  if (job.reason.purpose == Purpose::kErasure && claim.share == schedule::Share::kRewrite) {
    claim.erasure = true;
    claim.due_in = std::min(claim.due_in, Duration::zero());
  }
  const std::tuple kind(claim.share, claim.erasure, OrderOfSize(job.InputBytes()),
                        OrderOfInterval(claim.interval));
  Semaphore& gate = gates_.try_emplace(kind, kJobsAtAGate).first->second;
  Semaphore::Permit turn = co_await gate.Acquire(claimed + claim.due_in);
  while (HeldBack(job)) {
    turn.reset();  // Other databases need not wait with it.
    co_await io::Sleep(commons_.runtime, kHold);
    turn = co_await gate.Acquire(claimed + claim.due_in);
  }
  Placement placement(commons_, job, claimed);
  Result<Outcome> outcome = co_await placement.Run();
  if (outcome || !placement.got_wrong_patch()) co_return outcome;
  Rare<"pool: a job fell back to whole files">();
  spdlog::warn("{}, so its job is done again without copies", outcome.error().message);
  job.plan.whole_files = true;
  Placement again(commons_, job, claimed);
  co_return co_await again.Run();
}

bool Client::HeldBack(const Job& job) const {
  const Uptime now = commons_.runtime.Now();
  // A slice has one rewrite at a time, so any of them may be the one that its deadline waits for.
  const Duration behind = job.behind ? now - *job.behind : Duration::min();
  if (behind > schedule::Allowance(job.claim.interval) / 2) return false;
  const bool has_deadline = job.reason.purpose == Purpose::kPeriodic || behind >= 0s;
  const auto held = held_until_.find({job.claim.tenant, has_deadline});
  return held != held_until_.end() && now < held->second;
}

bool Client::WindDown(DbId db, Duration waited) {
  const Uptime now = commons_.runtime.Now();
  std::erase_if(held_until_, [now](const auto& held) { return held.second <= now; });
  if (!commons_.ledger.AtStake(db)) return true;
  held_until_[{db, false}] = now + kHold;
  if (waited >= kWaitForAGap) held_until_[{db, true}] = now + kHold;
  return false;
}

}  // namespace neap::pool
