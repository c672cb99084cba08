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
#include <utility>
#include <vector>

#include "base/task.h"
#include "engine/lines.h"

namespace neap::engine {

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
};

// What a split's child is told of the clients that waited for its keys as its parent gave those up.
// Nothing can put the keys from then until the child serves, so it stays true however late it
// comes.
struct CededLines {
  LinesUpdate lines;
  std::vector<Instant> kept;  // The clients of which Sleepers::HasKeptPlaces was true.
  std::vector<Bytes> unseen;  // Encoded puts: see Sleepers::Unseen.
};

class LinesCopy {
 public:
  // What one backup has yet to be told. It must not outlive the copy.
  class Feed : public internal::Linked {
   public:
    // `changed` is called from inside each change.
    Feed(const LinesCopy& copy, std::function<void()> changed)
        : copy_(copy), changed_(std::move(changed)) {}

    [[nodiscard]] bool empty() const { return clients_.empty() && keys_.empty(); }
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
  };

  LinesCopy() { Forget(); }

  // Null removes it.
  void SetClient(Instant since, const Lines::Client* client);
  void SetReady(KeyHash key, const Lines::Turn* turn);
  // It goes with the next update, so no backup has a later entry without it. Only the latest stay.
  void AddAnswer(const ReadersAnswer& answer);
  [[nodiscard]] std::optional<ReadersAnswer> AnswerOf(Instant since) const;

  // On a backup.
  void Forget();
  void Apply(const LinesUpdate& update);
  // The primary that it came from has stepped down, and so its host still has its own clients.
  void OnResigned() { resigned_ = true; }
  [[nodiscard]] bool resigned() const { return resigned_; }

  // On a child, before its first primary begins. That one takes what the copy has no place for.
  void InheritFromParent(const CededLines& ceded);
  [[nodiscard]] CededLines TakeFromParent() { return std::exchange(from_parent_, {}); }

  [[nodiscard]] const std::map<Instant, Lines::Client>& clients() const { return clients_; }
  [[nodiscard]] const std::map<KeyHash, Lines::Turn>& ready() const { return ready_; }
  [[nodiscard]] bool complete() const { return !clients_.contains(Lines::kAbsentees); }

 private:
  std::map<Instant, Lines::Client> clients_;
  std::map<KeyHash, Lines::Turn> ready_;
  std::vector<ReadersAnswer> answers_;  // Oldest first.
  std::uint64_t answers_added_ = 0;
  bool resigned_ = false;
  CededLines from_parent_;
  mutable internal::LinkedList<Feed> feeds_;
};

}  // namespace neap::engine
