#include "sim/loops.h"

#include <deque>
#include <map>

#include "io/queued_loop.h"

namespace neap::sim {
namespace {

// The machine's clocks, and one loop's events.
class LoopRuntime final : public io::Runtime {
 public:
  LoopRuntime(sim::Runtime& machine, LoopNumber loop) : machine_(machine), loop_(loop) {
    set_format(machine.format());
  }

  [[nodiscard]] Uptime Now() const override { return machine_.Now(); }
  [[nodiscard]] Instant WallTime() const override { return machine_.WallTime(); }
  [[nodiscard]] Duration Unadjusted() const override { return machine_.Unadjusted(); }
  [[nodiscard]] Duration Worked() const override { return machine_.Worked(); }
  [[nodiscard]] Random& random() override { return machine_.random(); }
  TimerId Schedule(Duration delay, Callback callback) override {
    return machine_.ScheduleOn(loop_, delay, std::move(callback));
  }
  TimerId ScheduleLast(Callback callback) override { return Schedule({}, std::move(callback)); }
  void Cancel(TimerId timer) override { machine_.CancelOn(loop_, timer); }
  void Compute(Callback work, Callback done) override {
    machine_.ComputeFor(loop_, std::move(work), std::move(done));
  }
  void TimeLap(Duration rest, Duration work, std::function<void(Duration)> done) override {
    machine_.TimeLapFor(loop_, rest, work, std::move(done));
  }

 private:
  sim::Runtime& machine_;
  LoopNumber loop_;
};

class LoopNetwork final : public io::Network {
 public:
  LoopNetwork(sim::Network& machine, io::Runtime& runtime, LoopNumber loop)
      : machine_(machine), runtime_(runtime), loop_(loop) {}

  Result<std::unique_ptr<io::Listener>> Listen(const Address& address, io::Audience audience,
                                               Accept accept) override {
    return machine_.ListenOn(loop_, address, audience, std::move(accept));
  }
  std::unique_ptr<io::Stream> Dial(const Address& address, io::Audience audience) override {
    return machine_.DialFrom(loop_, address, audience);
  }
  void Adopt(io::Stream& stream) override { sim::Network::AdoptOn(loop_, stream); }
  Result<std::unique_ptr<io::Loops>> OpenLoops(std::size_t /*count*/) override {
    return Fail(ErrorKind::kInvalid, "only the main loop opens others");
  }
  Result<std::unique_ptr<io::Annex>> OpenAnnex() override {
    return machine_.OpenAnnexOf(loop_, runtime_);
  }

 private:
  sim::Network& machine_;
  io::Runtime& runtime_;
  LoopNumber loop_;
};

struct Devices {
  Devices(Runtime& machine, Network& network, LoopNumber loop)
      : loop_runtime(machine, loop), loop_network(network, loop_runtime, loop) {}

  LoopRuntime loop_runtime;
  LoopNetwork loop_network;
};

class Loop final : Devices, public io::QueuedLoop {
 public:
  Loop(io::Loops& loops, Runtime& machine, Network& network, LoopNumber number)
      : Devices(machine, network, number),
        QueuedLoop(loops, number == 0 ? static_cast<io::Runtime&>(machine) : loop_runtime),
        machine_(machine),
        network_(number == 0 ? static_cast<io::Network&>(network) : loop_network),
        number_(number) {}

  [[nodiscard]] io::Network& network() override { return network_; }

  void Finish() {
    const OnLoop on(machine_.id(number_));
    End();
  }

 private:
  // Whichever event comes first takes the oldest, so a queue keeps its order.
  void Take(QueuedLoop& sender, Bundle bundle) override {
    std::deque<Bundle>& queue = inbound_[&sender];
    queue.push_back(std::move(bundle));
    machine_.AfterOn(number_, kWakeLatency.Draw(machine_.random()),
                     [this, &queue, alive = std::weak_ptr(alive_)] {
                       if (alive.expired()) return;
                       Bundle oldest = std::move(queue.front());
                       queue.pop_front();
                       Run(std::move(oldest));
                     });
  }

  Runtime& machine_;
  io::Network& network_;
  LoopNumber number_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::map<QueuedLoop*, std::deque<Bundle>> inbound_;
};

}  // namespace

std::unique_ptr<io::Loops> OpenLoops(Runtime& runtime, Network& network, std::size_t count) {
  auto loops = std::make_unique<io::LoopsOf<Loop>>();
  for (LoopNumber number = 0; number <= count; ++number) loops->Add(runtime, network, number);
  return loops;
}

}  // namespace neap::sim
