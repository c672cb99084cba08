// replication/confirmations.h: shows that a primary still led after a request came.
//
// A reply waits until every in-sync follower has answered a heartbeat that was sent after its
// request came. A follower that answers while it is attached has joined no later epoch, and no
// later primary can have committed without one of them. One heartbeat on each link serves all the
// requests that wait, of all databases.
//
// A reply that rests on the time also needs two clocks to bear that out: see clock/premise.h.
#pragma once

#include <functional>
#include <list>

#include "replication/followers.h"

namespace neap::replication {

[[nodiscard]] inline clock::Moment ReadClocks(const io::Runtime& runtime) {
  return {runtime.Now(), runtime.WallTime()};
}

class Confirmations final : Confirmer::Listener {
 public:
  Confirmations(Context& context, const Followers& followers);
  Confirmations(const Confirmations&) = delete;
  Confirmations& operator=(const Confirmations&) = delete;
  ~Confirmations();

  // Stands for this moment, in the calls below. It changes nothing, so a desk may call it. Absent
  // if reads are by lease, one holds, and a second clock is heard.
  [[nodiscard]] std::optional<Beat> Mark() const;

  void Ask(Beat mark);
  [[nodiscard]] bool Answered(Beat mark) const { return mark <= answered_; }
  [[nodiscard]] bool awaited() const { return !Answered(wanted_); }
  // Notified when more has been answered.
  [[nodiscard]] Signal& advanced() { return advanced_; }

  // Whether two clocks that were read since the mark bear it out.
  [[nodiscard]] bool BorneOut(Beat mark, const clock::Premise& premise) const;
  // The same, once enough of them have been read to tell.
  Task<bool> AskClocks(Beat mark, clock::Premise premise);

  // For a caller that is no task: asks, and tells whether it was answered and borne out. `told` is
  // called once, perhaps from inside. It also gets false if the primary steps down first, or the
  // answers take longer than kConfirmPatience.
  void Ask(Beat mark, Instant right_until, std::function<void(bool confirmed)> told);

  // Call it whenever a follower has changed, or which of them are required.
  void Review();

 private:
  struct Asker {
    Beat mark = 0;
    clock::Premise premise;
    Uptime deadline;
    std::function<void(bool)> told;
  };

  struct Votes {
    std::ptrdiff_t lacking = 0;
    boost::container::small_vector<Link*, 4> undecided;
    bool link_awaited = false;  // No other clock can be heard yet.
  };

  struct ClockListener final : Confirmer::Listener {
    explicit ClockListener(Signal& signal) : heard(signal) {}
    void OnAnswered() override { heard.NotifyAll(); }

    Signal& heard;
  };

  void OnAnswered() override { Review(); }
  [[nodiscard]] bool Confirmed(Beat mark, const clock::Premise& premise) const {
    return mark > void_ && BorneOut(mark, premise);
  }
  [[nodiscard]] Votes Poll(Beat mark, const clock::Premise& premise) const;
  void ListenToClocks();
  void TellFirst(bool confirmed);
  void TellOverdue();

  Context& context_;
  const Followers& followers_;
  Beat void_;  // Marks up to here are from before this primary.
  Beat wanted_ = void_;
  Beat answered_ = void_;
  Signal advanced_;
  std::list<Asker> askers_;  // Oldest first.
  io::Timer impatience_;
  Signal clock_heard_;
  std::list<ClockListener> clock_listeners_;
  io::Timer next_poll_;
};

}  // namespace neap::replication
