#include "replication/arbiter.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/rare.h"
#include "pool/stats.h"
#include "replication/context.h"
#include "replication/primary_clock.h"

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

// Reads one clock of each machine, and works out what each showed as this began.
class Hearing {
 public:
  explicit Hearing(Commons& commons) : commons_(commons), runtime_(commons.services.runtime) {}

  void AskHost(const std::string& machine, std::shared_ptr<Link> link) {
    if (asked_.insert(machine).second) scope_.Spawn(HearHost(machine, std::move(link)));
  }
  // After the hosts.
  void AskOthersIfTooFew() {
    if (asked_.size() > 2 || commons_.links.one_machine()) return;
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
    const rpc::Peer peer{node.peer, node.name};
    const auto stats = co_await commons_.dialer.Call(peer, pool::GetStats{}, kSilence);
    if (stats) Note(MachineOf(node), began_, {stats->wall_time, stats->wall_time});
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

}  // namespace

Arbiter::Arbiter(Commons& commons) : commons_(commons) { scope_.Spawn(Run()); }

const clock::Outvoted* Arbiter::Find(const Link* link) const {
  const auto found = findings_.find(link);
  if (found == findings_.end()) return nullptr;
  const std::optional<clock::Mark> mark = MarkOf(commons_.services, link);
  return mark && found->second.clock.Holds(*mark) ? &found->second.clock : nullptr;
}

const clock::Outvoted* Arbiter::own() const { return Find(nullptr); }

clock::Reading Arbiter::CorrectOwn(const clock::Reading& reading) const {
  const clock::Outvoted* const found = own();
  return found != nullptr ? found->Correct(reading) : reading;
}

clock::Reading Arbiter::Correct(const Link& link, const clock::Reading& reading) const {
  const clock::Outvoted* const found = Find(&link);
  return found != nullptr ? found->Correct(reading) : reading;
}

bool Arbiter::Unheard() const {
  return !commons_.links.one_machine() && !commons_.links.ExpectsAnotherClock();
}

bool Arbiter::InDispute() const {
  if (!findings_.empty() || Unheard()) return true;
  const Uptime now = commons_.services.runtime.Now();
  const Instant wall = commons_.services.runtime.WallTime();
  return std::ranges::any_of(commons_.links.all(), [&](const auto& named) {
    return named.second->channel() != nullptr && !named.second->Clock(now).AgreesWith(wall);
  });
}

Task<> Arbiter::Run() {
  while (true) {
    co_await io::Sleep(commons_.services.runtime, kReviewPause);
    if (!Unheard()) passed_ = {};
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
      candidates.push_back({links.one_machine() ? host : MachineOf(*node), link,
                            MarkOf(services, link.get()), reading});
    }
  };
  add(services.self, nullptr, links.clock().Read(now, services.runtime.WallTime()));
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
    const std::vector<clock::Reading> others = hearing.AllBut(machine);
    if (!link && Unheard()) {
      for (const clock::Reading& other : others) {
        passed_ = std::max(passed_, std::min(reading.earliest, other.earliest));
      }
    }
    const auto old = findings_.extract(link.get());
    if (!mark) continue;
    const std::optional<clock::Outvoted> found =
        Judge(old ? std::optional(old.mapped().clock) : std::nullopt, *mark, reading, others);
    if (!found) continue;
    Rare<"replication: a fast clock was outvoted">();
    findings_.emplace(link.get(), Finding{link, *found});
  }
}

}  // namespace neap::replication
