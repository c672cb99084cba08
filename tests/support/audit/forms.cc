#include "audit/forms.h"

#include <absl/strings/ascii.h>

#include <array>

#include "audit/plan.h"

namespace neap::audit {
namespace {

using Words = std::vector<std::string>;

constexpr std::size_t kPaddingBytes = 400;

// Scripts that append ARGV[1] to a collection and return its size, and that return its tokens.
struct Sequence {
  std::string_view append;
  std::string_view read;
};

constexpr std::array<Sequence, 4> kSequences{{
    {"return redis.call('RPUSH', KEYS[1], ARGV[1])", "return redis.call('LRANGE', KEYS[1], 0, -1)"},
    {"local n = redis.call('ZCARD', KEYS[1]) return n + redis.call('ZADD', KEYS[1], n, ARGV[1])",
     "return redis.call('ZRANGE', KEYS[1], 0, -1)"},
    {"redis.call('XADD', KEYS[1], '*', 'f', ARGV[1]) return redis.call('XLEN', KEYS[1])",
     "return redis.call('XRANGE', KEYS[1], '-', '+')"},
    {"local n = redis.call('SCARD', KEYS[1]) return n + redis.call('SADD', KEYS[1], (1e6 + n) .. "
     "ARGV[1])",
     "local all = redis.call('SMEMBERS', KEYS[1]) table.sort(all) "
     "for i, one in ipairs(all) do all[i] = one:sub(8) end return all"},
}};

Words ForSequence(const Step& step, const std::string& key, const std::string& token,
                  std::size_t form) {
  const Sequence& sequence = kSequences[form % kSequences.size()];
  if (step.verb == Verb::kGet) return {"EVAL_RO", std::string(sequence.read), "1", key};
  if (step.verb == Verb::kAppend && &sequence == kSequences.data()) return {"RPUSH", key, token};
  const std::string_view first = step.verb == Verb::kSet ? "redis.call('DEL', KEYS[1]) " : "";
  return {"EVAL", std::string(first).append(sequence.append), "1", key, token};
}

Words ForCounter(const Step& step, const std::string& key, const std::string& padded,
                 std::size_t form) {
  const bool reads = step.verb == Verb::kGet;
  if (form % 3 == 0)
    return reads ? Words{"HGET", "Fields", key} : Words{"HINCRBY", "Fields", key, "1"};
  if (form % 3 == 1)
    return reads ? Words{"ZSCORE", "Scores", padded} : Words{"ZINCRBY", "Scores", "1", padded};
  if (reads) return {"GET", key};
  return {"EVAL",
          "local n = 1 + (redis.call('GET', KEYS[1]) or 0) redis.call('SET', KEYS[1], n) return n",
          "1", key};
}

void AppendTokens(const redis::Reply& reply, std::string& tokens) {
  tokens += reply.text.substr(0, reply.text.find(';') + 1);
  for (const redis::Reply& item : reply.items) AppendTokens(item, tokens);
}

std::size_t IndexOf(const Step& step) {
  return std::stoul(std::string(KeyPath::Of(step.key).name.substr(1)));
}

}  // namespace

bool IsCollected(const Step& step) { return absl::ascii_isupper(KeyPath::Of(step.key).name[0]); }

Words CommandFor(const Step& step) {
  const std::string key(KeyPath::Of(step.key).name);
  const std::string padding(kPaddingBytes, '_');
  const std::size_t index = IndexOf(step);
  if (RoleOf(index) == Role::kCounter) return ForCounter(step, key, key + padding, index / kRoles);
  if (RoleOf(index) != Role::kRegister)
    return ForSequence(step, key, step.token + padding, index / kRoles);
  if (step.verb == Verb::kSet) return {"HMSET", "Fields", key, step.token + padding};
  return {step.verb == Verb::kGet ? "HGET" : "HDEL", "Fields", key};
}

std::string CollectedResult(const Step& step, const redis::Reply& reply) {
  if (step.verb == Verb::kSet) return "";
  if (reply.kind == redis::Reply::Kind::kInteger) {
    return std::to_string(reply.integer * (step.verb == Verb::kAppend ? kListTokenBytes : 1));
  }
  if (RoleOf(IndexOf(step)) == Role::kCounter) return reply.text;
  std::string tokens;
  AppendTokens(reply, tokens);
  return tokens;
}

}  // namespace neap::audit
