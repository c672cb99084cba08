#include "audit/search.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/random.h"

namespace neap::audit {
namespace {

// Some hundreds of megabytes, and under a minute.
constexpr std::size_t kSparePositions = 4'000'000;
constexpr std::size_t kMovesShown = 12;

std::uint64_t Mix(std::uint64_t number) { return Random(number).Next(); }

class Search {
 public:
  explicit Search(const Model& model);
  Result<> Run();

 private:
  // A move that must be made, in a ring of those yet to be made. The ring's head is due_[0].
  struct Due {
    const Move* move = nullptr;
    std::size_t previous = 0;
    std::size_t next = 0;
  };
  // The next of the spares of one kind, or else a due move.
  struct Choice {
    bool spare = false;
    std::size_t index = 0;
    std::uint32_t lapsed = 0;  // Spares that it passes over.
  };
  struct Position {
    Choice reached_by;
    State state;
    boost::container::small_vector<Choice, 2> untried;  // Best last.
  };
  using Spent = boost::container::small_vector<std::uint32_t, 4>;

  [[nodiscard]] const Move& MoveOf(Choice choice) const;
  [[nodiscard]] bool Allowed(Choice choice, State state) const {
    return model_.Apply(MoveOf(choice), state);
  }
  [[nodiscard]] std::vector<std::size_t> Ready() const;
  [[nodiscard]] std::vector<Choice> Spares(const State& state, Duration horizon) const;
  void Enter(Choice choice, State state);
  void Make(Choice choice);
  void Undo(Choice choice);
  bool Visit(const State& state);
  void NoteDeadEnd();

  const Model& model_;
  std::vector<Due> due_{1};
  // Moves that may never have happened, by kind and then as invoked, and how many of each are made.
  std::vector<std::vector<const Move*>> spares_;
  Spent spent_;

  std::vector<Position> path_;
  std::size_t made_ = 0;  // Due moves.
  std::uint64_t made_hash_ = 0;
  boost::unordered_flat_map<std::uint64_t, std::vector<Spent>> visited_;

