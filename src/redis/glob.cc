#include "redis/glob.h"

#include <algorithm>

#include "engine/transaction.h"

namespace neap::redis {
namespace {

using ByteSet = std::bitset<256>;

std::uint8_t TakeByte(std::string_view& pattern) {
  const auto byte = static_cast<std::uint8_t>(pattern.front());
  pattern.remove_prefix(1);
  return byte;
}

std::uint8_t TakeLiteral(std::string_view& pattern) {
  if (pattern.size() > 1 && pattern.starts_with('\\')) pattern.remove_prefix(1);
  return TakeByte(pattern);
}

bool Take(std::string_view& pattern, char wanted) {
  if (!pattern.starts_with(wanted)) return false;
  pattern.remove_prefix(1);
  return true;
}

// Takes what follows a `[`. As in Redis, the end of the pattern closes it too.
ByteSet TakeClass(std::string_view& pattern) {
  const bool negated = Take(pattern, '^');
  ByteSet bytes;
  while (!pattern.empty() && !Take(pattern, ']')) {
    if (pattern.size() >= 3 && pattern[0] != '\\' && pattern[1] == '-') {
      const std::uint8_t from = TakeByte(pattern);
      pattern.remove_prefix(1);
      const auto [low, high] = std::minmax({from, TakeByte(pattern)});
      bytes |= ~ByteSet() >> (255 - (high - low)) << low;
    } else {
      bytes.set(TakeLiteral(pattern));
    }
  }
  return negated ? ~bytes : bytes;
}

}  // namespace

Result<Glob> Glob::Compile(std::string_view pattern) {
  if (pattern.size() > engine::kMaxKeyBytes) {
    return Fail(ErrorKind::kInvalid, "pattern is longer than the limit on a key");
  }
  Glob glob;
  while (!pattern.empty() && !std::ranges::count(std::string_view("*?["), pattern.front())) {
    glob.prefix_.push_back(static_cast<char>(TakeLiteral(pattern)));
  }
  while (!pattern.empty()) {
    if (Take(pattern, '*')) {
      glob.stars_.set(glob.positions_);
      continue;
    }
    if (glob.positions_ == kMaxPositions) {
      return Fail(ErrorKind::kInvalid,
                  "pattern is too long: the limit is {} bytes from its first wildcard",
                  kMaxPositions);
    }
    const ByteSet bytes = Take(pattern, '?')   ? ~ByteSet()
                          : Take(pattern, '[') ? TakeClass(pattern)
                                               : ByteSet().set(TakeLiteral(pattern));
    for (std::size_t byte = 0; byte < bytes.size(); ++byte) {
      glob.advances_[byte][glob.positions_] = bytes[byte];
    }
    ++glob.positions_;
  }
  return glob;
}

bool Glob::Matches(std::string_view text) const {
  if (!text.starts_with(prefix_)) return false;
  States states = 1;
  for (const char c : text.substr(prefix_.size())) {
    if (states[positions_] && stars_[positions_]) return true;
    states = (states & advances_[static_cast<std::uint8_t>(c)]) << 1 | (states & stars_);
  }
  return states[positions_];
}

}  // namespace neap::redis
