#include "pool/lines.h"

#include <algorithm>

#include "base/rare.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

// Lines are kept for bursts of jobs. One that has been idle longer saves next to nothing, and if it
// has died without a word it holds up its job for kOfferPulses.
constexpr Duration kIdleLimit = 2s;
constexpr std::size_t kMostIdle = 64;
constexpr std::ptrdiff_t kUnearnedDials = 2;  // At once, for jobs that have no line at all.
// After this long a job dials another worker too, and takes the first that answers.
constexpr Duration kPromptAnswer = 200ms;
constexpr Duration kTakeLimit = kOfferPulses * kPulse;

constexpr Duration kShunDown = 1s;
constexpr Duration kShunSlow = 30s;
constexpr Duration kLongestShun = 2min;

}  // namespace

// A host with few jobs always gets the worker that it picked. One with many has too few handshakes
// for that, and makes do with the workers that it is connected to.
Task<Result<std::unique_ptr<Line>>> Lines::Take(Wish wish) {
  const Uptime deadline = runtime_.Now() + kTakeLimit;
  Failure failure = Fail(ErrorKind::kUnavailable, "the pool has no workers");
  Dials awaited;
  for (Uptime next_pick{}, now = runtime_.Now(); now < deadline; now = runtime_.Now()) {
    for (auto dial = awaited.begin(); dial != awaited.end();) {
      const auto& [worker, dialling] = *dial;
      if (std::unique_ptr<Line> line = TakeIdle(worker, wish)) co_return line;
      if (dialling->outcome && !*dialling->outcome) {
        failure = Fail(ErrorKind::kUnavailable, "worker {}: {}", worker,
                       dialling->outcome->error().message);
        if (wish.only) co_return failure;
        wish.tried.insert(worker);
      }
      dial = dialling->outcome ? awaited.erase(dial) : std::next(dial);
    }

    if (awaited.empty() || now >= next_pick) {
      next_pick = now + kPromptAnswer;
      const std::optional<Address> picked = Pick(wish, awaited);
      if (!picked && awaited.empty()) co_return failure;
      if (picked) {
        if (std::unique_ptr<Line> line = TakeIdle(*picked, wish)) co_return line;
        const std::optional<Address> other = AnyIdle(wish);
        if (dials_.contains(*picked)) {
          awaited.insert(*dials_.find(*picked));
        } else if (std::exchange(wish.paid, false) || handshakes_.Spend(now) ||
                   (!other && MayDialUnearned())) {
          awaited[*picked] = dials_[*picked] = std::make_shared<Dialling>(Dialling{now});
          scope_.Spawn(Dial(*picked, dials_[*picked]));
        } else if (other) {
          Rare<"pool: a job took a line to another worker">();
          co_return TakeIdle(*other, wish);
        }
      }
    }
    co_await io::WaitAtMost(runtime_, std::min(next_pick, deadline) - now, changed_);
  }
  co_return Fail(ErrorKind::kUnavailable, "no worker could be reached in time");
}

Lines::Standing Lines::Rank(const Address& worker) const {
  const Uptime now = runtime_.Now();
  const auto grudge = grudges_.find(worker);
  if (grudge != grudges_.end() && now < grudge->second.until)
    return grudge->second.slow ? kSlow : kDown;
  const auto dial = dials_.find(worker);
  return dial != dials_.end() && now - dial->second->began >= kPulse ? kDown : kGood;
}

std::size_t Lines::Untried(const std::set<Address>& tried) const {
  return std::ranges::count_if(workers_(), [&](const Address& worker) {
    return !tried.contains(worker) && Rank(worker) == kGood;
  });
}

std::optional<Address> Lines::Pick(const Wish& wish, const Dials& awaited) {
  if (wish.only) return awaited.empty() ? wish.only : std::nullopt;
  // Even a slow worker is better than none.
  const int worst = !wish.desperate ? kGood : Untried({}) > 0 ? kDown : kSlow;
  std::vector<const Address*> best;
  for (int rank = kGood; rank <= worst && best.empty(); ++rank) {
    for (const Address& worker : workers_()) {
      if (wish.tried.contains(worker) || awaited.contains(worker)) continue;
      if (Rank(worker) == rank) best.push_back(&worker);
    }
  }
  if (best.empty()) return std::nullopt;
  return *best[runtime_.random().Below(best.size())];
}

std::unique_ptr<Line> Lines::TakeIdle(const Address& worker, Wish& wish) {
  std::erase_if(idle_, [](const auto& idle) { return idle.second->channel->closed(); });
  auto idle = idle_.extract(worker);
  if (!idle) return nullptr;
  wish.tried.insert(worker);
  return std::move(idle.mapped());
}

std::optional<Address> Lines::AnyIdle(const Wish& wish) {
  std::vector<const Address*> others;
  for (const auto& [worker, line] : idle_) {
    if (!wish.tried.contains(worker) && Rank(worker) == kGood) others.push_back(&worker);
  }
  if (others.empty() || wish.only) return std::nullopt;
  return *others[runtime_.random().Below(others.size())];
}

bool Lines::MayDialUnearned() const {
  const auto recent = [this](const auto& dial) {
    return runtime_.Now() - dial.second->began < kPulse;
  };
  return std::ranges::count_if(dials_, recent) < kUnearnedDials;
}

Task<> Lines::Dial(Address worker, std::shared_ptr<Dialling> dialling) {
  auto line = std::make_unique<Line>(runtime_, network_, worker);
  const Result<> greeted = co_await line->channel->Greeted(rpc::kDialPatience);
  dialling->outcome = greeted;
  dials_.erase(worker);
  if (greeted) {
    Keep(std::move(line));
  } else {
    OnDown(worker);
  }
  changed_.NotifyAll();
}

void Lines::Keep(std::unique_ptr<Line> line) {
  const Address worker = line->worker;
  const auto grudge = grudges_.find(worker);
  if (grudge != grudges_.end() && !grudge->second.slow) grudges_.erase(grudge);
  if (idle_.size() == kMostIdle) return;
  line->idle_since = runtime_.Now();
  idle_.emplace(worker, std::move(line));
  changed_.NotifyAll();
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { Sweep(); });
}

void Lines::OnDown(const Address& worker) { Shun(worker, kShunDown, false); }

void Lines::OnSlow(const Address& worker) { Shun(worker, kShunSlow, true); }

void Lines::Shun(const Address& worker, Duration least, bool slow) {
  idle_.erase(worker);  // They may all have died without a word.
  const Uptime now = runtime_.Now();
  std::erase_if(grudges_, [now](const auto& old) { return now - old.second.until > kLongestShun; });
  Grudge& grudge = grudges_[worker];
  if (now < grudge.until && slow <= grudge.slow) return;
  grudge.length = std::clamp(4 * grudge.length, least, kLongestShun);
  grudge.until = now + runtime_.random().Between(grudge.length / 2, grudge.length);
  grudge.slow = slow;
}

void Lines::Sweep() {
  std::erase_if(idle_, [this](const auto& idle) {
    return runtime_.Now() - idle.second->idle_since >= kIdleLimit;
  });
  if (!idle_.empty()) sweep_.Set(kIdleLimit, [this] { Sweep(); });
}

}  // namespace neap::pool
