// Lua's own libraries, less what reaches outside, shares state, or could run long unseen.
#include "redis/script/libraries.h"

#include <algorithm>
#include <bit>
#include <cmath>

extern "C" {
#include <lua-bitop.h>
}

namespace neap::redis::script {
namespace {

constexpr const char* kEnvironment = "environment";
// Its address is a key in the metatable of each read-only view, for the table that is behind it.
char view_key = 0;

constexpr std::uint64_t kElementCost = 16;

// A guard has the function that it stands for as its upvalue.
int CallGuarded(lua_State* lua) {
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  lua_call(lua, lua_gettop(lua) - 1, LUA_MULTRET);
  return lua_gettop(lua);
}

// For one that has no upvalues. Its errors then name the script's line, and the function.
int BecomeGuarded(lua_State* lua) { return lua_tocfunction(lua, lua_upvalueindex(1))(lua); }

void Guard(lua_State* lua, std::initializer_list<luaL_Reg> guards) {
  for (const auto& [name, guard] : guards) {
    lua_getfield(lua, -1, name);
    lua_pushcclosure(lua, guard, 1);
    lua_setfield(lua, -2, name);
  }
}

void Remove(lua_State* lua, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    lua_pushnil(lua);
    lua_setfield(lua, -2, name);
  }
}

int RefuseWrite(lua_State* lua) { Raise(lua, "Attempt to modify a readonly table"); }

int RefuseRead(lua_State* lua) {
  Raise(lua, "Script attempted to access nonexistent global variable '%s'",
        luaL_checkstring(lua, 2));
}

// Replaces the table at the top of the stack with a read-only view of it.
void MakeView(lua_State* lua) {
  lua_newtable(lua);
  lua_newtable(lua);
  lua_pushvalue(lua, -3);
  lua_setfield(lua, -2, "__index");
  AddFunctions(lua, {{"__newindex", RefuseWrite}});
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_pushlightuserdata(lua, &view_key);
  lua_pushvalue(lua, -4);
  lua_rawset(lua, -3);
  lua_setmetatable(lua, -2);
  lua_remove(lua, -2);
}

// If the first argument is a view, pushes the table that is behind it.
bool PushViewed(lua_State* lua) {
  if (!lua_istable(lua, 1) || lua_getmetatable(lua, 1) == 0) return false;
  lua_pushlightuserdata(lua, &view_key);
  lua_rawget(lua, -2);
  lua_remove(lua, -2);
  if (lua_istable(lua, -1)) return true;
  lua_pop(lua, 1);
  return false;
}

int RawSet(lua_State* lua) { return PushViewed(lua) ? RefuseWrite(lua) : BecomeGuarded(lua); }

// For a function that reads a table raw, and does not give the table itself away.
int SeeThrough(lua_State* lua) {
  if (PushViewed(lua)) lua_replace(lua, 1);
  return BecomeGuarded(lua);
}

// Its upvalues are Lua's own `next`, and one that sees through views.
int Pairs(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  lua_pushvalue(lua, lua_upvalueindex(PushViewed(lua) ? 2 : 1));
  lua_pushvalue(lua, 1);
  lua_pushnil(lua);
  return 3;
}

// An error from redis.call is a table. Scripts that catch one expect its text.
int ProtectedCall(lua_State* lua) {
  const int results = BecomeGuarded(lua);
  if (lua_toboolean(lua, -results) != 0 || !lua_istable(lua, -1)) return results;
  lua_getfield(lua, -1, "err");
  lua_isstring(lua, -1) != 0 ? lua_replace(lua, -2) : lua_pop(lua, 1);
  return results;
}

int Unpack(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const double first = luaL_optnumber(lua, 2, 1);
  const double last = luaL_optnumber(lua, 3, static_cast<double>(lua_objlen(lua, 1)));
  const bool sane = std::abs(first) < INT32_MAX / 2 && std::abs(last) < INT32_MAX / 2;
  if (!sane) Raise(lua, "too many results to unpack");
  return BecomeGuarded(lua);
}

// Its settings would outlast the script.
int CollectGarbage(lua_State* lua) {
  const std::string_view option = luaL_optstring(lua, 1, "collect");
  if (option != "count" && option != "collect") return 0;
  if (option == "collect") Sandbox::Of(lua).Spend(Sandbox::Of(lua).memory_bytes());
  return BecomeGuarded(lua);
}

// A table's length can be made far greater than its size.
void PayToShift(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const std::int64_t shifted =
      static_cast<int>(lua_objlen(lua, 1)) - std::int64_t{luaL_checkint(lua, 2)};
  Sandbox::Of(lua).Spend(std::max<std::int64_t>(shifted, 0) * kElementCost);
}

int Insert(lua_State* lua) {
  if (lua_gettop(lua) == 3) PayToShift(lua);
  return RawSet(lua);
}

int Erase(lua_State* lua) {
  if (!lua_isnoneornil(lua, 2)) PayToShift(lua);
  return BecomeGuarded(lua);
}

int Compare(lua_State* lua) {
  const auto length = [lua](int at) {
    return lua_type(lua, at) == LUA_TSTRING ? lua_objlen(lua, at) : 0;
  };
  Sandbox::Of(lua).Spend(kElementCost + std::min(length(1), length(2)));
  if (!lua_isnil(lua, lua_upvalueindex(1))) return CallGuarded(lua);
  lua_pushboolean(lua, lua_lessthan(lua, 1, 2));
  return 1;
}

int Sort(lua_State* lua) {
  lua_settop(lua, 2);
  lua_pushcclosure(lua, Compare, 1);
  return BecomeGuarded(lua);
}

int Visit(lua_State* lua) {
  Sandbox::Of(lua).Spend(kValueCost);
  return CallGuarded(lua);
}

int ForEach(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  luaL_checktype(lua, 2, LUA_TFUNCTION);
  lua_settop(lua, 2);
  lua_pushcclosure(lua, Visit, 1);
  return SeeThrough(lua);
}

int Repeat(lua_State* lua) {
  const std::uint64_t times = std::max(luaL_checkint(lua, 2), 0);
  Sandbox::Of(lua).Spend(times * (1 + (CheckText(lua, 1).size() / 4)));
  return BecomeGuarded(lua);
}

// The library negates a negative width, which overflows for the least, and then writes that many.
int ToHex(lua_State* lua) {
  if (!lua_isnone(lua, 2)) {
    // Adding this leaves a number's lowest 32 bits at the end of its mantissa, as `bit` does.
    constexpr double kShifter = 0x1.8p52;
    const auto bits = std::bit_cast<std::uint64_t>(luaL_checknumber(lua, 2) + kShifter);
    lua_pushinteger(lua, std::clamp(static_cast<std::int32_t>(bits), -8, 8));
    lua_replace(lua, 2);
  }
  return BecomeGuarded(lua);
}

// Lua's own uses the C library's generator, which the whole process shares.
int DrawRandom(lua_State* lua) {
  const std::uint64_t top_31_bits = Sandbox::Of(lua).random()() >> 17;
  const double fraction = static_cast<double>(top_31_bits % INT32_MAX) / INT32_MAX;
  const int arguments = lua_gettop(lua);
  if (arguments > 2) Raise(lua, "wrong number of arguments");
  const double least = arguments == 2 ? luaL_checkint(lua, 1) : 1;
  const double most = arguments > 0 ? luaL_checkint(lua, arguments) : 1;
  luaL_argcheck(lua, least <= most, arguments, "interval is empty");
  lua_pushnumber(lua,
                 arguments == 0 ? fraction : std::floor(fraction * (most - least + 1)) + least);
  return 1;
}

int SeedRandom(lua_State* lua) {
  const std::uint64_t seed = static_cast<std::uint32_t>(luaL_checkint(lua, 1));
  Sandbox::Of(lua).random().seed((seed << 16) | 0x330e);  // As srand48 does.
  return 0;
}

void Open(lua_State* lua, lua_CFunction open, const char* name) {
  lua_pushcfunction(lua, open);
  lua_pushstring(lua, name);
  lua_call(lua, 1, 0);
  lua_getglobal(lua, name);
}

void Publish(lua_State* lua, const char* name) {
  MakeView(lua);
  lua_setglobal(lua, name);
}

}  // namespace

