#include "control/cpu_use.h"

#include <algorithm>
#include <array>

namespace neap::control {
namespace {

constexpr double kLeastCores = 0.003;
constexpr std::size_t kMostReported = 48;

}  // namespace

double CpuUse::CoresOf(DbId id) const {
  const auto found = std::ranges::find(busiest, id, &DatabaseCpu::id);
  return found == busiest.end() ? 0 : found->cores;
}

void CpuWindow::Add(double cores, const std::vector<DatabaseCpu>& estimates, double most_scale) {
  double estimated = 0;
  for (const DatabaseCpu& each : estimates) estimated += each.cores;
  const double scale = estimated > 0 ? std::min(most_scale, cores / estimated) : 0;
  if (samples_.size() == kSamples) samples_.pop_front();
  Sample& sample = samples_.emplace_back(cores);
  for (const DatabaseCpu& each : estimates) {
    const double share = scale * each.cores;
    sample.tenants[share >= kLeastCores ? each.id : DbId{}] += share;
  }
  hot_for_ = SteadyCores() < kHotCores ? 0s : std::max(hot_for_ + kSample, kLength - kSample);
}

// One sample may be low, since a disk may stall for a moment.
double CpuWindow::SteadyCores() const {
  std::array<double, kSamples> cores{};
  std::ranges::transform(samples_, cores.begin(), &Sample::cores);
  std::ranges::sort(cores);
  return cores[1];
}

// One that has just left or gone quiet stops counting at once.
double CpuWindow::SteadyCoresOf(DbId id) const {
  std::array<double, kSamples> cores{};
  std::ranges::transform(samples_, cores.begin(), [id](const Sample& sample) {
    const auto found = sample.tenants.find(id);
    return found == sample.tenants.end() ? 0 : found->second;
  });
  std::ranges::sort(cores);
  return std::min(cores[kSamples / 2], 2 * samples_.back().tenants.at(id));
}

CpuUse CpuWindow::Summarize(const std::function<bool(DbId)>& leads) const {
  if (samples_.empty()) return {};
  double sum = 0;
  for (const Sample& sample : samples_) sum += sample.cores;
  CpuUse use{SteadyCores(),
             std::max(sum / static_cast<double>(samples_.size()), samples_.back().cores), hot_for_};
  for (const auto& [id, latest] : samples_.back().tenants) {
    const double cores = SteadyCoresOf(id);
    use.tenants_cores += cores;
    if (id != DbId{} && cores >= kLeastCores && leads(id)) use.busiest.push_back({id, cores});
  }
  std::ranges::sort(use.busiest, std::greater(), &DatabaseCpu::cores);
  use.busiest.resize(std::min(use.busiest.size(), kMostReported));
  return use;
}

}  // namespace neap::control
