#include "audit/model.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <map>

namespace neap::audit {
namespace {

Failure Blame(ErrorKind kind, std::string_view fault, const Operation& operation) {
  return Fail(kind, "{}:\n  {}", fault, Describe(operation));
}

std::optional<std::int64_t> Number(std::string_view text) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

bool WritesText(const Step& step) { return step.verb == Verb::kSet || step.verb == Verb::kAppend; }

}  // namespace

class Model::Builder {
 public:
  Result<Model> Build(std::span<const Operation* const> operations) {
    for (const Operation* operation : operations) NEAP_TRY(NoteWrites(*operation));
    for (const Operation* operation : operations) NEAP_TRY(NoteReads(*operation));
    for (const Operation* operation : operations) NEAP_TRY(AddMove(*operation));
    std::ranges::sort(model_.moves_, {}, [](const Move& move) {
      return std::pair(move.operation->invoked, move.operation);
    });
    // The search takes moves of one kind in that order, so they must lapse in it too.
    std::vector<Duration> lapses(model_.kinds_.size());
    for (Move& move : model_.moves_) {
      if (move.lapses == Duration::max()) continue;
      move.lapses = lapses[move.kind] = std::max(lapses[move.kind], move.lapses);
    }
    model_.cells_ = keys_.size();
    return std::move(model_);
  }

 private:
  struct Token {
    const Operation* writer = nullptr;
    std::int64_t node = 0;  // If it was seen.
  };
  struct Key {
    std::size_t cell = 0;
    bool counter = false;
    boost::unordered_flat_map<std::string_view, Token, std::hash<std::string_view>> tokens;
  };

  Result<> NoteWrites(const Operation& operation) {
    for (const Step& step : operation.steps) {
      Key& key = keys_.try_emplace(step.key, Key{.cell = keys_.size()}).first->second;
      key.counter |= step.verb == Verb::kIncr;
      if (WritesText(step) &&
          (step.token.empty() || step.token.find(';') + 1 != step.token.size() ||
           !key.tokens.try_emplace(step.token, Token{&operation}).second)) {
        return Blame(ErrorKind::kInvalid, "a token must end at its only ';' and be new", operation);
      }
      if (key.counter && !key.tokens.empty()) {
        return Blame(ErrorKind::kInvalid, "a key is used as a counter and as text", operation);
      }
    }
    return {};
  }

  Result<> NoteReads(const Operation& operation) {
    if (operation.outcome != Outcome::kOk) return {};
    for (const Step& step : operation.steps) {
      Key& key = keys_.at(step.key);
      if (step.verb != Verb::kGet || key.counter) continue;
      std::int64_t node = 0;
      for (std::string_view rest = step.result; !rest.empty();) {
        const std::string_view token = rest.substr(0, rest.find(';') + 1);
        NEAP_LET(node, See(key, token, node, operation));
        rest.remove_prefix(token.size());
      }
    }
    return {};
  }

  // `reader` saw `text` after the node `parent`. Returns its node.
  Result<std::int64_t> See(Key& key, std::string_view text, std::int64_t parent,
                           const Operation& reader) {
    const auto found = key.tokens.find(text);
    if (found == key.tokens.end()) {
      return Blame(ErrorKind::kDamaged, "a read saw bytes that nobody wrote there", reader);
    }
    Token& token = found->second;
    if (token.node == 0) {
      token.node = std::ssize(model_.nodes_);
      model_.nodes_.push_back({parent, model_.Length(parent) + std::ssize(text)});
    }
    Node& node = model_.nodes_[token.node];
    const bool refused = token.writer->outcome == Outcome::kRefused;
    if (refused || node.parent != parent) {
      return Fail(ErrorKind::kDamaged, "{}:\n  {}\n  {}",
                  refused ? "a refused write took effect" : "a write was seen in two places",
                  Describe(*token.writer), Describe(reader));
    }
    ++node.reads;
    node.first_read = std::min(node.first_read, reader.returned);
    return token.node;
  }