void AddFunctions(lua_State* lua, std::initializer_list<luaL_Reg> functions) {
  for (const auto& [name, function] : functions) {
    lua_pushcfunction(lua, function);
    lua_setfield(lua, -2, name);
  }
}

Shape ShapeOf(lua_State* lua) {
  Shape shape;
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1), ++shape.size) {
    Sandbox::Of(lua).Spend(kValueCost);
    const double key = lua_type(lua, -2) == LUA_TNUMBER ? lua_tonumber(lua, -2) : 0;
    shape.all_ordinals = shape.all_ordinals && key >= 1 && key == std::floor(key);
    shape.greatest = std::max(shape.greatest, key);
  }
  return shape;
}

int OpenLibraries(lua_State* lua) {
  Open(lua, luaopen_base, "_G");
  Remove(lua, {"coroutine", "dofile", "getfenv", "load", "loadfile", "loadstring", "newproxy",
               "print", "setfenv"});
  lua_getfield(lua, -1, "next");
  lua_insert(lua, -2);
  Guard(lua, {{"collectgarbage", CollectGarbage},
              {"next", SeeThrough},
              {"pcall", ProtectedCall},
              {"rawget", SeeThrough},
              {"rawset", RawSet},
              {"unpack", Unpack}});
  lua_insert(lua, -2);
  lua_getfield(lua, -2, "next");
  lua_pushcclosure(lua, Pairs, 2);
  lua_setfield(lua, -2, "pairs");

  Open(lua, luaopen_table, "table");
  Remove(lua, {"setn"});
  Guard(lua, {{"foreach", ForEach},
              {"foreachi", ForEach},
              {"insert", Insert},
              {"remove", Erase},
              {"sort", Sort}});
  Publish(lua, "table");

  Open(lua, luaopen_string, "string");
  Remove(lua, {"dump", "gfind"});
  Guard(lua, {{"rep", Repeat}});
  AddPatterns(lua);
  Publish(lua, "string");
  Push(lua, "");
  lua_getmetatable(lua, -1);
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 2);

  Open(lua, luaopen_math, "math");
  AddFunctions(lua, {{"random", DrawRandom}, {"randomseed", SeedRandom}});
  Publish(lua, "math");
  Open(lua, luaopen_bit, "bit");
  Guard(lua, {{"tohex", ToHex}});
  Publish(lua, "bit");

  for (const auto& [name, add] : {std::pair("cjson", &AddJson),
                                  {"cmsgpack", AddMessagePack},
                                  {"struct", AddStruct},
                                  {"redis", AddRedis}}) {
    lua_newtable(lua);
    add(lua);
    Publish(lua, name);
  }

  lua_newtable(lua);
  AddFunctions(lua, {{"__index", RefuseRead}});
  lua_setmetatable(lua, -2);
  MakeView(lua);
  lua_pushvalue(lua, -1);
  lua_setglobal(lua, "_G");
  lua_setfield(lua, LUA_REGISTRYINDEX, kEnvironment);
  return 0;
}

void PushEnvironment(lua_State* lua) { lua_getfield(lua, LUA_REGISTRYINDEX, kEnvironment); }

}  // namespace neap::redis::script
