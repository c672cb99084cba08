// Redis's rules for turning a reply into a Lua value, and a script's result into a reply.
#include <algorithm>
#include <charconv>
#include <cstdlib>

#include "redis/script/binary.h"
#include "redis/script/job.h"
#include "redis/script/libraries.h"

namespace neap::redis::script {
namespace {

constexpr int kMostDepth = 256;
constexpr std::size_t kLineBytes = 32;

// Replaces the value at the top of the stack with a table that has it as its one field.
void Wrap(lua_State* lua, const char* field) {
  lua_createtable(lua, 0, 1);
  lua_insert(lua, -2);
  lua_setfield(lua, -2, field);
}

// Pushes the field of the table at the top of the stack, if it has that type.
bool PushField(lua_State* lua, std::string_view field, int type) {
  Push(lua, field);
  lua_rawget(lua, -2);
  if (lua_type(lua, -1) == type) return true;
  lua_pop(lua, 1);
  return false;
}

void WriteLine(Call& call, char type, std::string_view text) {
  if (call.Fits(text.size() + kLineBytes)) call.reply.Words(type, text);
}

// Its number is at the top of the stack.
void WriteBigNumber(lua_State* lua, Call& call) {
  const std::string_view number = ToText(lua, -1);
  if (call.reply.protocol() == Protocol::kResp3) return WriteLine(call, '(', number);
  std::string line(number);
  std::ranges::replace_if(line, [](char c) { return c == '\r' || c == '\n'; }, ' ');
  call.ReplyBytes(line);
}

// Whether the table at the top of the stack stands for a verbatim string. If so it is written.
bool WriteVerbatim(lua_State* lua, Call& call) {
  const int top = lua_gettop(lua);
  bool whole =
      PushField(lua, "verbatim_string", LUA_TTABLE) && PushField(lua, "format", LUA_TSTRING);
  if (whole) {
    lua_insert(lua, -2);
    whole = PushField(lua, "string", LUA_TSTRING);
  }
  if (whole) {
    const std::string_view text = ToText(lua, -1);
    if (call.Fits(text.size() + kLineBytes)) call.reply.Text(text, ToText(lua, -3));
  }
  lua_settop(lua, top);
  return whole;
}

void WritePairs(lua_State* lua, Job& job, int depth, bool with_values) {
  const std::size_t size = ShapeOf(lua).size;
  with_values ? job.call.reply.Map(size) : job.call.reply.Set(size);
  for (lua_pushnil(lua); lua_next(lua, -2) != 0;) {
    lua_pushvalue(lua, -2);
    WriteResult(lua, job, depth);
    with_values ? WriteResult(lua, job, depth) : lua_pop(lua, 1);
  }
}

void WriteTable(lua_State* lua, Job& job, int depth) {
  if (depth > kMostDepth || lua_checkstack(lua, 4) == 0) Raise(lua, "too deep");
  Call& call = job.call;
  const int table = lua_gettop(lua);
  if (PushField(lua, "err", LUA_TSTRING)) {
    const std::string_view error = ToText(lua, -1);
    WriteLine(call, '-', error.substr(error.starts_with('-') ? 1 : 0));
  } else if (PushField(lua, "ok", LUA_TSTRING)) {
    WriteLine(call, '+', ToText(lua, -1));
  } else if (PushField(lua, "double", LUA_TNUMBER)) {
    call.reply.Double(lua_tonumber(lua, -1));
  } else if (PushField(lua, "big_number", LUA_TSTRING)) {
    WriteBigNumber(lua, call);
  } else if (WriteVerbatim(lua, call)) {
    return;
  } else if (PushField(lua, "map", LUA_TTABLE)) {
    WritePairs(lua, job, depth, /*with_values=*/true);
  } else if (PushField(lua, "set", LUA_TTABLE)) {
    WritePairs(lua, job, depth, /*with_values=*/false);
  } else {
    int size = 0;
    for (; lua_rawgeti(lua, table, size + 1), !lua_isnil(lua, -1); lua_pop(lua, 1)) ++size;
    call.reply.Array(size);
    for (int index = 1; index <= size && !call.out_of_room; ++index) {
      lua_rawgeti(lua, table, index);
      WriteResult(lua, job, depth);
    }
  }
  lua_settop(lua, table);
}

}  // namespace

// It is a reply of our own, so it is well formed.
void PushReply(lua_State* lua, std::string_view& resp) {
  Sandbox::Of(lua).Spend(kValueCost);
  luaL_checkstack(lua, 4, "in a reply");
  const char type = resp.front();
  const std::string_view line = resp.substr(1, resp.find("\r\n") - 1);
  resp.remove_prefix(line.size() + 3);
  std::int64_t number = 0;
  std::from_chars(line.begin(), line.end(), number);

  if (type == '+' || type == '-') {
    Push(lua, line);
    Wrap(lua, type == '+' ? "ok" : "err");
  } else if (type == ',') {
    lua_pushnumber(lua, std::strtod(line.data(), nullptr));
    Wrap(lua, "double");
  } else if (type == ':') {
    lua_pushnumber(lua, static_cast<double>(number));
  } else if (type == '_') {
    lua_pushnil(lua);
  } else if (number < 0) {
    lua_pushboolean(lua, 0);
  } else if (type == '=') {
    lua_createtable(lua, 0, 2);
    Push(lua, resp.substr(0, 3));
    lua_setfield(lua, -2, "format");
    Push(lua, resp.substr(4, number - 4));
    lua_setfield(lua, -2, "string");
    Wrap(lua, "verbatim_string");
    resp.remove_prefix(number + 2);
  } else if (type == '$') {
    Push(lua, resp.substr(0, number));
    resp.remove_prefix(number + 2);
  } else if (type == '*') {
    lua_createtable(lua, static_cast<int>(number), 0);
    for (int index = 1; index <= number; ++index) {
      PushReply(lua, resp);
      lua_rawseti(lua, -2, index);
    }
  } else {
    for (lua_newtable(lua); number > 0; --number) {
      PushReply(lua, resp);
      type == '%' ? PushReply(lua, resp) : lua_pushboolean(lua, 1);
      lua_rawset(lua, -3);
    }
    Wrap(lua, type == '%' ? "map" : "set");
  }
}

void WriteResult(lua_State* lua, Job& job, int depth) {
  Sandbox::Of(lua).Spend(kValueCost);
  Call& call = job.call;
  const int type = lua_type(lua, -1);
  if (call.out_of_room || !call.Fits(kLineBytes)) {
    // The reply is given up, so this only has to end soon.
  } else if (type == LUA_TSTRING) {
    call.ReplyBytes(ToText(lua, -1));
  } else if (type == LUA_TNUMBER) {
    call.reply.Integer(WholePart(lua_tonumber(lua, -1)));
  } else if (type == LUA_TTABLE) {
    WriteTable(lua, job, depth + 1);
  } else if (type == LUA_TBOOLEAN && job.protocol == Protocol::kResp3) {
    call.reply.Boolean(lua_toboolean(lua, -1) != 0);
  } else {
    type == LUA_TBOOLEAN&& lua_toboolean(lua, -1) != 0 ? call.reply.Integer(1) : call.reply.Null();
  }
  lua_pop(lua, 1);
}

}  // namespace neap::redis::script
