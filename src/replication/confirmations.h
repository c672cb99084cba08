// replication/confirmations.h: shows that a primary still led after a request came.
//
// A reply waits until every in-sync backup has answered a heartbeat that was sent after its request
// came. A backup that answers while it is attached has joined no later epoch, and no later primary
// can have committed without one of them. An only replica asks the catalog instead. One heartbeat
// on each link serves all the requests that wait, of all databases.
//
// The answers also show whether the request was run by clocks that had stood still.
#pragma once

#include <functional>
#include <list>

#include "replication/followers.h"

namespace neap::replication {

class Confirmations final : Confirmer::Listener {
 public:
  Confirmations(Context& context, const Followers& followers);
  Confirmations(const Confirmations&) = delete;
  Confirmations& operator=(const Confirmations&) = delete;
  ~Confirmations();

  // Stands for this moment, in the calls below. It changes nothing, so a desk may call it. Absent
  // if reads are by lease, and one holds.
  [[nodiscard]] std::optional<Beat> Mark() const;

  void Ask(Beat mark);
  [[nodiscard]] bool Answered(Beat mark) const { return mark <= answered_; }
  // Once it has been answered: whether what was run at that moment may be told.
  [[nodiscard]] bool Confirmed(Beat mark) const { return mark > void_; }
  [[nodiscard]] bool awaited() const { return !Answered(wanted_); }
  // Notified when more has been answered.
  [[nodiscard]] Signal& advanced() { return advanced_; }

  // All of that, for a caller that is no task. `told` is called once, perhaps from inside. It also
  // gets false if the primary steps down first, or the answers take longer than kConfirmPatience.
  void Ask(Beat mark, std::function<void(bool confirmed)> told);

  // Call it whenever a follower has changed, or which of them are required.
  void Review();

 private:
  struct Asker {
    Beat mark = 0;
    Uptime deadline;
    std::function<void(bool)> told;
  };

  void OnAnswered() override { Review(); }
  void TellFirst(bool confirmed);
  void TellOverdue();

  Context& context_;
  const Followers& followers_;
  Beat void_;  // Marks up to here are from before this primary, or by clocks that had stood still.
  Beat wanted_ = void_;
  Beat answered_ = void_;
  Signal advanced_;
  std::list<Asker> askers_;  // Oldest first.
  io::Timer impatience_;
};

}  // namespace neap::replication
