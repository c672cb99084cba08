#include "host/health/probation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/rare.h"
#include "files/common.h"
#include "io/patience.h"

namespace neap::host {
namespace {

constexpr const char* kPath = "starts";

constexpr Duration kShortestProbation = 5s;
constexpr double kGrowth = 1.5;
constexpr Duration kLongestProbation = 40s;
// A disk that has stalled must not keep the host from stopping.
constexpr Duration kForgivingLimit = 500ms;
// A life this long wipes the slate.
constexpr Duration kSteadyLife = 5min;
static_assert(kLongestProbation < kSteadyLife);

}  // namespace

Task<> Probation::Begin(io::Disk& disk) {
  disk_ = &disk;
  const std::string count = (co_await disk_->ReadFiles({kPath})).front().value_or("");
  std::from_chars(count.data(), count.data() + count.size(), deaths_);
  SetUnproven(deaths_ >= kLeastDeaths);
  scope_.Spawn(Serve());
}

Task<> Probation::Serve() {
  io::Runtime& runtime = replicas_.context().runtime;
  const Uptime began = runtime.Now();
  // A try that fails halfway leaves the old count removed, and the removal not yet synced.
  for (io::Patience patience(runtime, 100ms, 2s); !co_await Store(deaths_ + 1);) {
    co_await patience.Pause();
  }
  if (deaths_ >= kLeastDeaths) {
    Rare<"host: it had to prove itself">();
    const double growth = std::min(std::pow(kGrowth, deaths_ - kLeastDeaths),
                                   ToSeconds(kLongestProbation) / ToSeconds(kShortestProbation));
    const Duration length = Scale(kShortestProbation, growth);
    spdlog::warn("this host has died {} times in a row, so others lead for {:.0f} s", deaths_,
                 ToSeconds(length));
    co_await io::Sleep(runtime, began + length - runtime.Now());
    SetUnproven(false);
  }
  co_await io::Sleep(runtime, began + kSteadyLife - runtime.Now());
  deaths_ = 0;
  std::ignore = co_await Store(0);
}

Task<> Probation::Forgive() {
  scope_.Cancel();
  if (disk_ == nullptr) co_return;
  std::ignore = co_await io::WithTimeout(replicas_.context().runtime, kForgivingLimit, Store(0));
}

Task<Result<>> Probation::Store(std::uint64_t starts) {
  if (starts == 0) {
    NEAP_CO_TRY(co_await files::RemoveIfThere(*disk_, kPath));
  } else {
    NEAP_CO_LET(const auto file, co_await disk_->Create(kPath));
    NEAP_CO_TRY(co_await file->WriteAndSync(0, Bytes(std::to_string(starts)), io::Lane::kBulk));
  }
  co_return co_await disk_->SyncFolder(".");
}

void Probation::SetUnproven(bool unproven) {
  replicas_.SetCondition(&replication::Condition::unproven, unproven);
}

}  // namespace neap::host
