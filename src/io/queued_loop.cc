#include "io/queued_loop.h"

#include <algorithm>

namespace neap::io {
namespace {

class LoopOnThisThread final : public QueuedLoop {
 public:
  LoopOnThisThread(Loops& loops, Runtime& runtime, Network& network)
      : QueuedLoop(loops, runtime), network_(network) {}

  [[nodiscard]] Network& network() override { return network_; }
  void Finish() { End(); }

 private:
  void Take(QueuedLoop& /*sender*/, Bundle bundle) override { Run(std::move(bundle)); }

  Network& network_;
};

}  // namespace

void QueuedLoop::Post(Loop& there, Callback callback) {
  if (halted_) return;
  auto* const queued = static_cast<QueuedLoop*>(&there);  // NOLINT(*-static-cast-downcast)
  auto found = std::ranges::find(unsent_, queued, &decltype(unsent_)::value_type::first);
  if (found == unsent_.end()) found = unsent_.emplace(found, queued, Bundle());
  found->second.push_back(std::move(callback));
  if (!sending_.pending()) sending_.SetLast([this] { Send(); });
}

void QueuedLoop::Send() {
  for (auto& [there, bundle] : std::exchange(unsent_, {})) there->Take(*this, std::move(bundle));
}

// The tasks that one callback starts or wakes come before the next, as the order of calls needs.
void QueuedLoop::Run(Bundle bundle) {
  for (Callback& callback : bundle) {
    if (halted_.load(std::memory_order_relaxed)) return;
    std::exchange(callback, nullptr)();
    RunReady();
  }
}

void QueuedLoop::End() {
  guests_.Cancel();
  while (!residents_.empty()) residents_.pop_back();
  sending_.Clear();
  unsent_.clear();
}

std::unique_ptr<Loops> LoopsOnThisThread(Runtime& runtime, Network& network, std::size_t count) {
  auto loops = std::make_unique<LoopsOf<LoopOnThisThread>>();
  for (std::size_t i = 0; i <= count; ++i) loops->Add(runtime, network);
  return loops;
}

}  // namespace neap::io
