#include "sim/annex.h"

namespace neap::sim {
namespace {

// Now and then a thread has to wait for a core.
constexpr Latency kWakeLatency{2us, 60us, 0.01, 5ms};

}  // namespace

Annex::Annex(Runtime& machine, std::vector<Annex*>& all) : machine_(machine), all_(all) {
  all_.push_back(this);
}

Annex::~Annex() { std::erase(all_, this); }

void Annex::Send(std::deque<Callback>& queue, Callback callback) {
  queue.push_back(std::move(callback));
  Deliver(queue, kWakeLatency.Draw(machine_.random()));
}

void Annex::Deliver(std::deque<Callback>& queue, Duration delay) {
  machine_.After(delay, [this, &queue, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    if (&queue == &inbound_ && stuck_for() > 0us) return Deliver(queue, stuck_for());
    const Callback callback = std::move(queue.front());
    queue.pop_front();
    callback();
  });
}

}  // namespace neap::sim
