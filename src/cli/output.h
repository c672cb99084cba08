// cli/output.h: what commands print. Results go to stdout; progress and questions to stderr.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace neap::cli {

using Json = nlohmann::ordered_json;

void PrintJson(const Json& json);
void PrintResult(bool as_json, const Json& json, std::string_view text);

// Rows of text, as aligned columns or as CSV.
class Table {
 public:
  using Row = std::vector<std::string>;

  Table() = default;
  explicit Table(Row heading) { Add(std::move(heading)); }

  void Add(Row row) { rows_.push_back(std::move(row)); }

  [[nodiscard]] std::string Text() const;
  // Cells that a spreadsheet would run as formulas are kept as text.
  [[nodiscard]] std::string Csv() const;
  void Print() const { fmt::print("{}", Text()); }

 private:
  std::vector<Row> rows_;
};

// "1 host", "2 hosts"
[[nodiscard]] std::string Count(std::size_t count, std::string_view noun);

// Succeeds if `yes` was given, or if the user agrees when asked on a terminal.
// `action` reads like "drop database 'acme' and erase its data".
[[nodiscard]] Result<> Confirm(std::string_view action, bool yes);

// One line that is redrawn on a terminal, and elsewhere repeated every few seconds.
// A command that ends quickly shows none.
class ProgressLine {
 public:
  ProgressLine() = default;
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine() { Clear(); }

  void Show(std::string_view text);
  void Clear();

 private:
  std::chrono::steady_clock::time_point last_shown_ = std::chrono::steady_clock::now();
  bool drawn_ = false;
};

}  // namespace neap::cli
