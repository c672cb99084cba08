// model/fields.h: reads the fields of one JSON object, with errors that name the field.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace neap::model {

// After a mistake the readers return harmless values, and Finish reports it. A field with a
// `fallback` is optional.
class Fields {
 public:
  struct Range {
    double least;
    double most;
  };

  // `path` reads like "events[3]", and is empty for the whole file.
  Fields(const nlohmann::json& object, std::string path);

  [[nodiscard]] bool Has(std::string_view key) const { return Peek(key) != nullptr; }
  [[nodiscard]] const nlohmann::json* Peek(std::string_view key) const;

  double Number(std::string_view key, Range range, std::optional<double> fallback = {});
  std::uint32_t Count(std::string_view key, Range range, std::optional<double> fallback = {});
  // A number of bytes, or text such as "1GiB".
  std::uint64_t Size(std::string_view key, Range range, std::optional<double> fallback = {});
  std::string Text(std::string_view key, std::optional<std::string_view> fallback = {});
  bool Flag(std::string_view key);
  Fields Object(std::string_view key);
  // Empty if absent.
  std::span<const nlohmann::json> List(std::string_view key);

  // `problem` reads like "must be positive".
  void Reject(std::string_view key, std::string_view problem);

  // Fails for the first mistake, or for a field that was never read.
  [[nodiscard]] Result<> Finish() const;

 private:
  using IsType = bool (nlohmann::json::*)() const noexcept;

  // Null if absent or of the wrong type.
  const nlohmann::json* Take(std::string_view key, IsType is_type, std::string_view type,
                             bool optional);
  double InRange(std::string_view key, double value, Range range);
  [[nodiscard]] std::string Name(std::string_view key) const;

  const nlohmann::json& object_;
  std::string path_;
  std::vector<std::string_view> known_;
  std::optional<std::string> mistake_;
};

}  // namespace neap::model
