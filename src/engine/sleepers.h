// engine/sleepers.h: wakes blocked clients, and holds others back until those have been served.
//
// From its first try until its answer, a client has a place at each of its keys: see
// engine/lines.h. A place is given up only by a try that has taken effect, or by the client's host
// as the wait ends in any other way. One whose host falls silent lapses.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "engine/demand.h"
#include "engine/lines_copy.h"
#include "engine/memtable.h"
#include "io/runtime.h"

namespace neap::engine {

// For a commit and a round trip to a client's host. All of it passes only if that host has gone.
inline constexpr Duration kPrecedence = 500ms;
// A read takes nothing from a blocked client, so it gives up sooner.
inline constexpr Duration kPrecedenceOverReads = 200ms;
// Any of a group's consumers may be given an entry, so one waits only this long for the others.
inline constexpr Duration kConsumersPrecedence = 40ms;

class Sleepers {
 public:
  // How a blocked client's try has ended.
  struct Visit {
    Instant since;
    std::optional<Lines::Client> waits_on;
    std::optional<Lines::Consumer> consumer;
    std::optional<ReadersAnswer> answer;
  };
  // All the runs of one request, which has more than one if it is a try that stays: see Demand.
  class Stay {
   public:
    explicit Stay(Sleepers& sleepers) : sleepers_(sleepers) {}
    Stay(const Stay&) = delete;
    Stay& operator=(const Stay&) = delete;
    ~Stay();

    // In place of Sleepers::OnVisit, for a run that may be followed by another.
    void OnVisit(const Visit& visit, bool wrote);
    // After a run that has taken effect: whose try it is, if it stays. Await its next run at once.
    [[nodiscard]] std::optional<Instant> client() const { return client_; }
    Task<> AwaitRun();

   private:
    Sleepers& sleepers_;
    std::optional<Instant> client_;
    std::optional<Uptime> until_;
    // A place that its host has not been told of, and so would never give up or come back to.
    std::optional<Instant> untold_;
  };
  // What is known of a log entry, beside its writes.
  struct Entry {
    std::optional<Instant> served;  // The client whose try it is.
    bool news = true;               // If not, it has nothing for any blocked client.
    // A pipeline of pushes is cut after each that serves a client. Clients that blocked again
    // meanwhile would have it cut to its end, so they wait for the push that comes next.
    std::optional<KeyHash> next_push;
  };
  // Where a transaction must wait now, if anywhere.
  using Obstacle = absl::FunctionRef<std::optional<Lines::Place>()>;

  explicit Sleepers(io::Runtime& runtime) : runtime_(runtime) {}

  // Each is later than the last, so that it names one client, and is its place in the order. So it
  // may be well after `now`, if the clock has been set back while clients waited.
  [[nodiscard]] Instant NewWait(Instant now);
  // Gives the copy's clients their places, which lapse like any others, and keeps it up to date.
  void TakeUp(LinesCopy& copy);
  // The copy stays as it is from now, so that clients that are turned away keep their places there.
  // `all_writes_seen` is false while OnWrites has yet to be given some that are logged.
  void PutDown(bool all_writes_seen);
  // As those slots are given up. Absent if the copy has been put down.
  [[nodiscard]] std::optional<LinesUpdate> LinesIn(const SlotSet& slots) const;
  // Before TakeUp, if the copy is not complete: some of the last primary's final writes, which its
  // clients may not have been served.
  void Inherit(std::string_view writes);
  // For a blocked client. It returns at once unless that has a place, and has seen every put.
  Task<> Await(const Vigil& vigil);
  // For one that takes no turn.
  Task<> Listen(const Vigil& vigil);
  // Waits until there is no obstacle, or until that time. `client` is whose try it is, if any's.
  Task<> GiveWay(Obstacle obstacle, Uptime until, std::optional<Instant> client);
  // Transactions that give way at one key go on one at a time, so that none is passed again and
  // again. This waits for the earlier ones. The permit is null if that time came first.
  Task<Semaphore::Permit> Queue(KeyHash key, Uptime until);
  [[nodiscard]] bool HasQueue(KeyHash key) const;
  void OnDemand(KeyHash key, bool waits) { demand_.OnWrite(key, waits); }

