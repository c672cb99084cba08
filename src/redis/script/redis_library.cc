// The `redis` table, and running a script from its text to its reply.
#include "redis/limits.h"
#include "redis/script/job.h"
#include "redis/script/libraries.h"
#include "redis/session_commands.h"

namespace neap::redis::script {
namespace {

constexpr const char* kChunkName = "@user_script";

Job& JobOf(lua_State* lua) { return *static_cast<Job*>(Sandbox::Of(lua).job()); }

template <bool Raises>
int Finish(lua_State* lua, std::string_view resp) {
  const bool failed = resp.starts_with('-');
  lua_settop(lua, 0);  // The arguments may have left no room for a reply.
  PushReply(lua, resp);
  return failed && Raises ? lua_error(lua) : 1;
}

void AddWord(lua_State* lua, int index) {
  const std::string_view word = ToText(lua, index);
  Job& job = JobOf(lua);
  const Sandbox::Shield shield(Sandbox::Of(lua));
  job.words.push_back(word);
}

void Stop(lua_State* lua, std::string_view error) {
  Job& job = JobOf(lua);
  Sandbox::Of(lua).Await([&]() -> Task<Result<>> { co_return job.Stop(error); });
}

template <bool Raises>
int CallCommand(lua_State* lua) {
  Job& job = JobOf(lua);
  job.words.clear();
  std::size_t size_bytes = 0;
  for (int index = 1; index <= lua_gettop(lua); ++index) {
    if (lua_type(lua, index) == LUA_TNUMBER) {
      Push(lua, DoubleText(lua_tonumber(lua, index)).view());
      lua_replace(lua, index);
    }
    if (lua_type(lua, index) != LUA_TSTRING) {
      return Finish<Raises>(lua,
                            "-ERR Lua redis lib command arguments must be strings or integers\r\n");
    }
    AddWord(lua, index);
    // One string may be given many times.
    size_bytes += job.words.back().size();
    if (size_bytes > kMaxMessageBytes) {
      static_assert(kMaxMessageBytes == 64 * kMiB);
      Stop(lua, "ERR request is too large: the limit is 64 MiB");
    }
    if (job.words.back().size() > engine::kMaxValueBytes) {
      Stop(lua, "ERR string exceeds maximum allowed size (proto-max-bulk-len)");
    }
  }
  if (job.words.empty()) {
    return Finish<Raises>(lua,
                          "-ERR Please specify at least one argument for this redis lib call\r\n");
  }
  Sandbox::Of(lua).Spend(kOperationCost / 2);
  Sandbox::Of(lua).Await([&job] { return job.RunCommand(); });
  return Finish<Raises>(lua, job.answer);
}

template <bool IsError>
int MakeReply(lua_State* lua) {
  if (lua_gettop(lua) != 1 || lua_type(lua, 1) != LUA_TSTRING) {
    return Finish<false>(lua, "-ERR wrong number or type of arguments\r\n");
  }
  std::string_view text = ToText(lua, 1);
  if (IsError && text.starts_with('-')) text.remove_prefix(1);
  lua_createtable(lua, 0, 1);
  // An error's first word is its code, so one word alone needs one.
  Push(lua, IsError && text.find(' ') == std::string_view::npos ? "ERR " : "");
  Push(lua, text);
  lua_concat(lua, 2);
  lua_setfield(lua, -2, IsError ? "err" : "ok");
  return 1;
}

int Sha1Hex(lua_State* lua) {
  if (lua_gettop(lua) != 1) return Finish<true>(lua, "-ERR wrong number of arguments\r\n");
  const std::string_view text = ToText(lua, 1);
  Sandbox::Of(lua).Spend(kOperationCost + text.size());
  const Sha sha = [text](Sandbox& sandbox) {
    const Sandbox::Shield shield(sandbox);
    return ShaOf(text);
  }(Sandbox::Of(lua));
  Push(lua, {sha.data(), sha.size()});
  return 1;
}

int SetProtocol(lua_State* lua) {
  const double version = lua_tonumber(lua, 1);
  if (version != 2 && version != 3)
    return Finish<true>(lua, "-ERR RESP version must be 2 or 3.\r\n");
  JobOf(lua).protocol = version == 2 ? Protocol::kResp2 : Protocol::kResp3;
  return 0;
}

// A tenant may use every command.
int CheckCommand(lua_State* lua) {
  if (FindSignature(CheckText(lua, 1)) == nullptr) {
    return Finish<true>(lua, "-ERR Invalid command passed to redis.acl_check_cmd()\r\n");
  }
  lua_pushboolean(lua, 1);
  return 1;
}

// A host's log is no place for a tenant's words, and effects are always replicated.
int DoNothing(lua_State* /*lua*/) { return 0; }
int Agree(lua_State* lua) {
  lua_pushboolean(lua, 1);
  return 1;
}

// Runs where an error is raised, while the stack still says where that is.
int NoteLine(lua_State* lua) {
  lua_Debug frame;
  for (int level = 1; lua_getstack(lua, level, &frame) != 0; ++level) {
    lua_getinfo(lua, "l", &frame);
    if (frame.currentline <= 0) continue;
    JobOf(lua).failed_line = frame.currentline;
    break;
  }
  return 1;
}

// From what a script raised.
void WriteError(lua_State* lua, Job& job) {
  std::string_view code = "ERR ";
  if (lua_istable(lua, -1)) {
    Push(lua, "err");
    lua_rawget(lua, -2);
    if (lua_isstring(lua, -1) != 0) code = "";
  }
  const std::string_view text = lua_isstring(lua, -1) != 0 ? ToText(lua, -1) : "unknown error";
  job.call.reply.Error("{}{} script: {}, on {}:{}.", code, Excerpt(text, kKiB), job.sha, kChunkName,
                       job.failed_line);
}

// A sandbox keeps what it has compiled in its registry, by the SHA.
bool PushCompiled(lua_State* lua, Job& job) {
  Push(lua, job.sha);
  lua_rawget(lua, LUA_REGISTRYINDEX);
  if (lua_isfunction(lua, -1)) return true;
  // Lua trusts bytecode. With a space before it, it is only a syntax error.
  Sandbox& sandbox = Sandbox::Of(lua);
  sandbox.Spend(16 * job.text.size());
  sandbox.BeginText();
  sandbox.Append(' ');
  sandbox.Append(job.text);
  sandbox.Expose(true);
  const int failed = luaL_loadbuffer(lua, sandbox.text().data(), sandbox.text().size(), kChunkName);
  sandbox.Expose(false);
  if (failed != 0) {
    const std::string_view error = Excerpt(ToText(lua, -1), kKiB);
    job.call.reply.Error("ERR Error compiling script (new function): {}", error);
    return false;
  }
  PushEnvironment(lua);
  lua_setfenv(lua, -2);
  Push(lua, job.sha);
  lua_pushvalue(lua, -2);
  lua_rawset(lua, LUA_REGISTRYINDEX);
  return true;
}

void SetWords(lua_State* lua, const char* name, Args words) {
  lua_createtable(lua, static_cast<int>(words.size()), 0);
  for (int index = 0; const std::string_view word : words) {
    Push(lua, word);
    lua_rawseti(lua, -2, ++index);
  }
  lua_setglobal(lua, name);
}

}  // namespace

int RunJob(lua_State* lua) {
  Job& job = JobOf(lua);
  lua_pushcfunction(lua, NoteLine);
  const int handler = lua_gettop(lua);
  job.compiled = PushCompiled(lua, job);
  if (!job.compiled || job.only_compiles) return 0;
  Sandbox::Of(lua).Expose(true);
  SetWords(lua, "KEYS", job.keys);
  SetWords(lua, "ARGV", job.arguments);
  const int failed = lua_pcall(lua, 0, 1, handler);
  Sandbox::Of(lua).Expose(false);
  failed == 0 ? WriteResult(lua, job, 0) : WriteError(lua, job);
  return 0;
}

void AddRedis(lua_State* lua) {
  AddFunctions(lua, {{"call", CallCommand<true>},
                     {"pcall", CallCommand<false>},
                     {"error_reply", MakeReply<true>},
                     {"status_reply", MakeReply<false>},
                     {"sha1hex", Sha1Hex},
                     {"setresp", SetProtocol},
                     {"acl_check_cmd", CheckCommand},
                     {"log", DoNothing},
                     {"set_repl", DoNothing},
                     {"replicate_commands", Agree}});
  for (const auto& [name, number] : {std::pair("LOG_DEBUG", 0),
                                     {"LOG_VERBOSE", 1},
                                     {"LOG_NOTICE", 2},
                                     {"LOG_WARNING", 3},
                                     {"REPL_NONE", 0},
                                     {"REPL_AOF", 1},
                                     {"REPL_SLAVE", 2},
                                     {"REPL_REPLICA", 2},
                                     {"REPL_ALL", 3},
                                     {"REDIS_VERSION_NUM", kRedisVersionNumber}}) {
    lua_pushinteger(lua, number);
    lua_setfield(lua, -2, name);
  }
  Push(lua, kRedisVersion);
  lua_setfield(lua, -2, "REDIS_VERSION");
}

}  // namespace neap::redis::script
