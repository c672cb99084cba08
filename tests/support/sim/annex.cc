#include "sim/annex.h"

namespace neap::sim {

Annex::Annex(Runtime& machine, LoopNumber home, io::Runtime& runtime, std::vector<Annex*>& all)
    : machine_(machine), home_(home), runtime_(runtime), all_(all) {
  all_.push_back(this);
}

Annex::~Annex() { std::erase(all_, this); }

void Annex::Send(std::deque<Callback>& queue, Callback callback) {
  queue.push_back(std::move(callback));
  Deliver(queue, kWakeLatency.Draw(machine_.random()));
}

void Annex::Deliver(std::deque<Callback>& queue, Duration delay) {
  machine_.AfterOn(home_, delay, [this, &queue, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    if (&queue == &inbound_ && stuck_for() > 0us) return Deliver(queue, stuck_for());
    const Callback callback = std::move(queue.front());
    queue.pop_front();
    callback();
  });
}

}  // namespace neap::sim
