// cjson.encode and cjson.decode, with that library's default settings. The library itself keeps its
// buffers outside Lua's heap, and can't be stopped.
#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>

#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

constexpr int kMostDepth = 1000;
// An array longer than this may not be over half holes.
constexpr double kSparseSafe = 10;

// Each byte that has a short escape, and the letter for it.
constexpr std::string_view kEscaped = "\"\\/\b\f\n\r\t";
constexpr std::string_view kEscapes = "\"\\/bfnrt";

void AppendString(Sandbox& out, std::string_view text) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  out.Spend(4 * text.size());
  out.Append('"');
  for (const char c : text) {
    if (const std::size_t at = kEscaped.find(c); at != std::string_view::npos) {
      out.Append('\\');
      out.Append(kEscapes[at]);
    } else if (absl::ascii_iscntrl(c)) {
      out.Append("\\u00");
      out.Append(kDigits[c >> 4]);
      out.Append(kDigits[c & 15]);
    } else {
      out.Append(c);
    }
  }
  out.Append('"');
}

void AppendNumber(lua_State* lua, double number) {
  constexpr int kPrecision = 14;
  if (!std::isfinite(number)) Raise(lua, "Cannot serialise number: must not be NaN or Inf");
  std::array<char, 32> digits{};
  const char* const end =
      std::to_chars(digits.begin(), digits.end(), number, std::chars_format::general, kPrecision)
          .ptr;
  Sandbox::Of(lua).Append({digits.data(), end});
}

void AppendValue(lua_State* lua, int depth);

void AppendTable(lua_State* lua, int depth) {
  if (depth > kMostDepth || lua_checkstack(lua, 3) == 0) {
    Raise(lua, "Cannot serialise, excessive nesting (%d)", depth);
  }
  Sandbox& out = Sandbox::Of(lua);
  if (const Shape shape = ShapeOf(lua); shape.size > 0 && shape.all_ordinals) {
    if (shape.greatest > std::max(kSparseSafe, 2 * static_cast<double>(shape.size))) {
      Raise(lua, "Cannot serialise table: excessively sparse array");
    }
    for (int index = 1; index <= shape.greatest; ++index) {
      out.Append(index == 1 ? '[' : ',');
      lua_rawgeti(lua, -1, index);
      AppendValue(lua, depth);
    }
    return out.Append(']');
  }
  out.Append('{');
  lua_pushnil(lua);
  for (bool first = true; lua_next(lua, -2) != 0; first = false) {
    if (!first) out.Append(',');
    if (lua_type(lua, -2) == LUA_TSTRING) {
      AppendString(out, ToText(lua, -2));
    } else if (lua_type(lua, -2) == LUA_TNUMBER) {
      out.Append('"');
      AppendNumber(lua, lua_tonumber(lua, -2));
      out.Append('"');
    } else {
      Raise(lua, "Cannot serialise %s: table key must be a number or string",
            luaL_typename(lua, -2));
    }
    out.Append(':');
    AppendValue(lua, depth);
  }
  out.Append('}');
}

// It pops the value.
void AppendValue(lua_State* lua, int depth) {
  Sandbox& out = Sandbox::Of(lua);
  out.Spend(kValueCost);
  switch (lua_type(lua, -1)) {
    case LUA_TSTRING:
      AppendString(out, ToText(lua, -1));
      break;
    case LUA_TNUMBER:
      AppendNumber(lua, lua_tonumber(lua, -1));
      break;
    case LUA_TBOOLEAN:
      out.Append(lua_toboolean(lua, -1) != 0 ? "true" : "false");
      break;
    case LUA_TTABLE:
      AppendTable(lua, depth + 1);
      break;
    case LUA_TNIL:
    case LUA_TLIGHTUSERDATA:
      out.Append("null");
      break;
    default:
      Raise(lua, "Cannot serialise %s: type not supported", luaL_typename(lua, -1));
  }
  lua_pop(lua, 1);
}

int Encode(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  Sandbox::Of(lua).BeginText();
  AppendValue(lua, 0);
  Sandbox::Of(lua).PushText();
  return 1;
}

class Parser {
 public:
  Parser(lua_State* lua, std::string_view text) : lua_(lua), text_(text), rest_(text) {}

  void PushAll() {
    PushValue(0);
    SkipSpace();
    if (!rest_.empty()) Refuse("the end");
  }

