#include "engine/heavy_jobs.h"

#include <algorithm>

#include "base/rare.h"
#include "io/call.h"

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
    : Claim(jobs, runtime, job.claim,
            std::min({section_bytes > kLightBytes ? kSectionsHeld * section_bytes : kLightJobBytes,
                      2 * job.InputBytes(), kBudgetBytes / 2, jobs.budget_bytes_}),
            [&errands, db = job.claim.tenant](Duration within) { errands.Hasten(db, within); }) {}

HeavyJobs::Claim::Claim(HeavyJobs& jobs, io::Runtime& runtime, const schedule::Claim& terms,
                        std::size_t bytes, Hasten hasten)
    : jobs_(jobs),
      runtime_(runtime),
      hasten_(std::move(hasten)),
      terms_(terms),
      bytes_(bytes),
      place_(jobs.claims_.emplace(runtime.Now() + terms.due_in, this)) {}

HeavyJobs::Claim::~Claim() {
  jobs_.claims_.erase(place_);
  jobs_.released_.NotifyAll();
  // It follows the word that cancels the proxy's wait.
  if (io::Loop* const shard = jobs_.loop_) {
    shard->Post(shard->loops().main(),
                [main = jobs_.main_, key = std::pair(shard, this)] { main->proxies_.erase(key); });
  }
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

Task<> HeavyJobs::Claim::AwaitOnMainLoop() {
  io::Loop& shard = *jobs_.loop_;
  io::Loop& main = shard.loops().main();
  const auto hasten_there = [&shard, &main, hasten = hasten_](Duration within) {
    main.Post(shard, [=] { hasten(within); });
  };
  auto claim = [&main, &jobs = *jobs_.main_, key = std::pair(&shard, this), terms = terms_,
                bytes = bytes_, hasten_there] {
    std::unique_ptr<Claim>& proxy = jobs.proxies_[key];
    proxy = std::make_unique<Claim>(jobs, main.runtime(), terms, bytes, hasten_there);
    return proxy->Await();
  };
  return io::Call(shard, main, std::move(claim));
}

Task<> HeavyJobs::Claim::Await() {
  if (jobs_.main_ != nullptr) co_return co_await AwaitOnMainLoop();
  while (!Fits()) {
    Rare<"engine: a job on large values waits for memory">();
    for (const auto& [due, other] : jobs_.claims_) {
      if (other->granted_ && other->terms_.share == terms_.share &&
          other->terms_.interval > terms_.interval) {
        other->hasten_(files::Unhurried(terms_.interval).build);
      }
    }
    co_await io::WaitAtMost(runtime_, kReviewPause, jobs_.released_);
  }
  granted_ = true;
}

void HeavyJobs::Join(io::Loop& loop, HeavyJobs& main) {
  loop_ = &loop;
  main_ = &main;
}

}  // namespace neap::engine