  std::size_t furthest_ = 0;
  std::vector<const Move*> last_made_;
  std::vector<const Move*> stuck_;
};

Search::Search(const Model& model) : model_(model) {
  std::map<std::pair<std::size_t, bool>, std::vector<const Move*>> spares;
  for (const Move& move : model.moves()) {
    if (move.deadline == Duration::max()) {
      spares[{move.kind, move.lapses == Duration::max()}].push_back(&move);
    } else {
      due_.back().next = due_.size();
      due_.push_back({&move, due_.size() - 1, 0});
    }
  }
  for (auto& [kind, moves] : spares) spares_.push_back(std::move(moves));
  spent_.resize(spares_.size());
}

const Move& Search::MoveOf(Choice choice) const {
  return choice.spare ? *spares_[choice.index][spent_[choice.index] + choice.lapsed]
                      : *due_[choice.index].move;
}

// The due moves that no other has to precede, the most urgent first.
std::vector<std::size_t> Search::Ready() const {
  std::vector<std::size_t> ready;
  Duration horizon = Duration::max();
  for (std::size_t at = due_[0].next; at != 0; at = due_[at].next) {
    if (due_[at].move->operation->invoked > horizon) break;
    horizon = std::min(horizon, due_[at].move->deadline);
    ready.push_back(at);
  }
  std::ranges::sort(ready, {},
                    [&](std::size_t at) { return std::pair(due_[at].move->deadline, at); });
  return ready;
}

void Search::Enter(Choice choice, State state) {
  Position& position = path_.emplace_back(Position{choice, std::move(state), {}});
  const std::vector<std::size_t> ready = Ready();
  if (ready.empty()) return;
  const std::vector<Choice> spares = Spares(position.state, due_[ready.front()].move->deadline);
  auto& untried = position.untried;
  boost::container::small_vector<std::size_t, 8> kinds_tried;
  std::ptrdiff_t reads = 0;
  for (const std::size_t index : ready) {
    const Move& move = *due_[index].move;
    State after = position.state;
    if (!model_.Apply(move, after) || std::ranges::count(kinds_tried, move.kind) > 0) continue;
    const auto lapses = [&](Choice spare) { return model_.Lapsed(MoveOf(spare), after); };
    // Unless a spare would lapse, a read that fits now loses nothing by going first. Nor does the
    // most urgent of moves that do the same.
    if (std::ranges::none_of(spares, lapses)) {
      if (model_.OnlyReads(move)) return untried.assign(1, {false, index});
      kinds_tried.push_back(move.kind);
    }
    // Reads go first. A slow one that a write passed would be missed only at its deadline, too far
    // on to back up from.
    const auto place = model_.OnlyReads(move) ? untried.begin() + reads++ : untried.end();
    untried.insert(place, {false, index});
  }
  if (untried.empty()) NoteDeadEnd();
  for (const Choice spare : spares) {
    if (Allowed(spare, position.state)) untried.push_back(spare);
  }
  std::ranges::reverse(untried);
}

// The next spare of each kind, if it was invoked by `horizon`.
std::vector<Search::Choice> Search::Spares(const State& state, Duration horizon) const {
  std::vector<Choice> spares;
  for (std::size_t kind = 0; kind < spares_.size(); ++kind) {
    const auto left = std::span(spares_[kind]).subspan(spent_[kind]);
    const auto next = std::ranges::partition_point(
        left, [&](const Move* move) { return model_.Lapsed(*move, state); });
    if (next == left.end() || (*next)->operation->invoked > horizon) continue;
    spares.push_back({true, kind, static_cast<std::uint32_t>(next - left.begin())});
  }
  return spares;
}

void Search::Make(Choice choice) {
  if (choice.spare) {
    spent_[choice.index] += choice.lapsed + 1;
    return;
  }
  const Due& due = due_[choice.index];
  due_[due.previous].next = due.next;
  due_[due.next].previous = due.previous;
  ++made_;
  made_hash_ ^= Mix(choice.index);
}

void Search::Undo(Choice choice) {
  if (choice.spare) {
    spent_[choice.index] -= choice.lapsed + 1;
    return;
  }
  const Due& due = due_[choice.index];
  due_[due.previous].next = due_[due.next].previous = choice.index;
  --made_;
  made_hash_ ^= Mix(choice.index);
}

// Returns false if the search has been here before with at least as many spares left. A collision
// of hashes could only hide an order, never invent one.
bool Search::Visit(const State& state) {
  std::uint64_t hash = made_hash_;
  for (const Cell& cell : state) hash = Mix(hash + static_cast<std::uint64_t>(cell.value));
  std::vector<Spent>& visits = visited_[hash];
  for (const Spent& then : visits) {
    if (std::ranges::equal(then, spent_, std::less_equal())) return false;
  }
  visits.push_back(spent_);
  return true;
}

void Search::NoteDeadEnd() {
  if (made_ < furthest_) return;
  furthest_ = made_ + 1;
  last_made_.clear();
  for (std::size_t i = path_.size() - std::min(path_.size() - 1, kMovesShown); i < path_.size();
       ++i) {
    if (!path_[i].reached_by.spare) last_made_.push_back(&MoveOf(path_[i].reached_by));
  }
  stuck_.clear();
  for (const std::size_t index : Ready()) stuck_.push_back(due_[index].move);
}

Result<> Search::Run() {
  Enter({}, model_.Start());
  std::size_t budget = due_.size() + kSparePositions;
  while (due_[0].next != 0 && budget > 0) {
    Position& position = path_.back();
    if (position.untried.empty()) {
      if (path_.size() == 1) break;
      Undo(position.reached_by);
      path_.pop_back();
      continue;
    }
    const Choice choice = position.untried.back();
    position.untried.pop_back();
    State state = position.state;
    const bool applied = model_.Apply(MoveOf(choice), state);
    Make(choice);
    if (applied && Visit(state)) {
      --budget;
      Enter(choice, std::move(state));
    } else {
      Undo(choice);
    }
  }
  if (due_[0].next == 0) return {};

  std::string story = budget > 0 ? "no order explains the replies" : "the search gave up";
  story += ". The longest order ends:";
  for (const Move* move : last_made_) story += "\n  " + Describe(*move->operation);
  story += "\nNone of these can follow, for its own reply or for a later read's:";
  for (const Move* move : stuck_) story += "\n  " + Describe(*move->operation);
  return Failure({budget > 0 ? ErrorKind::kDamaged : ErrorKind::kUnknown, story});
}

}  // namespace

Result<> FindOrder(const Model& model) { return Search(model).Run(); }

}  // namespace neap::audit
