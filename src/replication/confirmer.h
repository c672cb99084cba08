// replication/confirmer.h: one whose answer to a heartbeat shows that nobody had taken over from
// this host when the heartbeat left. That rests on the order of events, and on no clock.
#pragma once

#include <cstdint>

#include "base/task.h"

namespace neap::replication {

// A host numbers its heartbeats in one series, whomever they go to. So one number marks a moment
// for all of its confirmers.
using Beat = std::uint64_t;

class Confirmer {
 public:
  class Listener : public internal::Linked {
   public:
    virtual void OnAnswered() = 0;

   protected:
    ~Listener() = default;
  };

  // The latest heartbeat that it has answered.
  [[nodiscard]] Beat answered_beat() const { return answered_; }
  // Sees that it is soon sent a heartbeat with that number or a later one, unless it has been.
  void Want(Beat beat);
  // For its next answer only.
  void Listen(Listener& listener) { listeners_.push_back(listener); }

 protected:
  // `last_beat` is the host's.
  explicit Confirmer(Beat& last_beat) : last_beat_(last_beat) {}
  ~Confirmer() = default;

  [[nodiscard]] bool beat_wanted() const { return wanted_ > sent_; }
  [[nodiscard]] Beat next_beat() const { return last_beat_ + 1; }
  // For a heartbeat that is about to be sent.
  [[nodiscard]] Beat NumberBeat() { return sent_ = ++last_beat_; }
  void OnBeatAnswered(Beat beat);

 private:
  virtual void OnBeatWanted() = 0;

  Beat& last_beat_;
  Beat wanted_ = 0;
  Beat sent_ = 0;
  Beat answered_ = 0;
  internal::LinkedList<Listener> listeners_;
};

}  // namespace neap::replication
