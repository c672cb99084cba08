// string.find, match, gmatch and gsub. Lua's own can backtrack for hours without calling a hook.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

constexpr std::size_t kNoMatch = std::string_view::npos;
constexpr std::uint64_t kStepCost = 4;
constexpr std::uint64_t kStepsAtOnce = 256;

bool InClass(unsigned char byte, unsigned char letter) {
  const auto is = [letter](bool in_lower) { return in_lower == absl::ascii_islower(letter); };
  switch (absl::ascii_tolower(letter)) {
    case 'a':
      return is(absl::ascii_isalpha(byte));
    case 'c':
      return is(absl::ascii_iscntrl(byte));
    case 'd':
      return is(absl::ascii_isdigit(byte));
    case 'l':
      return is(absl::ascii_islower(byte));
    case 'p':
      return is(absl::ascii_ispunct(byte));
    case 's':
      return is(absl::ascii_isspace(byte));
    case 'u':
      return is(absl::ascii_isupper(byte));
    case 'w':
      return is(absl::ascii_isalnum(byte));
    case 'x':
      return is(absl::ascii_isxdigit(byte));
    case 'z':
      return is(byte == 0);
    default:
      return byte == letter;
  }
}

// `item` is a byte, a class, or a set with its brackets.
bool InItem(unsigned char byte, std::string_view item) {
  const auto at = [item](std::size_t i) { return static_cast<unsigned char>(item[i]); };
  if (item[0] == '%') return InClass(byte, at(1));
  if (item[0] != '[') return item[0] == '.' || at(0) == byte;
  const bool wanted = item[1] != '^';
  for (std::size_t i = wanted ? 1 : 2, end = item.size() - 1; i < end; ++i) {
    if (item[i] == '%') {
      if (InClass(byte, at(++i))) return wanted;
    } else if (i + 2 < end && item[i + 1] == '-') {
      if (at(i) <= byte && byte <= at(i + 2)) return wanted;
      i += 2;
    } else if (at(i) == byte) {
      return wanted;
    }
  }
  return !wanted;
}

class Matcher {
 public:
  // In Lua 5.1 a pattern ends at a zero byte.
  Matcher(lua_State* lua, std::string_view text, std::string_view pattern)
      : lua_(lua), text_(text), pattern_(pattern.substr(0, pattern.find('\0'))) {}

  // Removes a leading ^, and says whether there was one.
  bool TakeAnchor() {
    const bool anchored = pattern_.starts_with('^');
    pattern_.remove_prefix(anchored ? 1 : 0);
    return anchored;
  }
  // Where a match that starts there ends.
  std::size_t MatchAt(std::size_t start) {
    count_ = 0;
    start_ = start;
    return end_ = Match(start, pattern_);
  }

  [[nodiscard]] std::string_view whole() const { return text_.substr(start_, end_ - start_); }
  // The first of a pattern that has none is the whole match.
  void PushCapture(int index) const;
  [[nodiscard]] int PushCaptures(bool at_least_one) const {
    const int count = std::max(count_, at_least_one ? 1 : 0);
    luaL_checkstack(lua_, count, "too many captures");
    for (int index = 0; index < count; ++index) PushCapture(index);
    return count;
  }

 private:
  struct Capture {
    enum class State : std::uint8_t { kOpen, kClosed, kPosition };

    State state;
    std::size_t start;
    std::size_t end;
  };

  void Step(std::uint64_t steps) {
    steps_ += steps;
    if (steps_ >= kStepsAtOnce) Sandbox::Of(lua_).Spend(std::exchange(steps_, 0) * kStepCost);
  }
  [[nodiscard]] bool Accepts(std::size_t at, std::string_view item) {
    Step(item.size());
    return at < text_.size() && InItem(text_[at], item);
  }
  [[nodiscard]] std::string_view TakeItem(std::string_view& rest);
  std::size_t Match(std::size_t at, std::string_view rest);
  std::size_t Open(std::size_t at, std::string_view rest);
  std::size_t Close(std::size_t at, std::string_view rest);
  std::size_t Repeat(std::size_t at, std::string_view item, char how, std::string_view rest);
  // %b, %f and %1 to %9, which `rest` begins with and loses.
  std::size_t Special(std::size_t at, std::string_view& rest);

  lua_State* lua_;
  std::string_view text_;
  std::string_view pattern_;
  std::array<Capture, LUA_MAXCAPTURES> captures_{};
  int count_ = 0;
  std::size_t start_ = 0;
  std::size_t end_ = 0;
  std::uint64_t steps_ = 0;
};

std::string_view Matcher::TakeItem(std::string_view& rest) {
  std::size_t size = rest[0] == '%' ? 2 : 1;
  if (size > rest.size()) Raise(lua_, "malformed pattern (ends with '%%')");
  if (rest[0] == '[') {
    size = rest.starts_with("[^") ? 2 : 1;
    do {  // The first byte of a set may be a bracket.
      size += size < rest.size() && rest[size] == '%' ? 2 : 1;
      if (size >= rest.size()) Raise(lua_, "malformed pattern (missing ']')");
    } while (rest[size] != ']');
    ++size;
  }
  const std::string_view item = rest.substr(0, size);
  rest.remove_prefix(size);
  return item;
}

