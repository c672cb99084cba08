// cmsgpack: pack, unpack, unpack_one and unpack_limit.
#include <cmath>

#include "redis/script/binary.h"
#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

constexpr auto kBig = std::endian::big;
// A table that lies deeper is packed as nil.
constexpr int kMostDepth = 16;

// The first of each run of tags, whose numbers double in size.
constexpr std::uint8_t kSmallMap = 0x80;
constexpr std::uint8_t kSmallArray = 0x90;
constexpr std::uint8_t kSmallString = 0xa0;
constexpr std::uint8_t kNil = 0xc0;
constexpr std::uint8_t kFalse = 0xc2;
constexpr std::uint8_t kTrue = 0xc3;
constexpr std::uint8_t kFloat = 0xca;
constexpr std::uint8_t kUnsigned8 = 0xcc;
constexpr std::uint8_t kSigned8 = 0xd0;
constexpr std::uint8_t kString8 = 0xd9;
constexpr std::uint8_t kArray16 = 0xdc;
constexpr std::uint8_t kMap16 = 0xde;
constexpr std::uint8_t kSmallNegative = 0xe0;

// With the first tag from `tag` on whose size, from `size` up, holds `magnitude`.
void AppendSized(Sandbox& out, std::uint8_t tag, std::size_t size, std::uint64_t bits,
                 std::uint64_t magnitude) {
  for (; size < sizeof bits && magnitude >> (8 * size) != 0; size *= 2) ++tag;
  out.Append(static_cast<char>(tag));
  AppendBits(out, bits, size, kBig);
}

void AppendNumber(Sandbox& out, double number) {
  const std::int64_t whole = WholePart(number);
  const auto bits = static_cast<std::uint64_t>(whole);
  if (static_cast<double>(whole) != number) {
    const bool single = static_cast<float>(number) == number;
    out.Append(static_cast<char>(single ? kFloat : kFloat + 1));
    AppendReal(out, number, single ? sizeof(float) : sizeof(double), kBig);
  } else if (whole >= static_cast<std::int8_t>(kSmallNegative) && whole < kSmallMap) {
    out.Append(static_cast<char>(whole));
  } else {
    AppendSized(out, whole < 0 ? kSigned8 : kUnsigned8, 1, bits, whole < 0 ? ~bits << 1 : bits);
  }
}

void AppendValue(lua_State* lua, int depth);

void AppendTable(lua_State* lua, int depth) {
  Sandbox& out = Sandbox::Of(lua);
  luaL_checkstack(lua, 4, "in cmsgpack");
  const auto [size, greatest, all_ordinals] = ShapeOf(lua);
  const bool is_array = all_ordinals && greatest == static_cast<double>(size);
  if (size < kSmallArray - kSmallMap) {
    out.Append(static_cast<char>((is_array ? kSmallArray : kSmallMap) + size));
  } else {
    AppendSized(out, is_array ? kArray16 : kMap16, 2, size, size);
  }
  for (int index = 1; is_array && index <= greatest; ++index) {
    lua_rawgeti(lua, -1, index);
    AppendValue(lua, depth);
  }
  if (is_array) return;
  for (lua_pushnil(lua); lua_next(lua, -2) != 0;) {
    lua_pushvalue(lua, -2);
    AppendValue(lua, depth);
    AppendValue(lua, depth);
  }
}

// It pops the value.
void AppendValue(lua_State* lua, int depth) {
  Sandbox& out = Sandbox::Of(lua);
  out.Spend(kValueCost);
  const int type = lua_type(lua, -1);
  if (type == LUA_TSTRING) {
    const std::string_view text = ToText(lua, -1);
    text.size() < kNil - kSmallString ? out.Append(static_cast<char>(kSmallString + text.size()))
                                      : AppendSized(out, kString8, 1, text.size(), text.size());
    out.Append(text);
  } else if (type == LUA_TNUMBER) {
    AppendNumber(out, lua_tonumber(lua, -1));
  } else if (type == LUA_TBOOLEAN) {
    out.Append(static_cast<char>(lua_toboolean(lua, -1) != 0 ? kTrue : kFalse));
  } else if (type == LUA_TTABLE && depth < kMostDepth) {
    AppendTable(lua, depth + 1);
  } else {
    out.Append(static_cast<char>(kNil));
  }
  lua_pop(lua, 1);
}

int Pack(lua_State* lua) {
  const int values = lua_gettop(lua);
  luaL_argcheck(lua, values > 0, 0, "MessagePack pack needs input.");
  Sandbox::Of(lua).BeginText();
  for (int index = 1; index <= values; ++index) {
    lua_pushvalue(lua, index);
    AppendValue(lua, 0);
  }
  Sandbox::Of(lua).PushText();
  return 1;
}

