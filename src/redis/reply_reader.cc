#include "redis/reply_reader.h"

#include <algorithm>
#include <charconv>

namespace neap::redis {
namespace {

constexpr std::size_t kLineEndBytes = 2;

std::string_view TakeLine(std::string_view& rest, std::size_t size) {
  const std::string_view line = rest.substr(0, size);
  rest.remove_prefix(std::min(line.size() + kLineEndBytes, rest.size()));
  return line;
}

}  // namespace

std::int64_t TakeNumber(std::string_view& rest) {
  const std::string_view line = TakeLine(rest, rest.find('\r'));
  std::int64_t number = -1;
  if (!line.empty()) std::from_chars(line.begin() + 1, line.end(), number);
  return number;
}

std::string_view TakeBulk(std::string_view& rest) {
  const std::int64_t size = TakeNumber(rest);
  return size < 0 ? std::string_view() : TakeLine(rest, size);
}

std::string_view TakeReply(std::string_view& rest) {
  const std::string_view all = rest;
  for (std::int64_t owed = 1; owed > 0 && !rest.empty(); --owed) {
    const char type = rest.front();
    if (type == '$' || type == '=') {
      TakeBulk(rest);
      continue;
    }
    const std::int64_t items = std::max<std::int64_t>(TakeNumber(rest), 0);
    if (type == '*' || type == '~' || type == '>') owed += items;
    if (type == '%') owed += 2 * items;
  }
  return all.substr(0, all.size() - rest.size());
}

}  // namespace neap::redis
