#include "audit/checker.h"

#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <set>

#include "audit/model.h"
#include "audit/search.h"

namespace neap::audit {
namespace {

// A history is linearizable if each group of keys is, where transactions join keys into groups.
std::map<std::size_t, std::vector<const Operation*>> Groups(const History& history) {
  std::map<std::string_view, std::size_t> numbers;
  for (const Operation& operation : history) {
    for (const Step& step : operation.steps) numbers.try_emplace(step.key, numbers.size());
  }
  boost::disjoint_sets_with_storage<> sets(numbers.size());
  for (const Operation& operation : history) {
    for (std::size_t i = 1; i < operation.steps.size(); ++i) {
      sets.union_set(numbers[operation.steps[0].key], numbers[operation.steps[i].key]);
    }
  }
  std::map<std::size_t, std::vector<const Operation*>> groups;
  for (const Operation& operation : history) {
    if (operation.steps.empty()) continue;
    groups[sets.find_set(numbers[operation.steps[0].key])].push_back(&operation);
  }
  return groups;
}

// Pipelined requests overlap in time, so linearizability alone would let them swap.
Result<> CheckConnectionOrder(const std::vector<const Operation*>& group) {
  std::set<std::string_view> counters;
  for (const Operation* operation : group) {
    for (const Step& step : operation->steps) {
      if (step.verb == Verb::kDel) return {};
      if (step.verb == Verb::kIncr) counters.insert(step.key);
    }
  }
  // Shorter numbers are smaller.
  using Count = std::pair<std::size_t, std::string_view>;
  std::map<std::pair<std::uint64_t, std::string_view>, Count> last_seen;
  for (const Operation* operation : group) {
    for (const Step& step : operation->steps) {
      if (operation->outcome != Outcome::kOk || !counters.contains(step.key)) continue;
      if (step.verb == Verb::kIncr && step.result.empty()) continue;
      const Count count(step.result.size(), step.result);
      const Count last = std::exchange(last_seen[{operation->connection, step.key}], count);
      if (count < last || (count == last && step.verb == Verb::kIncr)) {
        return Fail(ErrorKind::kDamaged, "a connection saw {} and then:\n  {}", last.second,
                    Describe(*operation));
      }
    }
  }
  return {};
}

}  // namespace

Result<> Check(const History& history) {
  for (const auto& [number, group] : Groups(history)) {
    NEAP_LET(const Model model, Model::Of(group));
    NEAP_TRY(FindOrder(model));
    NEAP_TRY(CheckConnectionOrder(group));
  }
  return {};
}

}  // namespace neap::audit
