#include "audit/history.h"

#include <algorithm>
#include <array>
#include <istream>
#include <nlohmann/json.hpp>
#include <ostream>

namespace neap::audit {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kHeading = R"({"format":"neap-history","version":1})";
constexpr std::array<std::string_view, 5> kVerbs = {"GET", "SET", "DEL", "INCR", "APPEND"};
constexpr std::array<std::string_view, 4> kOutcomes = {"unknown", "ok", "refused", "lapsed"};

std::string_view Name(Verb verb) { return kVerbs.at(static_cast<std::size_t>(verb)); }
std::string_view Name(Outcome outcome) { return kOutcomes.at(static_cast<std::size_t>(outcome)); }

template <class Enum>
Result<Enum> Named(const auto& names, const std::string& name) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) return Fail(ErrorKind::kInvalid, "unknown word '{}'", name);
  return static_cast<Enum>(found - names.begin());
}

Result<Operation> Parse(const std::string& line) try {
  const Json json = Json::parse(line);
  Operation operation{json.at("connection"), Duration(json.at("invoked_us").get<std::int64_t>()),
                      Duration(json.at("returned_us").get<std::int64_t>())};
  NEAP_LET(operation.outcome, Named<Outcome>(kOutcomes, json.at("outcome")));
  for (const Json& step : json.at("steps")) {
    NEAP_LET(const Verb verb, Named<Verb>(kVerbs, step.at(0)));
    operation.steps.push_back({verb, step.at(1), step.at(2), step.at(3)});
  }
  return operation;
} catch (const Json::exception& error) {
  return Fail(ErrorKind::kInvalid, "{}", error.what());
}

// Tokens are padded, and the padding tells nothing.
std::string Shorten(std::string text) {
  const auto repeats = std::ranges::unique(text, [](char a, char b) { return a == b && a == '.'; });
  text.erase(repeats.begin(), repeats.end());
  return text;
}

}  // namespace

std::uint64_t Count(const History& history, Outcome outcome) {
  return std::ranges::count(history, outcome, &Operation::outcome);
}

void WriteHistory(const History& history, std::ostream& out) {
  out << kHeading << '\n';
  for (const Operation& operation : history) {
    Json steps = Json::array();
    for (const Step& step : operation.steps) {
      steps.push_back({Name(step.verb), step.key, step.token, step.result});
    }
    const Json line = {{"connection", operation.connection},
                       {"invoked_us", operation.invoked.count()},
                       {"returned_us", operation.returned.count()},
                       {"outcome", Name(operation.outcome)},
                       {"steps", steps}};
    out << line.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  }
}

Result<History> ReadHistory(std::istream& in) {
  std::string line;
  if (!std::getline(in, line) || Json::parse(line, nullptr, false) != Json::parse(kHeading)) {
    return Fail(ErrorKind::kInvalid, "a history must start with the line {}", kHeading);
  }
  History history;
  while (std::getline(in, line)) {
    Result<Operation> operation = Parse(line);
    if (!operation) {
      return Fail(ErrorKind::kInvalid, "line {}: {}", history.size() + 2,
                  operation.error().message);
    }
    history.push_back(std::move(*operation));
  }
  return history;
}

std::string Describe(const Operation& operation) {
  std::string line =
      fmt::format("{:.6f}..{:.6f} connection {} {}:", ToSeconds(operation.invoked),
                  ToSeconds(operation.returned), operation.connection, Name(operation.outcome));
  for (const Step& step : operation.steps) {
    line += fmt::format(" [{} {}", Name(step.verb), step.key);
    if (!step.token.empty()) line += " " + Shorten(step.token);
    if (!step.result.empty()) line += " -> " + Shorten(step.result);
    line += ']';
  }
  return line;
}

}  // namespace neap::audit
