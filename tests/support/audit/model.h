// audit/model.h: operations on a few keys, recast as moves between small states.
//
// The recasting uses hindsight to leave the search few choices. Since tokens are unique, the values
// that reads saw form trees, with a token at each node. A write whose token was seen can only step
// onto its node, and a value can't be replaced while reads of it are still to come. Values that
// nobody saw differ only in length, so most writes of them are interchangeable.
#pragma once

#include <boost/container/small_vector.hpp>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "audit/history.h"

namespace neap::audit {

// What one key holds.
struct Cell {
  // Zero if absent. A counter's number; a node, for text that was seen; minus the length of other
  // text.
  std::int64_t value = 0;
  std::int64_t reads_owed = 0;  // Of this text, or of text that it will grow into.
  Duration touched{};           // When the latest move that has surely been made on it was invoked.
};

using State = boost::container::small_vector<Cell, 2>;

struct Action {
  Verb verb{};
  std::size_t cell = 0;
  std::int64_t writes = 0;  // The token, as a Cell's value.
  std::optional<std::int64_t> result;

  auto operator<=>(const Action&) const = default;
};

struct Move {
  const Operation* operation = nullptr;
  Duration deadline{};   // Duration::max() if it need never happen.
  std::size_t kind = 0;  // Moves of one kind do the same thing.
  // One that need never happen can't follow a move on its keys that was invoked after this.
  Duration lapses = Duration::max();
};

class Model {
 public:
  // Fails as Check does, on faults that show without a search.
  static Result<Model> Of(std::span<const Operation* const> operations);

  [[nodiscard]] State Start() const { return State(cells_); }
  // In the order invoked.
  [[nodiscard]] const std::vector<Move>& moves() const { return moves_; }
  [[nodiscard]] bool OnlyReads(const Move& move) const;
  [[nodiscard]] bool Lapsed(const Move& move, const State& state) const;
  // Returns false, and leaves `state` in any state, if the move can't be made.
  [[nodiscard]] bool Apply(const Move& move, State& state) const;

 private:
  class Builder;

  struct Node {
    std::int64_t parent = 0;
    std::int64_t length = 0;
    std::int64_t reads = 0;  // Of it and of its descendants.
    Duration first_read = Duration::max();
  };

  bool Apply(const Action& action, Cell& cell) const;
  bool Append(const Action& action, Cell& cell) const;
  [[nodiscard]] Cell Holding(std::int64_t text) const;
  [[nodiscard]] std::int64_t Length(std::int64_t text) const;

  std::size_t cells_ = 0;
  std::vector<Node> nodes_{1};
  std::vector<std::vector<Action>> kinds_;
  std::vector<Move> moves_;
};

}  // namespace neap::audit
