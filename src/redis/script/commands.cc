// EVAL, its kin, and SCRIPT. A database keeps its scripts in its hidden family, so they outlast a
// failover and are purged like any value.
#include <absl/strings/ascii.h>

#include "engine/quota.h"
#include "redis/limits.h"
#include "redis/script/flushes.h"
#include "redis/script/job.h"
#include "redis/script/no_script.h"
#include "redis/script/sandbox.h"
#include "redis/script/sandboxes.h"

namespace neap::redis {
namespace {

using engine::kScriptMark;

// For one that only EVAL has sent. Some programs put their data in the text.
constexpr std::chrono::milliseconds kUnloadedLife = 24h;
// Each use gives it that long again. It gets this much more, so that few uses store anything.
constexpr std::chrono::milliseconds kRenewalSlack = 10min;

std::string KeyOf(std::string_view sha) {
  return kScriptMark + absl::AsciiStrToLower(std::string(sha.substr(0, sizeof(script::Sha) + 1)));
}

Result<std::string> KeyOfText(Call& call, std::string_view text) {
  if (text.size() > kMaxScriptBytes) {
    return Fail(ErrorKind::kInvalid, "ERR script is too long: the limit is {} MiB",
                kMaxScriptBytes / kMiB);
  }
  call.meter.Spend(text.size());
  const script::Sha sha = script::ShaOf(text);
  return KeyOf({sha.data(), sha.size()});
}

constexpr std::size_t kLongestShebang = 4 * kKiB;
// Redis's. Only the first changes anything here.
constexpr auto kFlags = std::to_array<std::string_view>(
    {"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"});

// Takes the text before the first of the `separators`, and that with it.
std::string_view TakeWord(std::string_view& text, std::string_view separators) {
  const std::string_view word = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

Result<> TakeOption(script::Job& job, std::string_view option) {
  if (!option.starts_with("flags=")) {
    return Fail(ErrorKind::kInvalid, "ERR Unknown lua shebang option: {}", Excerpt(option));
  }
  option.remove_prefix(option.find('=') + 1);
  for (bool more = !option.empty(); more;) {
    more = option.find(',') != std::string_view::npos;
    const std::string_view flag = TakeWord(option, ",");
    if (std::ranges::count(kFlags, flag) == 0) {
      return Fail(ErrorKind::kInvalid, "ERR Unexpected flag in script shebang: {}", Excerpt(flag));
    }
    job.read_only = job.read_only || flag == kFlags.front();
  }
  return {};
}

// A first line such as "#!lua flags=no-writes". The line break stays, for the lines' numbers.
Result<> TakeShebang(script::Job& job) {
  if (!job.text.starts_with("#!")) return {};
  const std::string_view line = job.text.substr(0, job.text.find('\n'));
  if (line == job.text || line.size() > kLongestShebang)
    return Refusal("ERR Invalid script shebang");
  constexpr std::string_view kBlanks = " \t\r";
  std::string_view rest = line;
  const std::string_view engine = TakeWord(rest, kBlanks);
  if (engine != "#!lua") {
    return Fail(ErrorKind::kInvalid, "ERR Unexpected engine in script shebang: {}",
                Excerpt(engine));
  }
  while (!rest.empty()) {
    if (const auto option = TakeWord(rest, kBlanks); !option.empty())
      NEAP_TRY(TakeOption(job, option));
  }
  job.text.remove_prefix(line.size());
  return {};
}

Task<Result<>> Perform(script::Job& job) {
  Call& call = job.call;
  NEAP_CO_TRY(TakeShebang(job));
  script::Sandboxes* const sandboxes = call.venue.sandboxes;
  const DbId db = call.venue.db;
  auto sandbox = sandboxes != nullptr ? sandboxes->Take(db) : std::make_unique<script::Sandbox>();
  NEAP_CO_TRY(co_await sandbox->Run(call.meter, call.transaction.Draw(), script::RunJob, &job));
  call.meter.Give(job.paid_bytes);
  if (sandboxes != nullptr) sandboxes->Keep(db, std::move(sandbox));
  co_return {};
}

engine::Expiry UnloadedUntil(const Call& call) {
  return call.MovableLifeStart().value_or(call.PeekTime()) + kUnloadedLife;
}

// Has the client's host look for it in the other partitions, unless it has done so.
void NoteMissing(Call& call, std::string_view sha) {
  const SlotSet* const slots = call.transaction.slots();
  if (call.transaction.slot_use() != nullptr && slots->Count() < kHashSlots &&
      std::ranges::count(call.header.absent_scripts, sha) == 0) {
    call.footer.missing_script = sha;
  }
}

Failure NoScript(Call& call) {
  call.past_limit = call.header.block_steps.has_value();  // So that no other write of it commits.
  return Refusal(script::kNoScript);
}

template <bool BySha, bool ReadOnly>
Task<Result<>> Eval(Call& call) {
  if (BySha && call.args[1].size() != sizeof(script::Sha)) co_return NoScript(call);
  NEAP_CO_LET(const std::int64_t keys, ToInteger(call.args[2]));
  const Args words = call.args.subspan(3);
  if (keys > std::ssize(words))
    co_return Refusal("ERR Number of keys can't be greater than number of args");
  if (keys < 0) co_return Refusal("ERR Number of keys can't be negative");

  engine::Transaction& transaction = call.transaction;
  NEAP_CO_LET(const std::string key, BySha ? KeyOf(call.args[1]) : KeyOfText(call, call.args[1]));
  NEAP_CO_LET(const Found stored, co_await transaction.Get(transaction.hidden_family(), key));
  if (BySha && !stored) {
    NoteMissing(call, call.args[1]);
    co_return NoScript(call);
  }
  script::Job job{.call = call,
                  .sha = std::string_view(key).substr(1),
                  .text = stored ? stored->bytes.view() : call.args[1],
                  .keys = words.first(keys),
                  .arguments = words.subspan(keys),
                  .read_only = ReadOnly};
  NEAP_CO_TRY(co_await Perform(job));
  if (ReadOnly || !job.compiled) co_return {};
  const engine::Expiry until = UnloadedUntil(call);
  if (!stored) {
    transaction.Put(transaction.hidden_family(), key, call.args[1], until);
  } else if (stored->expiry && *stored->expiry < until) {
    transaction.Put(transaction.hidden_family(), key, stored->bytes.view(), until + kRenewalSlack);
  }
  co_return {};
}

Task<Result<>> Load(Call& call) {
  engine::Transaction& transaction = call.transaction;
  NEAP_CO_LET(const std::string key, KeyOfText(call, call.args[2]));
  script::Job job{.call = call,
                  .sha = std::string_view(key).substr(1),
                  .text = call.args[2],
                  .only_compiles = true};
  NEAP_CO_TRY(co_await Perform(job));
  if (!job.compiled) co_return {};
  NEAP_CO_LET(const Found stored, co_await transaction.Get(transaction.hidden_family(), key));
  if (!stored || stored->expiry)
    transaction.Put(transaction.hidden_family(), key, call.args[2], std::nullopt);
  call.reply.Bulk(job.sha);
  co_return {};
}

void DeleteScripts(engine::Transaction& transaction) {
  transaction.DeleteRange(transaction.hidden_family(),
                          {std::string(1, kScriptMark), std::string(1, kScriptMark + 1)});
}

Task<Result<>> Script(Call& call) {
  engine::Transaction& transaction = call.transaction;
  const Args rest = call.args.subspan(2);
  if (IsWord(call.args[1], "load") && rest.size() == 1) co_return co_await Load(call);
  if (IsWord(call.args[1], "kill")) co_return Refusal("NOTBUSY No scripts in execution right now.");
  if (IsWord(call.args[1], "exists") && !rest.empty()) {
    call.reply.Array(rest.size());
    for (const std::string_view sha : rest) {
      const std::string key = KeyOf(sha);
      NEAP_CO_LET(const Found stored, co_await transaction.Get(transaction.hidden_family(), key));
      call.reply.Integer(stored ? 1 : 0);
    }
    co_return {};
  }
  if (!IsWord(call.args[1], "flush"))
    co_return UnknownSubcommand(call.args, "SCRIPT LOAD, EXISTS, FLUSH and KILL");
  if (!IsFlushMode(rest)) co_return Refusal("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  DeleteScripts(transaction);
  call.reply.Ok();
  co_return {};
}

// Among the scripts, so that no quota refuses it, but too long for any SHA to name.
std::string FlushKey() { return KeyOf("") + std::string(sizeof(script::Sha) + 2, '-'); }

// The number of the last flush, or zero if it will be forgotten within that time.
Task<Result<std::int64_t>> LastFlush(Call& call, std::chrono::milliseconds lasting = {}) {
  const std::string key = FlushKey();
  NEAP_CO_LET(const Found stored,
              co_await call.transaction.Get(call.transaction.hidden_family(), key));
  if (!stored || stored->expiry < call.PeekTime() + lasting) co_return 0;
  co_return ParseInteger(stored->bytes.view()).value_or(0);
}

Task<Result<>> Flush(Call& call) {
  NEAP_CO_LET(const std::int64_t last, co_await LastFlush(call));
  const bool numbered = call.args.size() > 1;
  const std::int64_t number =
      numbered ? std::max(last, ParseInteger(call.args[1]).value_or(0))
               : std::max<std::int64_t>(last + 1, call.PeekTime().time_since_epoch().count());
  DeleteScripts(call.transaction);
  call.transaction.Put(call.transaction.hidden_family(), FlushKey(), std::to_string(number),
                       call.MovableLifeStart().value_or(call.PeekTime()) + 2 * kLongestFlush);
  numbered ? call.reply.Ok() : call.reply.Integer(number);
  co_return {};
}

Task<Result<>> TellLastFlush(Call& call) {
  NEAP_CO_LET(const std::int64_t last, co_await LastFlush(call, kLongestFlush));
  call.reply.Integer(last);
  co_return {};
}

Task<Result<>> Find(Call& call) {
  if (call.args.size() > 2) {
    NEAP_CO_LET(const std::int64_t last, co_await LastFlush(call));
    if (last < ParseInteger(call.args[2])) {
      call.reply.Null();
      co_return {};
    }
  }
  const std::string key = KeyOf(call.args[1]);
  NEAP_CO_LET(const Found stored,
              co_await call.transaction.Get(call.transaction.hidden_family(), key));
  call.ReplyValue(stored);
  co_return {};
}

Task<Result<>> Keep(Call& call) {
  if (call.args.size() > 2) {
    NEAP_CO_LET(const std::int64_t last, co_await LastFlush(call, kLongestFlush));
    if (last > ParseInteger(call.args[2])) co_return {};
  }
  engine::Transaction& transaction = call.transaction;
  NEAP_CO_LET(const std::string key, KeyOfText(call, call.args[1]));
  NEAP_CO_LET(const Found stored, co_await transaction.Get(transaction.hidden_family(), key));
  if (!stored) transaction.Put(transaction.hidden_family(), key, call.args[1], UnloadedUntil(call));
  co_return {};
}

}  // namespace

std::span<const DataCommand> ScriptSteps() {
  static constexpr auto kSteps = std::to_array<DataCommand>({
      {{kFindScriptStep, -2, Access::kRead}, Find},
      {{kKeepScriptStep, -2, Access::kRestate}, Keep},
      {{kFlushScriptsStep, -1, Access::kRestate}, Flush},
      {{kLastFlushStep, 1, Access::kRead}, TellLastFlush},
  });
  return kSteps;
}

std::span<const DataCommand> ScriptCommands() {
  constexpr unsigned kOuter = DataCommand::kNotInScript;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"eval", -3, Access::kGrow}, Eval<false, false>, kOuter},
      {{"evalsha", -3, Access::kGrow}, Eval<true, false>, kOuter},
      {{"eval_ro", -3, Access::kRead}, Eval<false, true>, kOuter},
      {{"evalsha_ro", -3, Access::kRead}, Eval<true, true>, kOuter},
      {{"script", -2, Access::kRestate}, Script, kOuter},
  });
  return kCommands;
}

}  // namespace neap::redis
