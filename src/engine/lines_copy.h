// engine/lines_copy.h: what each replica knows of its primary's blocked clients, so that whichever
// leads next can go on with the same lines. See engine/lines.h.
//
// It travels with the log's entries, and is kept only in memory. A replica that has not been told
// has Lines::kAbsentees in place of the clients.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/task.h"
#include "engine/lines.h"

namespace neap::engine {

// What a primary knows as it stops writing some keys, in a handover or a split. It stays true until
// another serves them. Without it, that one must suppose that any client may have missed a push.
struct Parting {
  std::vector<Instant> kept;  // The clients of which Sleepers::HasKeptPlaces was true.
  std::vector<Bytes> unseen;  // Encoded puts: see Sleepers::Unseen.
};

struct LinesUpdate {
  struct Joined {
    Instant since;
    Lines::Client client;
  };
  struct Readied {
    KeyHash key{};
    Lines::Turn turn;
  };

  bool whole = false;  // It replaces all that was known.
  std::vector<Joined> joined;
  std::vector<Instant> left;
  std::vector<Readied> readied;
  std::vector<KeyHash> served;

  static constexpr std::size_t kFieldsInV5 = 5;

  std::vector<ReadersAnswer> answers;

  static constexpr std::size_t kFieldsInV6 = 6;

  std::optional<Parting> parting;  // Each update has it for as long as it is true.
};

class LinesCopy {
 public:
  // What one backup has yet to be told. It must not outlive the copy.
  class Feed : public internal::Linked {
   public:
    // `changed` is called from inside each change.
    Feed(const LinesCopy& copy, std::function<void()> changed)
        : copy_(copy), changed_(std::move(changed)) {}

    [[nodiscard]] bool empty() const {
      return clients_.empty() && keys_.empty() && !parting_changed_;
    }
    // The first is whole. What has gone is kept back until `log_sent`, so that no backup forgets a
    // client before it has the entry that served it.
    [[nodiscard]] std::optional<LinesUpdate> Take(bool log_sent);
    // It notes nothing more, and its next update is whole.
    void Stop();

   private:
    friend class LinesCopy;

    const LinesCopy& copy_;
    std::function<void()> changed_;
    std::set<Instant> clients_;
    std::set<KeyHash> keys_;
    std::uint64_t answers_told_ = 0;
    bool parting_changed_ = false;
  };

  LinesCopy() { Forget(); }

  // Null removes it.
  void SetClient(Instant since, const Lines::Client* client);
  void SetReady(KeyHash key, const Lines::Turn* turn);
  // It goes with the next update, so no backup has a later entry without it. Only the latest stay.
  void AddAnswer(const ReadersAnswer& answer);
  [[nodiscard]] std::optional<ReadersAnswer> AnswerOf(Instant since) const;

  // On a backup, or on a split's child before it has a primary.
  void Forget();
  void Apply(const LinesUpdate& update);
  // The primary that it came from has stepped down, and so its host still has its own clients.
  void OnResigned() { resigned_ = true; }
  [[nodiscard]] bool resigned() const { return resigned_; }

  // It goes with the next update, and so does its end, before any later entry.
  void SetParting(Parting parting);
  [[nodiscard]] std::optional<Parting> TakeParting();

  [[nodiscard]] const std::map<Instant, Lines::Client>& clients() const { return clients_; }
  [[nodiscard]] const std::map<KeyHash, Lines::Turn>& ready() const { return ready_; }
  [[nodiscard]] bool complete() const { return !clients_.contains(Lines::kAbsentees); }

 private:
  void OnPartingChanged();

  std::map<Instant, Lines::Client> clients_;
  std::map<KeyHash, Lines::Turn> ready_;
  std::vector<ReadersAnswer> answers_;  // Oldest first.
  std::uint64_t answers_added_ = 0;
  bool resigned_ = false;
  std::optional<Parting> parting_;
  mutable internal::LinkedList<Feed> feeds_;
};

}  // namespace neap::engine
