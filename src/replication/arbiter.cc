#include "replication/arbiter.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/rare.h"
#include "pool/stats.h"
#include "replication/context.h"
#include "replication/primary_clock.h"
#include "replication/witnesses.h"

namespace neap::replication {
namespace {

constexpr Duration kReviewPause = 5 * kTick;
constexpr std::size_t kWorkersAsked = 3;
// A finding is kept only in memory, and a peer's reboot shows as a step.
constexpr std::uint64_t kAnyBoot = 1;

// Of a peer's clock, or else of this host's. Absent while a peer doubts a step.
std::optional<clock::Mark> MarkOf(const Services& services, const Link* link) {
  if (link == nullptr) {
    clock::Mark mark = OwnMark(services);
    mark.boot = kAnyBoot;
    return mark;
  }
  const clock::Reading& read = link->sample().clock;
  const bool undated = link->sampled() == Uptime::min();  // Its Pong did not say.
  if (undated || read.latest - read.earliest >= clock::kTolerance) return std::nullopt;
  return clock::Mark{.boot = kAnyBoot, .uptime = link->sampled(), .time = read.latest};
}

Task<std::optional<Instant>> ReadClock(Commons& commons, catalog::Node worker, Duration limit) {
  const rpc::Peer peer{worker.peer, worker.name};
  const auto stats = co_await commons.dialer.Call(peer, pool::GetStats{}, limit);
  co_return stats ? std::optional(stats->wall_time) : std::nullopt;
}

// Several hosts on one machine are witnesses to each other, and take no worker's word.
bool HearsOneMachine(const Commons& commons) {
  return commons.links.one_machine() && !commons.neighbours.workers_only();
}

// Reads one clock of each machine, and works out what each showed as this began.
class Hearing {
 public:
  explicit Hearing(Commons& commons) : commons_(commons), runtime_(commons.services.runtime) {}

  void AskHost(const std::string& machine, std::shared_ptr<Link> link) {
    if (asked_.insert(machine).second) scope_.Spawn(HearHost(machine, std::move(link)));
  }
  void LeaveOut(const std::string& machine) { asked_.insert(machine); }
  // After the hosts.
  void AskOthersIfTooFew() {
    if (asked_.size() > 2 || HearsOneMachine(commons_)) return;
    const std::size_t enough = asked_.size() + kWorkersAsked;
    for (const auto& [name, node] : commons_.services.directory.nodes()) {
      if (node.role == catalog::Role::kWorker && asked_.size() < enough &&
          asked_.insert(MachineOf(node)).second) {
        scope_.Spawn(HearWorker(node));
      }
    }
    scope_.Spawn(HearEtcd());
  }
  Task<> AwaitAnswers() {
    while (!scope_.empty() && runtime_.Now() - began_ < kSilence) {
      co_await io::Sleep(runtime_, kLeasePause);
    }
  }
  [[nodiscard]] std::vector<clock::Reading> AllBut(const std::string& machine) const {
    std::vector<clock::Reading> others;
    for (const auto& [each, reading] : heard_) {
      if (each != machine) others.push_back(reading);
    }
    return others;
  }

 private:
  void Note(const std::string& machine, Uptime asked, const clock::Reading& read) {
    heard_.emplace(machine, clock::Reading{read.earliest - AtMost(runtime_.Now() - began_),
                                           read.latest - AtLeast(asked - began_)});
  }
  Task<> HearHost(std::string machine, std::shared_ptr<Link> link) {
    if (!link) {
      const Uptime now = runtime_.Now();
      co_return Note(machine, now, commons_.links.clock().Read(now, runtime_.WallTime()));
    }
    const Beat beat = commons_.last_beat + 1;
    link->Want(beat);
    while (link->answered_beat() < beat) co_await link->renewed().Wait();
    Note(machine, link->sample().asked, link->sample().clock);
  }
  Task<> HearWorker(catalog::Node node) {
    const std::optional<Instant> time = co_await ReadClock(commons_, node, kSilence);
    if (time) Note(MachineOf(node), began_, {*time, *time});
  }
  Task<> HearEtcd() {
    for (const auto& [address, second] :
         co_await commons_.services.catalog.consensus().ReadClocks(kSilence / 2)) {
      const std::string machine = MachineOf(catalog::Node{.peer = address});
      if (!asked_.contains(machine)) Note(machine, began_, {second, second + 1s});
    }
  }

