// redis/script/job.h: one run of one script, and the commands that it calls.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "redis/data_commands.h"

struct lua_State;

namespace neap::redis::script {

// A SHA-1, in lower-case hexadecimal.
using Sha = std::array<char, 40>;
[[nodiscard]] Sha ShaOf(std::string_view text);

struct Job {
  // Runs the command in `words`, and leaves its reply in `answer`.
  Task<Result<>> RunCommand();
  // For an errand, when the script has passed a limit. It is not resumed, and changes nothing.
  Failure Stop(std::string_view error);

  Call& call;  // The script's own, which gets its result.
  std::string_view sha;
  std::string_view text;
  Args keys;
  Args arguments;
  bool read_only = false;
  bool only_compiles = false;

  bool compiled = false;
  FamilyIndex family = call.family;
  Protocol protocol = Protocol::kResp2;  // Of its commands' replies.
  std::vector<std::string_view> words;
  std::string answer;
  std::size_t paid_bytes = 0;  // For that.
  int failed_line = 0;
  // SCAN's cursors last as long as the run. Each is a place in here, counted from a random
  // number, so that another run's is not taken for one of them.
  std::uint64_t first_cursor = 0;
  std::vector<std::string> bookmarks;
};

// A Sandbox's body, for a Job.
int RunJob(lua_State* lua);

// Between Lua's values and replies. The second pops its value.
void PushReply(lua_State* lua, std::string_view& resp);
void WriteResult(lua_State* lua, Job& job, int depth);

}  // namespace neap::redis::script