 private:
  [[noreturn]] void Refuse(const char* expected) const {
    Raise(lua_, "Expected %s but found %s at character %d", expected,
          rest_.empty() ? "T_END" : "invalid token",
          static_cast<int>(text_.size() - rest_.size()) + 1);
  }
  void SkipSpace() {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size()));
  }
  bool TakeHere(std::string_view word) {
    const bool there = rest_.starts_with(word);
    if (there) rest_.remove_prefix(word.size());
    return there;
  }
  bool Take(std::string_view word) {
    SkipSpace();
    return TakeHere(word);
  }

  void PushValue(int depth) {
    Sandbox::Of(lua_).Spend(kValueCost);
    if (depth > kMostDepth || lua_checkstack(lua_, 3) == 0) {
      Raise(lua_, "Found too many nested data structures (%d)", depth);
    }
    if (Take("\"")) return PushString();
    if (TakeHere("{")) return PushObject(depth + 1);
    if (TakeHere("[")) return PushArray(depth + 1);
    if (TakeHere("true")) return lua_pushboolean(lua_, 1);
    if (TakeHere("false")) return lua_pushboolean(lua_, 0);
    if (TakeHere("null")) return lua_pushlightuserdata(lua_, nullptr);
    if (rest_.substr(0, 1).find_first_of(".\v\f") == 0) Refuse("value");  // strtod would go on.
    char* end = nullptr;  // A Lua string has a zero after its end.
    lua_pushnumber(lua_, std::strtod(rest_.data(), &end));
    if (end == rest_.data()) Refuse("value");
    rest_.remove_prefix(end - rest_.data());
  }

  void PushArray(int depth) {
    lua_newtable(lua_);
    if (Take("]")) return;
    for (int index = 1; index == 1 || Take(","); ++index) {
      PushValue(depth);
      lua_rawseti(lua_, -2, index);
    }
    if (!Take("]")) Refuse("comma or array end");
  }

  void PushObject(int depth) {
    lua_newtable(lua_);
    if (Take("}")) return;
    for (bool first = true; first || Take(","); first = false) {
      if (!Take("\"")) Refuse("object key string");
      PushString();
      if (!Take(":")) Refuse("colon");
      PushValue(depth);
      lua_rawset(lua_, -3);
    }
    if (!Take("}")) Refuse("comma or object end");
  }

  void PushString() {
    Sandbox& out = Sandbox::Of(lua_);
    for (out.BeginText(); !TakeHere("\"");) {
      std::size_t plain = 0;
      while (plain < rest_.size() && rest_[plain] != '"' && rest_[plain] != '\\') ++plain;
      out.Spend(4 + plain);
      if (plain > 0) {
        out.Append(rest_.substr(0, plain));
        rest_.remove_prefix(plain);
      } else if (TakeHere("\\u")) {
        AppendCodePoint(out);
      } else if (rest_.size() > 1 && kEscapes.find(rest_[1]) != std::string_view::npos) {
        out.Append(kEscaped[kEscapes.find(rest_[1])]);
        rest_.remove_prefix(2);
      } else {
        Refuse("value");
      }
    }
    out.PushText();
  }

  std::uint32_t TakeUnit() {
    std::uint32_t unit = 0;
    if (rest_.size() < 4 ||
        std::from_chars(rest_.data(), rest_.data() + 4, unit, 16).ptr != rest_.data() + 4) {
      Refuse("value");
    }
    rest_.remove_prefix(4);
    return unit;
  }

  // From UTF-16 to UTF-8.
  void AppendCodePoint(Sandbox& out) {
    std::uint32_t point = TakeUnit();
    if ((point & 0xf800) == 0xd800) {
      const std::uint32_t low = point < 0xdc00 && TakeHere("\\u") ? TakeUnit() : 0;
      if ((low & 0xfc00) != 0xdc00) Refuse("value");
      point = 0x10000 + ((point & 0x3ff) << 10) + (low & 0x3ff);
    }
    if (point < 0x80) return out.Append(static_cast<char>(point));
    int more = point < 0x800 ? 1 : point < 0x10000 ? 2 : 3;
    out.Append(static_cast<char>((0xff80U >> more) | (point >> (6 * more))));
    while (more-- > 0) out.Append(static_cast<char>(0x80 | ((point >> (6 * more)) & 0x3f)));
  }

  lua_State* lua_;
  std::string_view text_;
  std::string_view rest_;
};

int Decode(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  Parser(lua, CheckText(lua, 1)).PushAll();
  return 1;
}

int New(lua_State* lua) {
  lua_newtable(lua);
  AddJson(lua);
  return 1;
}

}  // namespace

void AddJson(lua_State* lua) {
  AddFunctions(lua, {{"encode", Encode}, {"decode", Decode}, {"new", New}});
  lua_pushlightuserdata(lua, nullptr);
  lua_setfield(lua, -2, "null");
}

}  // namespace neap::redis::script
