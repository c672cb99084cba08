#include "model/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/units.h"

namespace neap::model {

using nlohmann::json;

Fields::Fields(const json& object, std::string path) : object_(object), path_(std::move(path)) {}

const json* Fields::Peek(std::string_view key) const {
  const auto found = object_.find(key);
  return found == object_.end() || found->is_null() ? nullptr : &*found;
}

const json* Fields::Take(std::string_view key, IsType is_type, std::string_view type,
                         bool optional) {
  known_.push_back(key);
  const json* value = Peek(key);
  if (value == nullptr) {
    if (!optional) Reject(key, "is missing");
  } else if (!(value->*is_type)()) {
    Reject(key, fmt::format("must be {}, not {}", type,
                            value->is_primitive() ? value->dump() : value->type_name()));
    return nullptr;
  }
  return value;
}

double Fields::InRange(std::string_view key, double value, Range range) {
  if (value >= range.least && value <= range.most) return value;
  Reject(key, fmt::format("must be from {} to {}, not {}", range.least, range.most, value));
  return range.least;
}

double Fields::Number(std::string_view key, Range range, std::optional<double> fallback) {
  const json* value = Take(key, &json::is_number, "a number", fallback.has_value());
  return value != nullptr ? InRange(key, value->get<double>(), range)
                          : fallback.value_or(range.least);
}

std::uint32_t Fields::Count(std::string_view key, Range range, std::optional<double> fallback) {
  const double count = Number(key, range, fallback);
  if (count != std::floor(count)) Reject(key, fmt::format("must be a whole number, not {}", count));
  return static_cast<std::uint32_t>(count);
}

std::uint64_t Fields::Size(std::string_view key, Range range, std::optional<double> fallback) {
  const json* value = Peek(key);
  if (value == nullptr || !value->is_string()) {
    return static_cast<std::uint64_t>(Number(key, range, fallback));
  }
  const Result<std::uint64_t> bytes = ParseSize(Text(key));
  if (!bytes) Reject(key, "is wrong: " + bytes.error().message);
  return static_cast<std::uint64_t>(InRange(key, static_cast<double>(bytes.value_or(0)), range));
}

std::string Fields::Text(std::string_view key, std::optional<std::string_view> fallback) {
  const json* value = Take(key, &json::is_string, "text", fallback.has_value());
  return value != nullptr ? value->get<std::string>() : std::string(fallback.value_or(""));
}

bool Fields::Flag(std::string_view key) {
  const json* value = Take(key, &json::is_boolean, "true or false", true);
  return value != nullptr && value->get<bool>();
}

Fields Fields::Object(std::string_view key) {
  static const json kEmpty = json::object();
  const json* value = Take(key, &json::is_object, "an object", false);
  return {value != nullptr ? *value : kEmpty, Name(key)};
}

std::span<const json> Fields::List(std::string_view key) {
  const json* value = Take(key, &json::is_array, "a list", true);
  if (value == nullptr) return {};
  return value->get_ref<const json::array_t&>();
}

void Fields::Reject(std::string_view key, std::string_view problem) {
  if (!mistake_) mistake_ = fmt::format("{} {}", Name(key), problem);
}

std::string Fields::Name(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() ? "" : ".", key);
}

Result<> Fields::Finish() const {
  if (!object_.is_object()) {
    return Fail(ErrorKind::kInvalid, "{} must be an object", path_.empty() ? "a scenario" : path_);
  }
  // A misspelt field is also a missing one, so both are told.
  std::string message = mistake_.value_or("");
  for (const auto& field : object_.items()) {
    if (std::ranges::find(known_, field.key()) != known_.end()) continue;
    message += fmt::format("{}{} is not one of the fields {}", message.empty() ? "" : "; ",
                           Name(field.key()), fmt::join(known_, ", "));
    break;
  }
  if (message.empty()) return {};
  return Failure(Error{ErrorKind::kInvalid, std::move(message)});
}

}  // namespace neap::model
