// redis/script/libraries.h: all that a script can call.
#pragma once

#include <initializer_list>
#include <lua.hpp>
#include <string_view>

#include "redis/script/sandbox.h"

namespace neap::redis::script {

// Fills a new state's globals, and makes them read-only.
int OpenLibraries(lua_State* lua);
// Pushes the view of the globals that scripts get.
void PushEnvironment(lua_State* lua);

// Each of these fills the table at the top of the stack.
void AddPatterns(lua_State* lua);
void AddJson(lua_State* lua);
void AddMessagePack(lua_State* lua);
void AddStruct(lua_State* lua);
void AddRedis(lua_State* lua);

void AddFunctions(lua_State* lua, std::initializer_list<luaL_Reg> functions);

// These two turn a number into a string, where it lies.
[[nodiscard]] inline std::string_view ToText(lua_State* lua, int index) {
  std::size_t size = 0;
  const char* const text = lua_tolstring(lua, index, &size);
  return {text, size};
}
[[nodiscard]] inline std::string_view CheckText(lua_State* lua, int argument) {
  std::size_t size = 0;
  const char* const text = luaL_checklstring(lua, argument, &size);
  return {text, size};
}
inline void Push(lua_State* lua, std::string_view text) {
  lua_pushlstring(lua, text.data(), text.size());
}

template <class... Args>
[[noreturn]] void Raise(lua_State* lua, const char* format, Args... args) {
  luaL_error(lua, format, args...);
  __builtin_unreachable();
}

// What an encoder or a decoder spends on each value.
inline constexpr std::uint64_t kValueCost = 32;

// The keys of the table at the top of the stack.
struct Shape {
  std::size_t size = 0;
  double greatest = 0;
  bool all_ordinals = true;  // Whole numbers from 1 up.
};
[[nodiscard]] Shape ShapeOf(lua_State* lua);

}  // namespace neap::redis::script
