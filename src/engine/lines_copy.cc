#include "engine/lines_copy.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace neap::engine {
namespace {

// Only those of about the last round trip can have been lost.
constexpr std::ptrdiff_t kAnswersKept = 1024;

// Returns whether that changed it.
template <class Key, class Value>
bool Set(std::map<Key, Value>& map, Key key, const Value* value) {
  if (value == nullptr) return map.erase(key) > 0;
  const auto [at, added] = map.try_emplace(key, *value);
  if (added || at->second == *value) return added;
  at->second = *value;
  return true;
}

// Returns whether it took any.
template <class Key>
bool TakeChanges(std::set<Key>& changed, const auto& map, auto& present, std::vector<Key>* gone) {
  const auto take = [&](Key key) {
    if (const auto found = map.find(key); found != map.end()) {
      present.push_back({key, found->second});
      return true;
    }
    if (gone != nullptr) gone->push_back(key);
    return gone != nullptr;
  };
  return std::erase_if(changed, take) > 0;
}

}  // namespace

std::optional<LinesUpdate> LinesCopy::Feed::Take(bool log_sent) {
  LinesUpdate update{.whole = !is_linked()};
  if (update.whole) {
    copy_.feeds_.push_back(*this);
    for (const auto& [since, client] : copy_.clients_) clients_.insert(since);
    for (const auto& [key, turn] : copy_.ready_) keys_.insert(key);
    answers_told_ = 0;
  }
  const auto untold = static_cast<std::ptrdiff_t>(
      std::min<std::uint64_t>(copy_.answers_added_ - answers_told_, copy_.answers_.size()));
  update.answers.assign(copy_.answers_.end() - untold, copy_.answers_.end());
  answers_told_ = copy_.answers_added_;
  const bool clients =
      TakeChanges(clients_, copy_.clients_, update.joined, log_sent ? &update.left : nullptr);
  const bool keys =
      TakeChanges(keys_, copy_.ready_, update.readied, log_sent ? &update.served : nullptr);
  const bool parting = std::exchange(parting_changed_, false);
  if (!update.whole && !clients && !keys && untold == 0 && !parting) return std::nullopt;
  update.parting = copy_.parting_;
  return update;
}

void LinesCopy::Feed::Stop() {
  unlink();
  clients_.clear();
  keys_.clear();
  parting_changed_ = false;
}

void LinesCopy::SetClient(Instant since, const Lines::Client* client) {
  if (!Set(clients_, since, client)) return;
  for (Feed& feed : feeds_) {
    feed.clients_.insert(since);
    feed.changed_();
  }
}

void LinesCopy::SetReady(KeyHash key, const Lines::Turn* turn) {
  if (!Set(ready_, key, turn)) return;
  for (Feed& feed : feeds_) {
    feed.keys_.insert(key);
    feed.changed_();
  }
}

void LinesCopy::AddAnswer(const ReadersAnswer& answer) {
  if (std::ssize(answers_) == 2 * kAnswersKept) {
    answers_.erase(answers_.begin(), answers_.end() - kAnswersKept);
  }
  answers_.push_back(answer);
  ++answers_added_;
}

std::optional<ReadersAnswer> LinesCopy::AnswerOf(Instant since) const {
  const auto found = std::ranges::find(answers_, since, &ReadersAnswer::since);
  return found == answers_.end() ? std::nullopt : std::optional(*found);
}

void LinesCopy::Forget() { Apply({.whole = true, .joined = {{Lines::kAbsentees}}}); }

void LinesCopy::SetParting(Parting parting) {
  parting_ = std::move(parting);
  OnPartingChanged();
}

std::optional<Parting> LinesCopy::TakeParting() {
  std::optional<Parting> parting = std::exchange(parting_, std::nullopt);
  if (parting) OnPartingChanged();
  return parting;
}

void LinesCopy::OnPartingChanged() {
  for (Feed& feed : feeds_) {
    feed.parting_changed_ = true;
    feed.changed_();
  }
}

void LinesCopy::Apply(const LinesUpdate& update) {
  NEAP_CHECK(feeds_.empty());
  resigned_ = false;
  parting_ = update.parting;
  if (update.whole) {
    clients_.clear();
    ready_.clear();
    answers_.clear();
  }
  for (const ReadersAnswer& answer : update.answers) AddAnswer(answer);
  for (const auto& [since, client] : update.joined) SetClient(since, &client);
  for (const Instant since : update.left) SetClient(since, nullptr);
  for (const auto& [key, turn] : update.readied) SetReady(key, &turn);
  for (const KeyHash key : update.served) SetReady(key, nullptr);
}

}  // namespace neap::engine
