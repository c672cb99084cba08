#include "pool/client.h"

#include <algorithm>
#include <bit>

namespace neap::pool {
namespace {

constexpr std::size_t kJobsAtAGate = 32;
constexpr Duration kHold = 500ms;
constexpr Duration kWaitForAGap = 30s;

// Up to 1 MiB, 16 MiB, 256 MiB and so on.
int OrderOfSize(std::uint64_t bytes) {
  return (static_cast<int>(std::bit_width(bytes / kMiB)) + 3) / 4;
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
  const std::tuple gate(claim.share, claim.erasure, OrderOfSize(job.InputBytes()));
  const Semaphore::Permit turn =
      co_await gates_.try_emplace(gate, kJobsAtAGate).first->second.Acquire();
  const std::pair hold(claim.tenant, job.reason.purpose == Purpose::kPeriodic);
  while (held_until_.contains(hold) && commons_.runtime.Now() < held_until_[hold]) {
    co_await io::Sleep(commons_.runtime, kHold);
  }
  Placement placement(commons_, job, claimed);
  co_return co_await placement.Run();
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
