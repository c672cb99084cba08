// audit/history.h: what clients sent and what they got back. See docs/formats/history.md.
#pragma once

#include <cstdint>
#include <iosfwd>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace neap::audit {

enum class Verb : std::uint8_t { kGet, kSet, kDel, kIncr, kAppend };

// A key is either a counter, which only INCR adds to, or text, which SET and APPEND write in
// tokens. A token ends at its only ';' and is written once, so a read names the writes that it saw.
struct Step {
  Verb verb{};
  std::string key;  // Unique over databases and families.
  std::string token;
  // For GET the value, empty if there was none. Otherwise the integer reply, empty if not told.
  std::string result;

  bool operator==(const Step&) const = default;
};

enum class Outcome : std::uint8_t {
  kUnknown,  // It may take effect at any time after it was invoked, or never.
  kOk,
  kRefused,  // The client was told that it was not done, and never will be.
  kLapsed,   // The host could not say whether it was done, but it was before that reply, or never.
};

struct Operation {
  std::uint64_t connection = 0;
  Duration invoked{};  // By one clock for the whole history.
  Duration returned{};
  Outcome outcome = Outcome::kUnknown;
  std::vector<Step> steps;  // Several make a transaction.

  bool operator==(const Operation&) const = default;
};

// Every key starts absent. The operations of one connection are in the order sent.
using History = std::vector<Operation>;

[[nodiscard]] std::uint64_t Count(const History& history, Outcome outcome);

void WriteHistory(const History& history, std::ostream& out);
[[nodiscard]] Result<History> ReadHistory(std::istream& in);

// One line, for people.
[[nodiscard]] std::string Describe(const Operation& operation);

}  // namespace neap::audit