std::size_t Matcher::Match(std::size_t at, std::string_view rest) {
  for (Step(1); at != kNoMatch && !rest.empty();) {
    if (rest[0] == '(') return Open(at, rest.substr(1));
    if (rest[0] == ')') return Close(at, rest.substr(1));
    if (rest == "$") return at == text_.size() ? at : kNoMatch;
    if (rest.size() > 1 && rest[0] == '%' &&
        (rest[1] == 'b' || rest[1] == 'f' || absl::ascii_isdigit(rest[1]))) {
      at = Special(at, rest);
      continue;
    }
    const std::string_view item = TakeItem(rest);
    if (!rest.empty() && std::strchr("?*+-", rest[0]) != nullptr) {
      return Repeat(at, item, rest[0], rest.substr(1));
    }
    at = Accepts(at, item) ? at + 1 : kNoMatch;
  }
  return at;
}

std::size_t Matcher::Open(std::size_t at, std::string_view rest) {
  if (count_ == LUA_MAXCAPTURES) Raise(lua_, "too many captures");
  const bool position = rest.starts_with(')');
  captures_[count_++] = {position ? Capture::State::kPosition : Capture::State::kOpen, at, at};
  const std::size_t end = Match(at, rest.substr(position ? 1 : 0));
  if (end == kNoMatch) --count_;
  return end;
}

std::size_t Matcher::Close(std::size_t at, std::string_view rest) {
  int index = count_ - 1;
  while (index >= 0 && captures_[index].state != Capture::State::kOpen) --index;
  if (index < 0) Raise(lua_, "invalid pattern capture");
  captures_[index] = {Capture::State::kClosed, captures_[index].start, at};
  const std::size_t end = Match(at, rest);
  if (end == kNoMatch) captures_[index].state = Capture::State::kOpen;
  return end;
}

std::size_t Matcher::Repeat(std::size_t at, std::string_view item, char how,
                            std::string_view rest) {
  if (how == '-') {
    for (;; ++at) {
      const std::size_t end = Match(at, rest);
      if (end != kNoMatch || !Accepts(at, item)) return end;
    }
  }
  std::size_t count = 0;
  while ((how != '?' || count == 0) && Accepts(at + count, item)) ++count;
  for (std::size_t tries = count + (how == '+' ? 0 : 1); tries > 0; --tries, --count) {
    if (const std::size_t end = Match(at + count, rest); end != kNoMatch) return end;
  }
  return kNoMatch;
}

std::size_t Matcher::Special(std::size_t at, std::string_view& rest) {
  const char kind = rest[1];
  rest.remove_prefix(2);
  if (kind == 'f') {
    if (!rest.starts_with('[')) Raise(lua_, "missing '[' after '%%f' in pattern");
    const std::string_view set = TakeItem(rest);
    Step(2 * set.size());
    const bool before = InItem(at == 0 ? '\0' : text_[at - 1], set);
    return !before && InItem(at < text_.size() ? text_[at] : '\0', set) ? at : kNoMatch;
  }
  if (kind == 'b') {
    if (rest.size() < 2) Raise(lua_, "unbalanced pattern");
    const std::string_view pair = rest.substr(0, 2);
    rest.remove_prefix(2);
    if (at == text_.size() || text_[at] != pair[0]) return kNoMatch;
    for (std::size_t depth = 1; ++at < text_.size(); Step(1)) {
      if (text_[at] == pair[1] && --depth == 0) return at + 1;
      if (text_[at] == pair[0]) ++depth;
    }
    return kNoMatch;
  }
  const int index = kind - '1';
  if (index < 0 || index >= count_ || captures_[index].state == Capture::State::kOpen) {
    Raise(lua_, "invalid capture index");
  }
  const auto [state, start, end] = captures_[index];
  Step(1 + ((end - start) / 16));
  const bool same = text_.substr(at).starts_with(text_.substr(start, end - start));
  return same && state == Capture::State::kClosed ? at + (end - start) : kNoMatch;
}

void Matcher::PushCapture(int index) const {
  if (index == 0 && count_ == 0) return Push(lua_, whole());
  if (index >= count_) Raise(lua_, "invalid capture index");
  const auto [state, start, end] = captures_[index];
  if (state == Capture::State::kOpen) Raise(lua_, "unfinished capture");
  state == Capture::State::kPosition ? lua_pushinteger(lua_, static_cast<lua_Integer>(start) + 1)
                                     : Push(lua_, text_.substr(start, end - start));
}

int PushBounds(lua_State* lua, std::size_t start, std::size_t end) {
  lua_pushinteger(lua, static_cast<lua_Integer>(start) + 1);
  lua_pushinteger(lua, static_cast<lua_Integer>(end));
  return 2;
}

