#include "cli/output.h"

#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "base/csv.h"
#include "base/time.h"

namespace neap::cli {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

void PrintResult(bool as_json, const Json& json, std::string_view text) {
  if (as_json) {
    PrintJson(json);
  } else {
    fmt::print("{}", text);
  }
}

void PrintJson(const Json& json) {
  fmt::print("{}\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
}

std::string Table::Text() const {
  std::vector<std::size_t> widths;
  for (const Row& row : rows_) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows_) {
    for (std::size_t i = 0; i < row.size(); ++i)
      text += fmt::format("{:{}}", row[i], widths[i] + 2);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string Table::Csv() const {
  std::string text;
  for (const Row& row : rows_) {
    for (std::size_t i = 0; i < row.size(); ++i) text += (i == 0 ? "" : ",") + CsvCell(row[i]);
    text += '\n';
  }
  return text;
}

std::string Count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

Result<> Confirm(std::string_view action, bool yes) {
  if (yes) return {};
  if (isatty(STDIN_FILENO) == 0) {
    return Fail(ErrorKind::kInvalid, "this would {}. Add --yes to go ahead", action);
  }
  fmt::print(stderr, "This will {}.\nGo ahead? [y/N] ", action);
  std::string answer;
  std::getline(std::cin, answer);
  if (answer == "y" || answer == "Y" || answer == "yes") return {};
  return Fail(ErrorKind::kInvalid, "nothing was changed");
}

void ProgressLine::Show(std::string_view text) {
  const bool terminal = isatty(STDERR_FILENO) != 0;
  const auto now = std::chrono::steady_clock::now();
  if (now - last_shown_ < (terminal ? 200ms : 2s)) return;
  last_shown_ = now;
  drawn_ = terminal;
  if (terminal) {
    // With wrapping off, so that a long line is still one line to erase.
    fmt::print(stderr, "{}\x1b[?7l{}\x1b[?7h", kEraseLine, text);
  } else {
    fmt::print(stderr, "{}\n", text);
  }
}

void ProgressLine::Clear() {
  if (std::exchange(drawn_, false)) std::cerr << kEraseLine;
}

}  // namespace neap::cli