  Result<> AddMove(const Operation& operation) {
    if (operation.outcome == Outcome::kRefused) return {};
    const bool ok = operation.outcome == Outcome::kOk;
    if (ok && operation.returned < operation.invoked) {
      return Blame(ErrorKind::kInvalid, "a reply came before its request", operation);
    }
    Duration deadline = ok ? operation.returned : Duration::max();
    std::vector<Action> actions;
    for (const Step& step : operation.steps) {
      if (!ok && step.verb == Verb::kGet) continue;
      NEAP_LET(const Action action, Recast(step, operation));
      // A write that was seen had happened by then, whatever its client was told.
      if (action.writes > 0) deadline = std::min(deadline, model_.nodes_[action.writes].first_read);
      actions.push_back(action);
    }
    if (actions.empty()) return {};
    const Duration lapses =
        operation.outcome == Outcome::kLapsed ? operation.returned : Duration::max();
    if (deadline != Duration::max()) deadline = std::min(deadline, lapses);
    const auto [kind, added] = kinds_.try_emplace(actions, kinds_.size());
    if (added) model_.kinds_.push_back(std::move(actions));
    model_.moves_.push_back(
        {&operation, std::max(deadline, operation.invoked), kind->second, lapses});
    return {};
  }

  Result<Action> Recast(const Step& step, const Operation& operation) const {
    const Key& key = keys_.at(step.key);
    Action action{step.verb, key.cell};
    if (WritesText(step)) {
      const std::int64_t node = key.tokens.at(step.token).node;
      action.writes = node != 0 ? node : -std::ssize(step.token);
    }
    const std::string_view result = step.result;
    if (operation.outcome != Outcome::kOk || step.verb == Verb::kSet) return action;
    if (result.empty()) {
      if (step.verb == Verb::kGet) action.result = 0;
    } else if (step.verb == Verb::kGet && !key.counter) {
      const std::size_t last = result.substr(0, result.size() - 1).rfind(';') + 1;
      action.result = key.tokens.at(result.substr(last)).node;
    } else {
      action.result = Number(result);
      if (!action.result || *action.result < (step.verb == Verb::kDel ? 0 : 1)) {
        return Blame(ErrorKind::kDamaged, "a reply is not a number that it could be", operation);
      }
    }
    return action;
  }

  Model model_;
  std::map<std::string_view, Key> keys_;
  std::map<std::vector<Action>, std::size_t> kinds_;
};

Result<Model> Model::Of(std::span<const Operation* const> operations) {
  return Builder().Build(operations);
}

bool Model::OnlyReads(const Move& move) const {
  return std::ranges::all_of(kinds_[move.kind], [](const Action& action) {
    return action.verb == Verb::kGet || (action.verb == Verb::kDel && action.result == 0);
  });
}

bool Model::Lapsed(const Move& move, const State& state) const {
  return std::ranges::any_of(kinds_[move.kind], [&](const Action& action) {
    return state[action.cell].touched > move.lapses;
  });
}

bool Model::Apply(const Move& move, State& state) const {
  const Duration invoked = move.deadline == Duration::max() ? 0us : move.operation->invoked;
  return std::ranges::all_of(kinds_[move.kind], [&](const Action& action) {
    Cell& cell = state[action.cell];
    const Duration touched = std::max(cell.touched, invoked);
    const bool applied = Apply(action, cell);
    cell.touched = touched;
    return applied;
  });
}

bool Model::Apply(const Action& action, Cell& cell) const {
  const auto returns = [&](std::int64_t result) {
    return action.result.value_or(result) == result;
  };
  const Cell before = cell;
  switch (action.verb) {
    case Verb::kGet:
      if (cell.reads_owed > 0) --cell.reads_owed;
      return returns(cell.value);
    case Verb::kIncr:
      return returns(++cell.value);
    case Verb::kDel:
      cell = {};
      return before.reads_owed == 0 && returns(before.value != 0 ? 1 : 0);
    case Verb::kSet:
      cell = Holding(action.writes);
      return before.reads_owed == 0 && (cell.value < 0 || nodes_[cell.value].parent == 0);
    case Verb::kAppend:
      return Append(action, cell) && returns(Length(cell.value));
  }
  return false;
}

bool Model::Append(const Action& action, Cell& cell) const {
  const Cell before = cell;
  if (action.writes < 0) {
    cell = Holding(action.writes - Length(before.value));
    return before.reads_owed == 0;
  }
  cell = Holding(action.writes);
  return nodes_[cell.value].parent == before.value &&
         (before.value == 0 || before.reads_owed == cell.reads_owed);
}

Cell Model::Holding(std::int64_t text) const { return {text, text > 0 ? nodes_[text].reads : 0}; }

std::int64_t Model::Length(std::int64_t text) const {
  return text < 0 ? -text : nodes_[text].length;
}

}  // namespace neap::audit
