#include "torture/sweep.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <map>

#include "base/check.h"
#include "base/rare.h"
#include "torture/trial.h"

namespace neap::torture {
namespace {

// A hundred times what a trial needs. One that takes more is in a loop.
constexpr rlimit kCpuSeconds{60, 70};
constexpr std::size_t kMostRarePaths = 1024;

// What a trial leaves for its parent, in memory that they share.
struct Tally {
  Totals totals;
  std::array<std::uint64_t, kMostRarePaths> rare{};
};

[[noreturn]] void RunChild(std::uint64_t seed, Tally& tally) {
  setrlimit(RLIMIT_CPU, &kCpuSeconds);
  const Result<Totals> totals = RunTrial(seed, Trace::kOff);
  if (totals) {
    tally.totals = *totals;
  } else {
    const std::string& why = totals.error().message;
    fmt::print("seed {}: {}\n", seed, why.substr(0, why.find('\n')));
  }
  std::size_t index = 0;
  for (const auto& [name, count] : RarePaths()) tally.rare.at(index++) = count;
  std::fflush(stdout);
  _exit(totals ? 0 : 1);
}

class Sweeper {
 public:
  void Start(std::uint64_t seed) {
    void* shared =
        mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    NEAP_CHECK(shared != MAP_FAILED);
    auto* tally = new (shared) Tally;
    std::fflush(stdout);
    const pid_t pid = fork();
    NEAP_CHECK(pid >= 0);
    if (pid == 0) RunChild(seed, *tally);
    children_[pid] = {seed, tally};
  }

  void AwaitOne() {
    int status = 0;
    const auto [seed, tally] = children_.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", seed, strsignal(WTERMSIG(status)));
    ++(status == 0 ? passed_ : failed_);
    sum_.totals.Add(tally->totals);
    for (std::size_t i = 0; i < kMostRarePaths; ++i) sum_.rare[i] += tally->rare[i];
    munmap(tally, sizeof(Tally));
  }

  void Report() const {
    std::size_t index = 0;
    for (const auto& [name, count] : RarePaths()) {
      fmt::print("{:>12}  {}\n", sum_.rare.at(index++), name);
    }
    fmt::print("{} seeds passed, {} failed. Those that passed: {}\n", passed_, failed_,
               sum_.totals.Describe());
  }

  [[nodiscard]] std::size_t running() const { return children_.size(); }
  [[nodiscard]] bool clean() const { return failed_ == 0; }

 private:
  std::map<pid_t, std::pair<std::uint64_t, Tally*>> children_;
  Tally sum_;
  std::uint64_t passed_ = 0;
  std::uint64_t failed_ = 0;
};

}  // namespace

bool Sweep(std::uint64_t first_seed, std::uint64_t last_seed, std::size_t jobs) {
  Sweeper sweeper;
  for (std::uint64_t seed = first_seed; seed <= last_seed; ++seed) {
    if (sweeper.running() == jobs) sweeper.AwaitOne();
    sweeper.Start(seed);
  }
  while (sweeper.running() > 0) sweeper.AwaitOne();
  sweeper.Report();
  return sweeper.clean();
}

}  // namespace neap::torture
