#include "torture/nemesis.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "torture/invariants.h"

namespace neap::torture {
namespace {

// Either way, so that one clock runs nearly the 10% slower than another that leases allow for.
constexpr double kMostDrift = 0.045;

void Stutter(sim::Runtime& runtime, Duration stop, const std::shared_ptr<bool>& cured) {
  if (*cured) return;
  if (!runtime.paused()) {
    runtime.Pause();
    runtime.timeline().After(stop, [&runtime] { runtime.Resume(); });
  }
  runtime.timeline().After(stop + 20ms, [&runtime, stop, cured] { Stutter(runtime, stop, cured); });
}

}  // namespace

Nemesis::Nemesis(Cluster& cluster)
    : cluster_(cluster), world_(cluster.world()), random_(world_.random()) {
  for (const Fault fault : {&Nemesis::Kill,           &Nemesis::CutPower,
                            &Nemesis::CutAllPower,    &Nemesis::KillPrimaryAndAnother,
                            &Nemesis::StopGracefully, &Nemesis::Pause,
                            &Nemesis::HarmWorker,     &Nemesis::CutOneWay,
                            &Nemesis::CutFromHosts,   &Nemesis::Isolate,
                            &Nemesis::Delay,          &Nemesis::BreakConnections,
                            &Nemesis::StopConsensus,  &Nemesis::CutFromConsensus,
                            &Nemesis::UpsetConsensus, &Nemesis::StallDisk,
                            &Nemesis::FailDisk,       &Nemesis::FillDisk,
                            &Nemesis::EmptyDisk,      &Nemesis::RollBackDisk,
                            &Nemesis::FlipBit,        &Nemesis::StepClock,
                            &Nemesis::FailEveryDisk,  &Nemesis::EmptyFolder,
                            &Nemesis::GarblePatches,  &Nemesis::Limp,
                            &Nemesis::FeignDeath,     &Nemesis::OverloadPool,
                            &Nemesis::LoseDisk,       &Nemesis::BarDials,
                            &Nemesis::CutFromPool,    &Nemesis::StrikeZone}) {
    if (random_.Chance(cluster.setup().fault_share)) repertoire_.push_back(fault);
  }
  for (const Fault fault : {&Nemesis::LoseCatalog, &Nemesis::DestroyHost, &Nemesis::UseUpInodes}) {
    if (random_.Chance(0.1)) repertoire_.push_back(fault);
  }
  for (const Fault fault : {&Nemesis::SwapFolders, &Nemesis::RemoveLabel, &Nemesis::StartCopy,
                            &Nemesis::ReuseAddress, &Nemesis::MisplaceFolder, &Nemesis::Unmount}) {
    if (random_.Chance(cluster.setup().fault_share / 2)) repertoire_.push_back(fault);
  }
  if (cluster.setup().cores > 1 && random_.Chance(cluster.setup().fault_share)) {
    repertoire_.push_back(&Nemesis::StickDesk);
  }
  if (cluster.setup().most_shards > 1 && random_.Chance(0.5)) {
    repertoire_.push_back(&Nemesis::StickLoop);
  }
  const Duration sync = random_.Chance(0.3) ? 20ms : 2ms;
  for (Node* host : cluster.hosts()) {
    host->machine.runtime().SetDrift((2 * random_.Fraction() - 1) * kMostDrift);
    host->machine.runtime().SetClockError(random_.Between(-kClockError, kClockError));
    for (sim::Disk* disk : host->disks()) disk->conditions().sync_latency.most = sync;
  }
}

void Nemesis::Strike() {
  if (repertoire_.empty()) return;
  established_ = established_ || CheckSettled(cluster_).has_value();
  Node& host = Target();
  AwaitMoment(host);
  std::invoke(repertoire_[random_.Below(repertoire_.size())], this, host);
}

Plight Nemesis::Afflict() {
  using enum Plight::Harm;
  constexpr std::array<std::pair<Fault, Plight::Harm>, 28> kFaults = {
      {{&Nemesis::Kill, kAway},           {&Nemesis::CutPower, kAway},
       {&Nemesis::StopGracefully, kAway}, {&Nemesis::Pause, kAway},
       {&Nemesis::Isolate, kAway},        {&Nemesis::CutFromHosts, kAway},
       {&Nemesis::CutOneWay, kAway},      {&Nemesis::FeignDeath, kAway},
       {&Nemesis::Limp, kSlow},           {&Nemesis::Limp, kSlow},
       {&Nemesis::Delay, kSlow},          {&Nemesis::StallDisk, kDisk},
       {&Nemesis::StallDisk, kDisk},      {&Nemesis::FailDisk, kDisk},
       {&Nemesis::FailDisk, kDisk},       {&Nemesis::FailDisk, kDisk},
       {&Nemesis::LoseDisk, kDisk},       {&Nemesis::Unmount, kDisk},
       {&Nemesis::EmptyFolder, kDisk},    {&Nemesis::FillDisk, kFull},
       {&Nemesis::UseUpInodes, kFull},    {&Nemesis::StepClock, kNone},
       {&Nemesis::StopConsensus, kNone},  {&Nemesis::CutFromConsensus, kNone},
       {&Nemesis::UpsetConsensus, kNone}, {&Nemesis::HarmSpareWorker, kNone},
       {&Nemesis::BarDials, kAway},       {&Nemesis::CutFromPool, kNone}}};
  alone_ = true;
  // Some do not apply to every host.
  for (const std::uint64_t before = faults_;;) {
    Node& host = Target();
    if (host.destroyed) continue;
    const auto [fault, harm] = kFaults[random_.Below(kFaults.size())];
    AwaitMoment(host);
    std::invoke(fault, this, host);
    if (faults_ == before) continue;
    return {harm, &host, harm == kDisk || harm == kFull ? chosen_ : nullptr,
            fault == &Nemesis::BarDials ? barred_ : nullptr};
  }
}

Duration Nemesis::Relent() {
  persistent_.reset();
  alone_ = false;
  for (const auto& [number, undo] : std::exchange(undos_, {})) undo();
  return std::max(stalls_end_ - world_.elapsed(), 0us);
}

// A primary more often than not.
Node& Nemesis::Target() {
  const std::vector<Tenant>& tenants = cluster_.tenants();
  const Result<catalog::Database> record =
      cluster_.Record(tenants[random_.Below(tenants.size())].id);
  if (!record || record->config.primary.empty() || random_.Chance(0.5)) return cluster_.AnyHost();
  return cluster_.Host(record->config.primary);
}

// Most moments are idle. The ones that matter are between two steps on a disk, or just after a
// configuration has changed.
void Nemesis::AwaitMoment(Node& host) {
  const sim::Disk& disk = AnyDisk(host);
  const auto changes = disk.changes() + 1 + random_.Below(8);
  const auto revision = world_.consensus().revision();
  const std::array<std::function<bool()>, 3> moments = {
      [] { return true; }, [&] { return disk.changes() >= changes; },
      [&] { return world_.consensus().revision() > revision; }};
  if (world_.RunUntil(moments[random_.Below(moments.size())], 1500ms) && random_.Chance(0.5)) {
    world_.RunFor(random_.Between(0ms, 10ms));
  }
}

void Nemesis::Inflict(const std::string& what, std::function<void()> undo, Duration at_least) {
  constexpr std::array<Duration, 5> kLongest = {200ms, 1500ms, 1500ms, 5s, 15s};
  const Duration lasts = at_least + random_.Between(1ms, kLongest[random_.Below(kLongest.size())]);
  undos_[++faults_] = std::move(undo);
  if (persistent_) return spdlog::warn("FAULT {} from now on", what);
  spdlog::warn("FAULT {} for {:.3f} s", what, ToSeconds(lasts));
  world_.timeline().After(lasts, [this, what, number = faults_] {
    if (const auto found = undos_.extract(number)) {
      spdlog::warn("FAULT ends: {}", what);
      found.mapped()();
    }
  });
}

void Nemesis::Crash(Node& node, bool power_lost) {
  cluster_.Stop(node, power_lost);
  Inflict(node.name() + (power_lost ? " loses power" : " is killed"),
          [this, &node] { cluster_.Start(node); });
}

// For it to find what has changed. It is back at once, even if that fault lasts.
void Nemesis::Restart(Node& host, bool power_lost) {
  if (!alone_) return Crash(host, power_lost);
  cluster_.Stop(host, power_lost);
  spdlog::warn("FAULT {} restarts", host.name());
  world_.timeline().After(random_.Between(0s, 2s), [this, &host] { cluster_.Start(host); });
}

void Nemesis::Kill(Node& host) { Crash(host, false); }

void Nemesis::CutPower(Node& host) { Crash(host, true); }

void Nemesis::CutAllPower(Node& host) {
  for (Node* node : cluster_.hosts()) Crash(*node, true);
  for (Node* node : cluster_.workers()) Crash(*node, true);
  StopConsensus(host);
}

void Nemesis::KillPrimaryAndAnother(Node& host) {
  Crash(host, random_.Chance(0.5));
  world_.RunFor(random_.Between(0ms, random_.Chance(0.5) ? 20ms : 1500ms));
  Crash(Target(), random_.Chance(0.5));
}

// Every third host has the same fault at one moment. Half of the time, etcd's leader was there too.
void Nemesis::StrikeZone(Node& host) {
  constexpr std::size_t kZones = 3;
  constexpr std::array kFaults = {&Nemesis::CutPower, &Nemesis::StopGracefully, &Nemesis::Pause,
                                  &Nemesis::Isolate, &Nemesis::Limp};
  const Fault fault = kFaults[random_.Below(kFaults.size())];
  const std::vector<Node*> hosts = cluster_.hosts();
  for (std::size_t i = random_.Below(kZones); i < hosts.size(); i += kZones) {
    if (!hosts[i]->destroyed) std::invoke(fault, this, *hosts[i]);
  }
  if (random_.Chance(0.5)) StopConsensus(host);
}

void Nemesis::StopGracefully(Node& host) {
  cluster_.Terminate(host);
  Inflict(host.name() + " is told to stop", [this, &host] { cluster_.Start(host); });
}

void Nemesis::Pause(Node& host) {
  sim::Runtime& runtime = host.machine.runtime();
  if (cluster_.setup().reads_by_lease || random_.Chance(0.4)) {
    runtime.Pause();
    return Inflict(host.name() + " is paused", [&runtime] { runtime.Resume(); });
  }
  // If its wall clock stands still too, that is the one wrong clock, until it is put right.
  const bool wall_too = !persistent_ && wrong_clock_ == nullptr && random_.Chance(0.5);
  if (wall_too) {
    wrong_clock_ = &host;
    cluster_.clock_has_stepped = true;
  }
  runtime.PauseWithClocks(wall_too);
  Inflict(
      fmt::format("{} is paused with {}", host.name(), wall_too ? "both clocks" : "its boot clock"),
      [&runtime] { runtime.Resume(); });
  if (wall_too) {
    Inflict(host.name() + " has yet to put its clock right", [this, &runtime] {
      runtime.Resume();
      runtime.SetClockError(0s);
      wrong_clock_ = nullptr;
    });
  }
  // Machines on one hypervisor stand still together.
  if (!persistent_ && !alone_ && random_.Chance(0.2)) {
    for (Node* other : cluster_.hosts()) other->machine.runtime().PauseWithClocks();
    Inflict("every host is paused with its boot clock", [this] {
      for (Node* other : cluster_.hosts()) other->machine.runtime().Resume();
    });
  }
  // As a virtual machine takes no packets, its peers' come last when it wakes.
  if (!persistent_ && random_.Chance(0.5)) CutFromHosts(host);
}

// For long enough to step aside.
void Nemesis::Limp(Node& host) {
  constexpr Duration kLeast = 5s;
  sim::Machine& machine = host.machine;
  const Duration drag = random_.Between(60ms, 300ms);
  if (const std::uint64_t part = random_.Below(3); part == 0) {
    sim::Latency& sync = AnyDisk(host).conditions().sync_latency;
    sync.spike_chance = 1;
    sync.spike = 2 * drag;
    Inflict(host.name() + " has a slow disk", [&sync] { sync.spike_chance = 0; }, kLeast);
  } else if (part == 1) {
    sim::Network::Conditions& conditions = machine.network().conditions();
    if (persistent_ || random_.Chance(0.5)) {
      conditions.latency = {drag / 2, drag / 2};
    } else if (random_.Chance(0.5)) {
      conditions.latency = {4 * drag, 4 * drag};
    } else {
      conditions.narrow_bytes_per_s = 8 * kKiB / ToSeconds(drag);
    }
    Inflict(host.name() + " has a slow network", [&conditions] { conditions = {}; }, kLeast);
  } else if (!persistent_ || alone_) {  // An inquest could not tell it from a pause.
    const auto cured = std::make_shared<bool>();
    Stutter(machine.runtime(), drag, cured);
    Inflict(host.name() + " has a slow processor", [cured] { *cured = true; }, kLeast);
  }
}

// The rest of its host goes on, and keeps its leases.
void Nemesis::StickDesk(Node& host) {
  const std::vector<sim::Annex*>& annexes = host.machine.network().annexes();
  if (annexes.empty()) return;
  const Duration lasts = random_.Between(1ms, random_.Chance(0.5) ? 200ms : 5s);
  annexes[random_.Below(annexes.size())]->Stick(lasts);
  stalls_end_ = std::max(stalls_end_, world_.elapsed() + lasts);
  ++faults_;
  spdlog::warn("FAULT a desk of {} is stuck for {:.3f} s", host.name(), ToSeconds(lasts));
}

// The main one, or one shard's.
void Nemesis::StickLoop(Node& host) {
  if (host.host == nullptr || !host.host->replicas().shards().several()) return;
  const sim::LoopNumber loop = random_.Below(host.host->replicas().shards().count() + 1);
  const Duration lasts = random_.Between(1ms, random_.Chance(0.5) ? 200ms : 5s);
  host.machine.runtime().Work(lasts, loop);
  stalls_end_ = std::max(stalls_end_, world_.elapsed() + lasts);
  ++faults_;
  spdlog::warn("FAULT loop {} of {} is stuck for {:.3f} s", loop, host.name(), ToSeconds(lasts));
}

void Nemesis::GarblePatches(Node&) {
  Node& worker = AnyWorker();
  if (std::exchange(worker.garbling, true)) return;
  Inflict(worker.name() + " sends wrong patches", [&worker] { worker.garbling = false; });
}

// It still answers its pings.
void Nemesis::Crawl(Node& worker) {
  if (worker.worker != nullptr) worker.worker->SetRate(1 + random_.Below(2 * kKiB));
  worker.crawling = true;
  Inflict(worker.name() + " crawls", [&worker] {
    worker.crawling = false;
    if (worker.worker != nullptr) worker.worker->SetRate(0);
  });
}

// As if neighbours took nearly all of it, so that jobs of every kind queue and are refused.
void Nemesis::OverloadPool(Node&) {
  for (Node* worker : cluster_.workers()) Crawl(*worker);
}

void Nemesis::HarmWorker(Node&) {
  constexpr std::array kHarms = {&Nemesis::Kill,    &Nemesis::CutPower, &Nemesis::Pause,
                                 &Nemesis::Isolate, &Nemesis::Delay,    &Nemesis::StopGracefully,
                                 &Nemesis::Crawl};
  Node& worker = AnyWorker();
  (void)world_.RunUntil(
      [&] { return worker.worker != nullptr && worker.worker->stats().running > 0; }, 2s);
  world_.RunFor(random_.Between(0ms, 2ms));
  std::invoke(kHarms[random_.Below(kHarms.size())], this, worker);
}

void Nemesis::HarmSpareWorker(Node& host) {
  if (cluster_.workers().size() < 2) return;
  random_.Chance(0.2) ? GarblePatches(host) : HarmWorker(host);
}

void Nemesis::CutOneWay(Node& host) {
  Node* from = &host;
  Node* to = &cluster_.AnyHost();
  if (from == to) return;
  if (random_.Chance(0.5)) std::swap(from, to);
  from->machine.network().Cut(to->machine.network());
  Inflict(fmt::format("{} cannot send to {}", from->name(), to->name()),
          [from, to] { from->machine.network().Heal(to->machine.network()); });
}

// As a firewall may. The other can still call it, and is answered.
void Nemesis::BarDials(Node& host) {
  barred_ = &Target();
  if (barred_ == &host || (persistent_ && !alone_)) return;  // No inquest knows of it.
  sim::Network& network = host.machine.network();
  network.Bar(barred_->machine.network());
  if (random_.Chance(0.5)) network.OrphanConnectionsWith(barred_->machine.network());
  const bool all = !persistent_ && random_.Chance(0.5);
  for (Node* other : cluster_.hosts()) {
    if (all && other != &host) network.Bar(other->machine.network());
  }
  Inflict(fmt::format("{} cannot dial {}", host.name(), all ? "any host" : barred_->name()),
          [&network] { network.HealAll(); });
}

void Nemesis::CutFromPool(Node& host) {
  // No inquest knows of it.
  if (persistent_ && !alone_) return;
  for (Node* worker : cluster_.workers()) sim::World::Cut(host.machine, worker->machine);
  Inflict(host.name() + " is cut off from the pool", [this, &host] {
    for (Node* worker : cluster_.workers()) {
      host.machine.network().Heal(worker->machine.network());
      worker->machine.network().Heal(host.machine.network());
    }
  });
}

// Clients still reach it, so a deposed primary gets every chance to answer them.
void Nemesis::CutFromHosts(Node& host) {
  for (Node* other : cluster_.hosts()) {
    if (other != &host) sim::World::Cut(host.machine, other->machine);
  }
  Inflict(host.name() + " is cut off from the hosts", [this, &host] {
    for (Node* other : cluster_.hosts()) {
      host.machine.network().Heal(other->machine.network());
      other->machine.network().Heal(host.machine.network());
    }
  });
  if (random_.Chance(0.5)) CutFromConsensus(host);
  if (random_.Chance(0.3)) host.machine.network().OrphanConnections(0.8);
}

// To its peers it has hung up and refuses calls. It hears nothing of that, and clients still reach
// it.
void Nemesis::FeignDeath(Node& host) {
  sim::Network& network = host.machine.network();
  network.conditions().refusing = true;
  for (Node* other : cluster_.hosts()) network.OrphanConnectionsWith(other->machine.network());
  Inflict(host.name() + " feigns death", [&network] { network.conditions().refusing = false; });
  if (random_.Chance(0.5)) CutFromConsensus(host);
}

void Nemesis::Isolate(Node& host) {
  world_.Isolate(host.machine);
  Inflict(host.name() + " is isolated", [this] { world_.Heal(); });
}

void Nemesis::Delay(Node& host) {
  sim::Network::Conditions& conditions = host.machine.network().conditions();
  conditions.latency = {1ms, random_.Between(5ms, 100ms), 0.03, 1500ms};
  conditions.split_chance = 0.5;
  Inflict(host.name() + " sends slowly", [&conditions] { conditions = {}; });
}

void Nemesis::BreakConnections(Node& host) {
  constexpr std::array kWays = {
      std::pair("reset", &sim::Network::ResetConnections),
      std::pair("die", &sim::Network::SilenceConnections),
      std::pair("closed behind its back", &sim::Network::OrphanConnections)};
  const auto [what, how] = kWays[random_.Below(kWays.size())];
  std::invoke(how, host.machine.network(), random_.Fraction());
  Inflict(fmt::format("{} has connections {}", host.name(), what), [] {});
}

void Nemesis::StopConsensus(Node&) {
  world_.consensus().SetDown(true);
  Inflict("etcd is down", [this] { world_.consensus().SetDown(false); });
}

void Nemesis::CutFromConsensus(Node& host) {
  sim::Consensus::Conditions& conditions = host.machine.consensus().conditions();
  conditions.reachable = false;
  Inflict(host.name() + " cannot reach etcd", [this, &conditions] {
    conditions.reachable = true;
    if (random_.Chance(0.5)) world_.consensus().Compact();
  });
}

void Nemesis::UpsetConsensus(Node&) {
  for (sim::Machine& machine : world_.machines()) {
    machine.consensus().conditions() = {.latency = {1ms, 50ms, 0.1, 1s},
                                        .watch_lag = {1ms, random_.Between(1ms, 5s)},
                                        .lost_request_chance = 0.1,
                                        .lost_reply_chance = 0.25,
                                        .late_swap_chance = 0.25};
  }
  Inflict("etcd is slow and loses replies", [this] {
    for (sim::Machine& machine : world_.machines()) machine.consensus().conditions() = {};
  });
}

void Nemesis::LoseCatalog(Node&) {
  // Hosts can give back only what they have heard, and a lost host gives back nothing.
  if (std::ranges::any_of(cluster_.hosts(), &Node::destroyed) || !VictimRecovered() ||
      !established_)
    return;
  victim_ = nullptr;
  images_.clear();
  world_.consensus().Wipe();
  cluster_.catalog_lost = true;
  ++cluster_.catalog_losses;
  Inflict("etcd is emptied", [] {});
}

void Nemesis::StepClock(Node& host) {
  if (wrong_clock_ != nullptr) return;
  wrong_clock_ = random_.Chance(0.2) ? &AnyWorker() : &host;
  constexpr std::array<Duration, 7> kSteps = {140ms, 900ms, 900ms, 2s, 1min, 24h * 365, 24h * 365};
  const Duration step = kSteps[random_.Below(kSteps.size())] * (random_.Chance(0.5) ? 1 : -1);
  cluster_.clock_has_stepped = true;
  wrong_clock_->machine.runtime().SetClockError(step);
  // Commands are often run on a node's machine.
  const bool shared = !persistent_ && random_.Chance(0.5);
  if (shared) cluster_.outside().runtime().SetClockError(step);
  Inflict(fmt::format("{} has its clock step {} s{}", wrong_clock_->name(), ToSeconds(step),
                      shared ? ", with the operator's" : ""),
          [this] {
            std::exchange(wrong_clock_, nullptr)->machine.runtime().SetClockError(0s);
            cluster_.outside().runtime().SetClockError(0s);
          });
  // Then no third clock decides.
  if (Node& other = cluster_.AnyHost(); !alone_ && &other != &host && random_.Chance(0.5))
    Kill(other);
}

}  // namespace neap::torture
