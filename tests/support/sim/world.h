// sim/world.h: machines that run the shipped code in one thread, with all chance from one seed.
//
//   sim::World world(seed);
//   sim::Machine& machine = world.AddMachine("host-0");
//   auto& log = machine.Start<Log>(machine.runtime(), machine.disk());
//   Result<> opened = world.Run(log.Open());
//   world.RunFor(10min);
//   machine.LosePower();  // Destroys `log`.
//
// Time passes only inside the Run calls. Objects that use a machine need not be started on it, but
// must then be destroyed before it crashes and before the world is.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "sim/consensus.h"
#include "sim/disk.h"
#include "sim/network.h"
#include "sim/runtime.h"

namespace neap::sim {

class Machine {
 public:
  Machine(std::string name, Timeline& timeline, Fabric& fabric, ConsensusStore& store);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] Runtime& runtime() { return runtime_; }
  // It has as many as are asked for.
  [[nodiscard]] Disk& disk(std::size_t number = 0);
  [[nodiscard]] Network& network() { return network_; }
  [[nodiscard]] Consensus& consensus() { return consensus_; }

  // Makes an object, or a task, part of the machine's process until that ends.
  template <class T, class... Args>
  T& Start(Args&&... args) {
    const OnLoop on(runtime_.id());
    auto object = std::make_shared<T>(std::forward<Args>(args)...);
    objects_.push_back(object);
    return *object;
  }
  void Spawn(Task<> task) {
    const OnLoop on(runtime_.id());
    tasks_.Spawn(std::move(task));
  }
  [[nodiscard]] bool running() const { return !objects_.empty() || !tasks_.empty(); }

  // Both end the process, and what its destructors try to do has no effect. Neither is for the
  // machine's own tasks to call.
  //
  // As kill -9: the page cache stays, and peers see their connections close.
  void Kill() { End(false); }
  // Each unsynced write and change of a name is lost, kept or torn. Peers hear nothing.
  void LosePower();

 private:
  void End(bool power_lost);

  std::string name_;
  Runtime runtime_;
  std::deque<Disk> disks_;
  Network network_;
  Consensus consensus_;
  std::vector<std::shared_ptr<void>> objects_;
  Scope tasks_;
};

class World {
 public:
  explicit World(std::uint64_t seed = 1);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  Machine& AddMachine(std::string name);
  [[nodiscard]] std::deque<Machine>& machines() { return machines_; }
  [[nodiscard]] ConsensusStore& consensus() { return store_; }
  [[nodiscard]] Timeline& timeline() { return timeline_; }
  [[nodiscard]] Random& random() { return timeline_.random(); }

  // True time, whatever the machines' clocks say.
  [[nodiscard]] Duration elapsed() const { return timeline_.now(); }
  [[nodiscard]] Instant WallTime() const { return kGenesis + elapsed(); }

  // Cuts both ways between two machines, or between one and all the others and the store.
  static void Cut(Machine& a, Machine& b);
  void Isolate(Machine& machine);
  // Ends every cut.
  void Heal();

  void RunFor(Duration duration);
  // Asks `done` after every event. Returns false if `limit` passes first.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& done, Duration limit = kPatience);

  // Runs the world until `task` ends. One that does not end within `limit` is a bug.
  template <class T>
  T Run(Task<T> task, Duration limit = kPatience) {
    std::optional<internal::Returned<T>> returned;
    Scope scope;
    scope.Spawn(Capture(std::move(task), returned));
    const bool task_ended = RunUntil([&] { return returned.has_value(); }, limit);
    NEAP_CHECK(task_ended && returned.has_value());
    return returned->Take();
  }

 private:
  static constexpr Duration kPatience = 1h;

  template <class T>
  static Task<> Capture(Task<T> task, std::optional<internal::Returned<T>>& returned) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      returned.emplace();
    } else {
      T value = co_await task;
      returned.emplace().return_value(std::move(value));
    }
  }

  Timeline timeline_;
  Fabric fabric_;
  ConsensusStore store_;
  std::deque<Machine> machines_;
};

}  // namespace neap::sim
