#include "os/loops.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "base/check.h"
#include "io/queued_loop.h"

namespace neap::os {
namespace {

// Patience is counted in these, so that a pause of the whole process uses up only one.
constexpr Duration kStopPause = 100ms;

class Loop final : public io::QueuedLoop {
 public:
  // The main one.
  Loop(io::Loops& loops, Runtime& runtime, Network& network)
      : QueuedLoop(loops, runtime), runtime_(runtime), network_(&network) {}

  Loop(io::Loops& loops, Runtime& runtime, const Network& like, std::string name, Duration patience)
      : QueuedLoop(loops, runtime),
        runtime_(runtime),
        own_network_(std::make_unique<Network>(runtime, like)),
        network_(own_network_.get()),
        patience_(patience),
        thread_([this, name = std::move(name)] { Serve(name); }) {}

  [[nodiscard]] io::Network& network() override { return *network_; }

  void Finish() {
    *alive_ = false;
    if (!thread_.joinable()) return End();
    runtime_.Post([this] { stopped_.Set(true); });
    const std::future<void> ending = ending_.get_future();
    for (Duration left = patience_; ending.wait_for(kStopPause) != std::future_status::ready;
         left -= kStopPause) {
      if (left <= 0s) CheckFailed("every shard to end its turn", __FILE__, __LINE__);
    }
    thread_.join();
  }

 private:
  void Take(QueuedLoop& /*sender*/, Bundle bundle) override {
    runtime_.Post([this, alive = alive_, bundle = std::make_shared<Bundle>(std::move(bundle))] {
      if (*alive) Run(std::move(*bundle));
    });
  }

  void Serve(const std::string& name) {
    BeginThread(name);
    runtime_.TakeThisThread();
    runtime_.Run(stopped_.Get());
    ending_.set_value();
    End();
    own_network_.reset();
  }

  Runtime& runtime_;
  std::unique_ptr<Network> own_network_;
  Network* network_;
  // The main runtime outlives this, with what has been posted to it.
  const std::shared_ptr<std::atomic<bool>> alive_ = std::make_shared<std::atomic<bool>>(true);
  Promise<bool> stopped_;
  Duration patience_{};
  std::promise<void> ending_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<io::Loops>> OpenLoops(Runtime& runtime, Network& network, std::size_t count,
                                             Duration patience) {
  auto loops = std::make_unique<io::LoopsOf<Loop>>();
  loops->Add(runtime, network);
  for (std::size_t i = 0; i < count; ++i) {
    NEAP_LET(Runtime::Descriptors descriptors, Runtime::Descriptors::Open());
    loops->Add(runtime.AddLoop(std::move(descriptors)), network, fmt::format("shard-{}", i),
               patience);
  }
  return loops;
}

}  // namespace neap::os