class Unpacker {
 public:
  Unpacker(lua_State* lua, std::string_view bytes) : lua_(lua), rest_(bytes) {}

  [[nodiscard]] std::size_t left() const { return rest_.size(); }

  void PushValue() {
    Sandbox::Of(lua_).Spend(kValueCost);
    luaL_checkstack(lua_, 3,
                    "too many return values at once; use unpack_one or unpack_limit instead.");
    const auto tag = static_cast<std::uint8_t>(Take(1)[0]);
    const auto among = [tag](int first, int count) { return tag >= first && tag < first + count; };
    const auto sized = [&](int first, std::size_t size) { return Take(size << (tag - first)); };
    if (tag < kSmallMap || tag >= kSmallNegative)
      return lua_pushinteger(lua_, static_cast<std::int8_t>(tag));
    if (tag < kSmallArray) return PushMap(tag - kSmallMap);
    if (tag < kSmallString) return PushArray(tag - kSmallArray);
    if (tag < kNil) return Push(lua_, Take(tag - kSmallString));
    if (tag == kNil) return lua_pushnil(lua_);
    if (among(kFalse, 2)) return lua_pushboolean(lua_, tag - kFalse);
    if (among(kFloat, 2)) return lua_pushnumber(lua_, RealOf(sized(kFloat, 4), kBig));
    if (among(kUnsigned8, 4))
      return lua_pushnumber(lua_, static_cast<double>(BitsOf(sized(kUnsigned8, 1), kBig)));
    if (among(kSigned8, 4)) return lua_pushnumber(lua_, SignedOf(sized(kSigned8, 1), kBig));
    if (among(kString8, 3)) return Push(lua_, Take(BitsOf(sized(kString8, 1), kBig)));
    if (among(kArray16, 2)) return PushArray(BitsOf(sized(kArray16, 2), kBig));
    if (among(kMap16, 2)) return PushMap(BitsOf(sized(kMap16, 2), kBig));
    Raise(lua_, "Bad data format in input.");
  }

 private:
  std::string_view Take(std::size_t size) {
    if (size > rest_.size()) Raise(lua_, "Missing bytes in input.");
    rest_.remove_prefix(size);
    return {rest_.data() - size, size};
  }
  void PushArray(std::uint64_t size) {
    lua_newtable(lua_);
    for (int index = 1; size > 0; ++index, --size) {
      PushValue();
      lua_rawseti(lua_, -2, index);
    }
  }
  void PushMap(std::uint64_t size) {
    for (lua_newtable(lua_); size > 0; --size) {
      PushValue();
      PushValue();
      lua_rawset(lua_, -3);
    }
  }

  lua_State* lua_;
  std::string_view rest_;
};

// With a limit or an offset, the first result is the offset to go on from, or -1 at the end.
int UnpackFrom(lua_State* lua, lua_Integer limit, lua_Integer offset) {
  const std::string_view bytes = CheckText(lua, 1);
  if (limit < 0 || offset < 0 || offset > std::ssize(bytes)) {
    Raise(lua, "Invalid request to unpack with offset of %d and limit of %d.",
          static_cast<int>(offset), static_cast<int>(limit));
  }
  const bool all = limit == 0 && offset == 0;
  lua_settop(lua, 1);
  Unpacker unpacker(lua, bytes.substr(offset));
  while (unpacker.left() > 0 && (all || lua_gettop(lua) <= limit)) unpacker.PushValue();
  if (all) return lua_gettop(lua) - 1;
  lua_pushinteger(
      lua, unpacker.left() == 0 ? -1 : static_cast<lua_Integer>(bytes.size() - unpacker.left()));
  lua_replace(lua, 1);
  return lua_gettop(lua);
}

int Unpack(lua_State* lua) { return UnpackFrom(lua, 0, 0); }
int UnpackOne(lua_State* lua) { return UnpackFrom(lua, 1, luaL_optinteger(lua, 2, 0)); }
int UnpackSome(lua_State* lua) {
  return UnpackFrom(lua, luaL_checkinteger(lua, 2), luaL_optinteger(lua, 3, 0));
}

}  // namespace

void AddMessagePack(lua_State* lua) {
  AddFunctions(lua, {{"pack", Pack},
                     {"unpack", Unpack},
                     {"unpack_one", UnpackOne},
                     {"unpack_limit", UnpackSome}});
}

}  // namespace neap::redis::script