template <bool Finds>
int Search(lua_State* lua) {
  const std::string_view text = CheckText(lua, 1);
  const std::string_view pattern = CheckText(lua, 2);
  const lua_Integer first = luaL_optinteger(lua, 3, 1);
  std::size_t start = std::clamp<lua_Integer>(first < 0 ? first + std::ssize(text) : first - 1, 0,
                                              std::ssize(text));
  if (Finds &&
      (lua_toboolean(lua, 4) != 0 || std::strpbrk(pattern.data(), "^$*+?.([%-") == nullptr)) {
    const auto* const found = static_cast<const char*>(
        memmem(text.data() + start, text.size() - start, pattern.data(), pattern.size()));
    if (found != nullptr)
      return PushBounds(lua, found - text.data(), found - text.data() + pattern.size());
  } else {
    Matcher matcher(lua, text, pattern);
    for (const std::size_t last = matcher.TakeAnchor() ? start : text.size(); start <= last;
         ++start) {
      const std::size_t end = matcher.MatchAt(start);
      if (end == kNoMatch) continue;
      const int bounds = Finds ? PushBounds(lua, start, end) : 0;
      return bounds + matcher.PushCaptures(!Finds);
    }
  }
  lua_pushnil(lua);
  return 1;
}

// Its upvalues are the text, the pattern, and where to go on.
int NextMatch(lua_State* lua) {
  const std::string_view text = ToText(lua, lua_upvalueindex(1));
  Matcher matcher(lua, text, ToText(lua, lua_upvalueindex(2)));
  for (std::size_t start = lua_tointeger(lua, lua_upvalueindex(3)); start <= text.size(); ++start) {
    const std::size_t end = matcher.MatchAt(start);
    if (end == kNoMatch) continue;
    lua_pushinteger(lua, static_cast<lua_Integer>(std::max(end, start + 1)));
    lua_replace(lua, lua_upvalueindex(3));
    return matcher.PushCaptures(/*at_least_one=*/true);
  }
  return 0;
}

int EachMatch(lua_State* lua) {
  luaL_checkstring(lua, 1);
  luaL_checkstring(lua, 2);
  lua_settop(lua, 2);
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, NextMatch, 3);
  return 1;
}

// From gsub's third argument.
void AddReplacement(lua_State* lua, const Matcher& matcher, luaL_Buffer& out) {
  if (lua_isstring(lua, 3) != 0) {
    const std::string_view model = ToText(lua, 3);
    Sandbox::Of(lua).Spend(model.size() * kStepCost);
    for (std::size_t i = 0; i < model.size(); ++i) {
      // A Lua string has a zero after its end.
      const bool escaped = model[i] == '%';
      if (escaped) ++i;
      if (!escaped || !absl::ascii_isdigit(*(model.data() + i))) {
        luaL_addlstring(&out, model.data() + i, 1);
        continue;
      }
      model[i] == '0' ? Push(lua, matcher.whole()) : matcher.PushCapture(model[i] - '1');
      luaL_addvalue(&out);
    }
    return;
  }
  if (lua_istable(lua, 3)) {
    matcher.PushCapture(0);
    lua_gettable(lua, 3);
  } else {
    lua_pushvalue(lua, 3);
    lua_call(lua, matcher.PushCaptures(/*at_least_one=*/true), 1);
  }
  if (lua_toboolean(lua, -1) == 0) {
    lua_pop(lua, 1);
    Push(lua, matcher.whole());
  }
  if (lua_isstring(lua, -1) == 0)
    Raise(lua, "invalid replacement value (a %s)", luaL_typename(lua, -1));
  luaL_addvalue(&out);
}

int Substitute(lua_State* lua) {
  const std::string_view text = CheckText(lua, 1);
  Matcher matcher(lua, text, CheckText(lua, 2));
  const lua_Integer most = luaL_optinteger(lua, 4, std::ssize(text) + 1);
  luaL_argcheck(lua, lua_isstring(lua, 3) || lua_istable(lua, 3) || lua_isfunction(lua, 3), 3,
                "string/function/table expected");
  const std::size_t last = matcher.TakeAnchor() ? 0 : text.size();
  luaL_Buffer out;
  luaL_buffinit(lua, &out);
  lua_Integer count = 0;
  std::size_t copied = 0;
  for (std::size_t at = 0; at <= last && count < most; at = std::max(at + 1, copied)) {
    const std::size_t end = matcher.MatchAt(at);
    if (end == kNoMatch) continue;
    ++count;
    luaL_addlstring(&out, text.data() + copied, at - copied);
    AddReplacement(lua, matcher, out);
    copied = end;
  }
  luaL_addlstring(&out, text.data() + copied, text.size() - copied);
  luaL_pushresult(&out);
  lua_pushinteger(lua, count);
  return 2;
}

}  // namespace

void AddPatterns(lua_State* lua) {
  AddFunctions(lua, {{"find", Search<true>},
                     {"match", Search<false>},
                     {"gmatch", EachMatch},
                     {"gsub", Substitute}});
}

}  // namespace neap::redis::script