  Commons& commons_;
  io::Runtime& runtime_;
  const Uptime began_ = runtime_.Now();
  std::set<std::string> asked_;
  std::map<std::string, clock::Reading> heard_;
  Scope scope_;
};

// Whether this host's clock has just been set forward, with no other machine's host to hear. A lone
// replica goes by the new reading once the step is believed, so that must be judged before.
bool SteppedUnheard(Commons& commons) {
  const Uptime now = commons.services.runtime.Now();
  const Instant wall = commons.services.runtime.WallTime();
  clock::OwnClock own = commons.links.clock();
  if (HearsOneMachine(commons) || wall <= own.Read(now, wall).earliest + clock::kLeastStep) {
    return false;
  }
  Witnesses witnesses(commons.links, now);
  witnesses.Complete();
  return witnesses.clocks().empty();
}

// Whether a third machine's clock has yet to reach a time that this one's has shown.
Task<bool> IsOutvoted(Commons& commons, std::string machine, Instant shown) {
  const catalog::Node* const self = commons.services.directory.Find(commons.services.self);
  if (self == nullptr) co_return false;
  Hearing hearing(commons);
  hearing.LeaveOut(MachineOf(*self));
  hearing.LeaveOut(machine);
  hearing.AskOthersIfTooFew();
  co_await hearing.AwaitAnswers();
  co_return std::ranges::any_of(hearing.AllBut(machine), [shown](const clock::Reading& other) {
    return other.latest + clock::kTolerance < shown;
  });
}

}  // namespace

Arbiter::Arbiter(Commons& commons) : commons_(commons) { scope_.Spawn(Run()); }

const clock::Outvoted* Arbiter::Find(const Link* link) const {
  const auto found = findings_.find(link);
  if (found == findings_.end()) return nullptr;
  const std::optional<clock::Mark> mark = MarkOf(commons_.services, link);
  return mark && found->second.clock.Holds(*mark) ? &found->second.clock : nullptr;
}

const clock::Outvoted* Arbiter::own() const { return Find(nullptr); }

bool Arbiter::OwnMayBeFast() const {
  clock::OwnClock clock = commons_.links.clock();
  const Uptime now = commons_.services.runtime.Now();
  const Instant wall = commons_.services.runtime.WallTime();
  return CorrectOwn(clock.Read(now, wall)).earliest < wall || clock.error() > clock::kTolerance;
}

clock::Reading Arbiter::CorrectOwn(const clock::Reading& reading) const {
  const clock::Outvoted* const found = own();
  return found != nullptr ? found->Correct(reading) : reading;
}

clock::Reading Arbiter::Correct(const Link& link, const clock::Reading& reading) const {
  const clock::Outvoted* const found = Find(&link);
  return found != nullptr ? found->Correct(reading) : reading;
}

Duration Arbiter::WorkersLead() const {
  if (!worker_sample_ || worker_outvoted_) return {};
  const io::Runtime& runtime = commons_.services.runtime;
  return Lead(*worker_sample_, {runtime.Now(), runtime.WallTime()});
}

bool Arbiter::AwaitsWorker(Uptime since) const {
  return !workers_silent_ && (!worker_sample_ || worker_sample_->asked <= since);
}

Task<> Arbiter::AskWorker() {
  if (sampling_.empty()) sampling_.Spawn(SampleWorker());
  if (!sampling_.empty()) co_await worker_sampled_.Wait();
}

Task<> Arbiter::AwaitFirstHearing() {
  if (!std::exchange(first_hearing_begun_, true)) first_hearing_.Spawn(Review());
  while (!first_hearing_.empty()) co_await io::Sleep(commons_.services.runtime, kLeasePause);
}

std::vector<catalog::Node> Arbiter::WorkersElsewhere() const {
  std::vector<catalog::Node> workers;
  const catalog::Node* const self = commons_.services.directory.Find(commons_.services.self);
  for (const auto& [name, node] : commons_.services.directory.nodes()) {
    if (self != nullptr && node.role == catalog::Role::kWorker &&
        MachineOf(node) != MachineOf(*self))
      workers.push_back(node);
  }
  return workers;
}

Task<> Arbiter::SampleWorker() {
  io::Runtime& runtime = commons_.services.runtime;
  const std::vector<catalog::Node> workers = WorkersElsewhere();
  std::optional<clock::Sample> sample;
  bool outvoted = false;
  for (std::size_t i = 0; i < std::min(workers.size(), kWorkersAsked) && !sample; ++i) {
    const catalog::Node& worker = workers[worker_turn_ % workers.size()];
    const Uptime asked = runtime.Now();
    if (const std::optional<Instant> time = co_await ReadClock(commons_, worker, kSilence / 2)) {
      sample = {asked, runtime.Now(), {*time, *time}};
    }
    if (sample && Lead(*sample, {runtime.Now(), runtime.WallTime()}) > 0s) {
      outvoted = co_await IsOutvoted(commons_, MachineOf(worker), sample->clock.earliest);
    }
    if (!sample || outvoted) ++worker_turn_;
  }
  worker_sample_ = sample;
  worker_outvoted_ = outvoted;
  workers_silent_ = !sample;
  worker_sampled_.NotifyAll();
}

bool Arbiter::InDispute() const {
  Links& links = commons_.links;
  if (!findings_.empty() || SteppedUnheard(commons_)) return true;
  if (!HearsOneMachine(commons_) && links.clock().error() > clock::kTolerance) return true;
  const Uptime now = commons_.services.runtime.Now();
  const Instant wall = commons_.services.runtime.WallTime();
  return std::ranges::any_of(links.all(), [&](const auto& named) {
    return named.second->channel() != nullptr && !named.second->Clock(now).AgreesWith(wall);
  });
}

Task<> Arbiter::Run() {
  while (true) {
    co_await io::Sleep(commons_.services.runtime, kReviewPause);
    if (workers_silent_ || WorkersLead() > 0s) {
      if (sampling_.empty()) sampling_.Spawn(SampleWorker());
    } else {
      worker_sample_.reset();  // It would drift.
    }
    if (!InDispute()) continue;
    // Fresh readings give a sharper error.
    for (const auto& [host, link] : commons_.links.all()) link->Want(commons_.last_beat + 1);
    co_await io::Sleep(commons_.services.runtime, kLeasePause);
    co_await Review();
  }
}

Task<> Arbiter::Review() {
  struct Candidate {
    std::string machine;
    std::shared_ptr<Link> link;
    std::optional<clock::Mark> mark;
    clock::Reading clock;
  };
  const Services& services = commons_.services;
  Links& links = commons_.links;
  const Uptime now = services.runtime.Now();
  std::vector<Candidate> candidates;
  const auto add = [&](const NodeName& host, const std::shared_ptr<Link>& link,
                       const clock::Reading& reading) {
    if (const catalog::Node* const node = services.directory.Find(host)) {
      candidates.push_back({HearsOneMachine(commons_) ? host : MachineOf(*node), link,
                            MarkOf(services, link.get()), reading});
    }
  };
  clock::Reading own = links.clock().Read(now, services.runtime.WallTime());
  if (SteppedUnheard(commons_)) own.earliest = own.latest;
  add(services.self, nullptr, own);
  for (const auto& [host, link] : links.all()) {
    if (services.directory.Find(host) == nullptr) findings_.erase(link.get());
    if (link->channel() != nullptr && !links.SharesOurClock(*link)) {
      add(host, link, link->Clock(now));
    }
  }

  Hearing hearing(commons_);
  for (const Candidate& candidate : candidates) hearing.AskHost(candidate.machine, candidate.link);
  hearing.AskOthersIfTooFew();
  co_await hearing.AwaitAnswers();

  for (const auto& [machine, link, mark, reading] : candidates) {
    const auto old = findings_.extract(link.get());
    if (!mark) continue;
    const std::optional<clock::Outvoted> found =
        Judge(old ? std::optional(old.mapped().clock) : std::nullopt, *mark, reading,
              hearing.AllBut(machine));
    if (!found) continue;
    Rare<"replication: a fast clock was outvoted">();
    findings_.emplace(link.get(), Finding{link, *found});
  }
}

}  // namespace neap::replication
