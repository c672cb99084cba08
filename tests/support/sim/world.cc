#include "sim/world.h"

#include "sim/secrets.h"

namespace neap::sim {

Machine::Machine(std::string name, Timeline& timeline, Fabric& fabric, ConsensusStore& store)
    : name_(std::move(name)),
      runtime_(timeline),
      network_(runtime_, fabric),
      consensus_(runtime_, store) {}

Disk& Machine::disk(std::size_t number) {
  while (disks_.size() <= number) disks_.emplace_back(runtime_);
  return disks_[number];
}

void Machine::End(bool power_lost) {
  runtime_.EndProcess([&] {
    tasks_.Cancel();
    while (!objects_.empty()) objects_.pop_back();
    network_.CloseAll(power_lost);
  });
}

void Machine::LosePower() {
  End(true);
  for (Disk& disk : disks_) disk.LosePower();
  runtime_.ResetBootClock();
}

World::World(std::uint64_t seed) : timeline_(seed) { SeedSecrets(seed); }

World::~World() {
  for (Machine& machine : machines_) machine.Kill();
  timeline_.CancelAll([](const Timeline::Actor* actor) { return actor == nullptr; });
}

Machine& World::AddMachine(std::string name) {
  return machines_.emplace_back(std::move(name), timeline_, fabric_, store_);
}

void World::Cut(Machine& a, Machine& b) {
  a.network().Cut(b.network());
  b.network().Cut(a.network());
}

void World::Isolate(Machine& machine) {
  for (Machine& other : machines_) {
    if (&other != &machine) Cut(machine, other);
  }
  machine.consensus().conditions().reachable = false;
}

void World::Heal() {
  for (Machine& machine : machines_) {
    machine.network().HealAll();
    machine.consensus().conditions().reachable = true;
  }
}

void World::RunFor(Duration duration) {
  const Duration end = elapsed() + duration;
  RunReady();
  while (timeline_.Step(end)) {
  }
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Duration end = elapsed() + limit;
  RunReady();
  while (!done()) {
    if (!timeline_.Step(end)) return done();
  }
  return true;
}

}  // namespace neap::sim