  // Call these in this order as a transaction takes effect: the first two if it has writes, and
  // the last if it is a try.
  void BeginEntry(const Entry& entry);
  void OnWrites(const Bytes& logged, const Memtable& memtable);
  void OnVisit(const Visit& visit) { TakeVisit(visit, /*copied=*/true); }
  // Has every client try again, even one whose vigil is still on its way.
  void RecallAll();
  // During a try, whose reads still hold: see Lines.
  void OnLooked(Lines::Place place);

  [[nodiscard]] const Lines& lines() const { return lines_; }
  [[nodiscard]] bool has_waiters() const { return !lines_.empty() || !expected_pushes_.empty(); }
  // Whether that client has had its places ever since its last try, here or before a Parting.
  [[nodiscard]] bool HasKeptPlaces(Instant since) const {
    return lines_.Find(since) != nullptr &&
           (!taken_up_.contains(since) || recalled_.contains(since));
  }
  [[nodiscard]] std::optional<ReadersAnswer> EarlierAnswer(Instant since) const {
    return copy_ != nullptr ? copy_->AnswerOf(since) : std::nullopt;
  }
  // How long such a client waits for those before it, which may have yet to find this primary.
  [[nodiscard]] Duration PrecedenceAmong(Role role) const {
    return role == Role::kConsumer && taken_up_.empty() ? kConsumersPrecedence : kPrecedence;
  }
  [[nodiscard]] bool ExpectsPush(KeyHash key) const { return expected_pushes_.contains(key); }
  // What was last put there, if it expires and some client has yet to see it.
  [[nodiscard]] std::optional<Value> Unseen(FamilyIndex family, std::string_view key) const;

 private:
  struct Sleeper;
  using Places = std::multimap<Lines::Place, Sleeper*>;

  [[nodiscard]] Parting PartingFrom(const SlotSet& slots) const;
  void GoOnFrom(const Parting& parting);
  void TakeVisit(const Visit& visit, bool copied);
  Task<> Sleep(Instant since, Duration most, bool stays);
  void Summon();
  void ForgetUnseen(const Write& write, KeyHash key);
  // Wakes the readers and consumers that have yet to look at that key, and its first taker.
  void WakeAt(KeyHash key);
  // The first few of each group, or the very first alone if it is here: one that finds nothing
  // spares the rest of its group the trip.
  void WakeConsumers(KeyHash key);
  // All that still have to look after a while, since they may be behind a host that has gone.
  void WakeOtherConsumers();
  // Wakes whoever's turn has come at that key. Of its takers, it wakes the first so many.
  void Review(KeyHash key, std::size_t takers);
  void ExpectBack(Instant since);
  void StopExpectingPush(KeyHash key);
  void SweepSoon();
  void Sweep();

  io::Runtime& runtime_;
  Lines lines_;
  LinesCopy* copy_ = nullptr;
  std::set<Instant> taken_up_;  // The clients from the copy that have not tried since.
  std::set<Instant>
      recalled_;  // Those that must try again after a Parting, and have missed nothing.
  Places vigils_;
  Places listeners_;
  Places giving_way_;
  std::map<Instant, Uptime> awake_;  // The clients that keep no vigil, and since when.
  std::map<KeyHash, Bytes> unseen_;  // Encoded puts.
  std::map<KeyHash, Semaphore> queues_;
  Entry entry_;
  std::map<KeyHash, Uptime> expected_pushes_;  // And since when.
  Instant last_wait_{};
  Demand demand_;
  std::set<KeyHash> consumers_left_;  // Streams at which only some have been woken.
  io::Timer standby_{runtime_};
  io::Timer sweep_{runtime_};
  io::Timer summons_{runtime_};
};

}  // namespace neap::engine
