// sim/annex.h: a further loop of a machine. The seed decides how long its messages take, and so how
// its events fall among the main loop's. Events never overlap, so a visit can begin at once.
#pragma once

#include <deque>
#include <memory>

#include "io/annex.h"
#include "sim/runtime.h"

namespace neap::sim {

class Annex final : public io::Annex {
 public:
  // It is in `all` for as long as it lives.
  Annex(Runtime& machine, LoopNumber home, io::Runtime& runtime, std::vector<Annex*>& all);
  Annex(const Annex&) = delete;
  Annex& operator=(const Annex&) = delete;
  ~Annex() override;

  // Its timers are only for the end of a turn, so they may run while it is stuck.
  [[nodiscard]] io::Runtime& runtime() override { return runtime_; }
  void House(std::shared_ptr<void> resident) override { resident_ = std::move(resident); }
  void Post(Callback callback) override { Send(inbound_, std::move(callback)); }
  void PostBack(Callback callback) override { Send(outbound_, std::move(callback)); }
  void Visit(const Callback& look) override { look(); }
  [[nodiscard]] bool awaited() const override { return machine_.random().Chance(0.2); }

  // Nothing runs on it for that long, while the rest of its machine goes on.
  void Stick(Duration duration) {
    stuck_until_ = machine_.timeline().now() + std::max(duration, stuck_for());
  }
  [[nodiscard]] Duration stuck_for() const {
    return std::max(stuck_until_ - machine_.timeline().now(), Duration::zero());
  }

 private:
  void Send(std::deque<Callback>& queue, Callback callback);
  void Deliver(std::deque<Callback>& queue, Duration delay);

  Runtime& machine_;
  LoopNumber home_;
  io::Runtime& runtime_;  // That loop's.
  std::vector<Annex*>& all_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Duration stuck_until_{};
  std::deque<Callback> inbound_;
  std::deque<Callback> outbound_;
  std::shared_ptr<void> resident_;
};

}  // namespace neap::sim
