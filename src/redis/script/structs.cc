// struct.pack, struct.unpack and struct.size.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "redis/script/binary.h"
#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

// Goes through the fields of the format, which is the first argument.
class Fields {
 public:
  explicit Fields(lua_State* lua) : lua_(lua), rest_(luaL_checkstring(lua, 1)) {}

  // Returns false at the end.
  bool Next() {
    while (!rest_.empty()) {
      Sandbox::Of(lua_).Spend(kValueCost);
      letter = rest_.front();
      rest_.remove_prefix(1);
      if (letter == '<' || letter == '>') {
        order = letter == '>' ? std::endian::big : std::endian::little;
      } else if (letter == '!') {
        alignment_ = TakeNumber(sizeof(double));
        if (!std::has_single_bit(alignment_))
          Raise(lua_, "alignment %d is not a power of 2", static_cast<int>(alignment_));
      } else if (letter != ' ') {
        size = TakeSize();
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool is_real() const { return letter == 'f' || letter == 'd'; }
  [[nodiscard]] bool is_text() const { return letter == 'c' || letter == 's'; }
  // Before the present field, if that would start at `offset`.
  [[nodiscard]] std::size_t Padding(std::size_t offset) const {
    const std::size_t unit = is_text() ? 1 : std::min(size, alignment_);
    return (unit - (offset & (unit - 1))) & (unit - 1);
  }

  char letter = 0;
  std::size_t size = 0;  // Zero for a string of any length.
  std::endian order = std::endian::little;

 private:
  std::size_t TakeNumber(std::size_t usual) {
    if (rest_.empty() || !absl::ascii_isdigit(rest_.front())) return usual;
    int number = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), number);
    if (error != std::errc()) Raise(lua_, "integral size overflow");
    rest_ = {end, rest_.end()};
    return number;
  }

  std::size_t TakeSize() {
    const auto among = [this](std::string_view letters) {
      return letters.find(letter) != std::string_view::npos;
    };
    if (among("bBx")) return 1;
    if (among("hH")) return 2;
    if (among("f")) return 4;
    if (among("lLTd")) return 8;
    if (is_text()) return letter == 'c' ? TakeNumber(1) : 0;
    if (!among("iI"))
      luaL_argerror(lua_, 1, lua_pushfstring(lua_, "invalid format option '%c'", letter));
    const std::size_t bytes = TakeNumber(4);
    if (bytes < 1 || bytes > 8)
      Raise(lua_, "integral size %d is not from 1 to 8", static_cast<int>(bytes));
    return bytes;
  }

  lua_State* lua_;
  std::string_view rest_;
  std::size_t alignment_ = 1;
};

int Pack(lua_State* lua) {
  Sandbox& out = Sandbox::Of(lua);
  out.BeginText();
  int argument = 1;
  for (Fields field(lua); field.Next();) {
    AppendBits(out, 0, field.Padding(out.text().size()), field.order);
    if (field.letter == 'x') {
      out.Append('\0');
    } else if (field.is_text()) {
      const std::string_view text = CheckText(lua, ++argument);
      luaL_argcheck(lua, text.size() >= field.size, argument, "string too short");
      out.Append(field.size == 0 ? text : text.substr(0, field.size));
      if (field.letter == 's') out.Append('\0');
    } else if (const double number = luaL_checknumber(lua, ++argument); field.is_real()) {
      AppendReal(out, number, field.size, field.order);
    } else {
      const bool high = number >= 0x1p63 && number < 0x1p64;
      AppendBits(out, high ? static_cast<std::uint64_t>(number) : WholePart(number), field.size,
                 field.order);
    }
  }
  out.PushText();
  return 1;
}

int Unpack(lua_State* lua) {
  Fields field(lua);
  const std::string_view data = CheckText(lua, 2);
  luaL_argcheck(lua, luaL_optinteger(lua, 3, 1) > 0, 3, "offset must be 1 or greater");
  std::size_t offset = luaL_optinteger(lua, 3, 1) - 1;
  lua_settop(lua, 2);
  while (field.Next()) {
    luaL_checkstack(lua, 2, "too many results");
    offset += field.Padding(offset);
    luaL_argcheck(lua, offset <= data.size(), 2, "data string too short");
    std::size_t size = field.size;
    if (field.letter == 's') {
      size = data.substr(offset).find('\0');
      if (size == std::string_view::npos) Raise(lua, "unfinished string in data");
    } else if (size == 0) {
      if (lua_gettop(lua) == 2 || lua_isnumber(lua, -1) == 0)
        Raise(lua, "format 'c0' needs a previous size");
      size = lua_tointeger(lua, -1);
      lua_pop(lua, 1);
    }
    luaL_argcheck(lua, size <= data.size() - offset, 2, "data string too short");
    const std::string_view bytes = data.substr(offset, size);
    offset += size + (field.letter == 's' ? 1 : 0);
    if (field.is_text()) {
      Push(lua, bytes);
    } else if (field.is_real()) {
      lua_pushnumber(lua, RealOf(bytes, field.order));
    } else if (field.letter != 'x') {
      lua_pushnumber(lua, absl::ascii_islower(field.letter)
                              ? SignedOf(bytes, field.order)
                              : static_cast<double>(BitsOf(bytes, field.order)));
    }
  }
  lua_pushinteger(lua, static_cast<lua_Integer>(offset) + 1);
  return lua_gettop(lua) - 2;
}

int Size(lua_State* lua) {
  std::size_t size = 0;
  for (Fields field(lua); field.Next(); size += field.Padding(size) + field.size) {
    luaL_argcheck(lua, field.size > 0, 1, "options 'c0' and 's' have no fixed size");
  }
  lua_pushinteger(lua, static_cast<lua_Integer>(size));
  return 1;
}

}  // namespace

void AddStruct(lua_State* lua) {
  AddFunctions(lua, {{"pack", Pack}, {"unpack", Unpack}, {"size", Size}});
}

}  // namespace neap::redis::script
