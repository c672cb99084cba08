// insight/finding.h: something that an operator should know, and what to do about it.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace neap::insight {

enum class Severity : std::uint8_t {
  kNote,
  kWarning,  // Promises are kept, with less margin than they were meant to have.
  kProblem,  // One is being broken, or soon will be.
};

struct Finding {
  Severity severity = Severity::kNote;
  std::string topic;  // A word for scripts to match.
  std::string what;   // Sentences.
  std::string remedy;
  std::vector<std::string> names;  // The nodes or databases concerned, the worst first.
};

// The most severe come first.
[[nodiscard]] inline bool Precedes(const Finding& a, const Finding& b) {
  return std::tie(b.severity, a.topic, a.what) < std::tie(a.severity, b.topic, b.what);
}

}  // namespace neap::insight
