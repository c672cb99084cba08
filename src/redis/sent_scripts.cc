#include "redis/sent_scripts.h"

#include <absl/strings/ascii.h>

#include "base/checksum.h"
#include "redis/arguments.h"
#include "redis/script/job.h"
#include "redis/script/no_script.h"
#include "redis/session.h"
#include "redis/spanning.h"

namespace neap::redis {
namespace {

constexpr std::size_t kEntryBytes = 256;
// They are only a cache, and must leave the tenant's memory to its requests.
constexpr std::size_t kShareOfMemory = 16;

ScriptTexts& TextsOf(const Session& session) { return session.seat.presence().scripts; }

SentScripts& SentBy(Session& session) {
  SentScripts& sent = session.sent_scripts;
  if (const std::uint64_t flushes = TextsOf(session).flushes(); sent.flushes != flushes) {
    sent = {.flushes = flushes, .blocks = sent.blocks};
  }
  return sent;
}

bool InBlock(const Session& session) { return session.block || session.in_short_block; }

// Its text is in the present request.
void List(Session& session, std::string_view sha) {
  SentScripts& sent = SentBy(session);
  const std::uint64_t name = Checksum(sha);
  if (sent.listed.size() == SentScripts::kMostListed && !sent.listed.contains(name)) {
    sent.listed.clear();
    sent.unlisted = true;
  }
  sent.listed[name] = InBlock(session) ? sent.blocks : 0;
}

void NoteText(Session& session, std::string_view text) {
  if (text.size() > kMaxScriptBytes) return;
  session.seat.pace.Charge(text.size());
  const script::Sha digits = script::ShaOf(text);
  const std::string_view sha(digits.data(), digits.size());
  TextsOf(session).Keep(sha, text, session.seat.presence().share->account);
  List(session, sha);
}

Task<Result<bool>> IsStored(Session& session, std::string_view sha) {
  if (session.tenant->partitioned()) {
    NEAP_CO_LET(const auto text, co_await FindScript(session, std::string(sha)));
    co_return text.has_value();
  }
  PendingBatch steps;
  steps.Add(Access::kRestate, 0, std::array<std::string_view, 3>{"script", "exists", sha});
  Batch batch = steps.Seal({.room_bytes = kGuaranteedBytes});
  batch.operations = 0;
  std::string out;
  NEAP_CO_TRY(co_await session.tenant->Run(batch, out, nullptr));
  co_return out.starts_with("*1\r\n:1\r\n");
}

// The error is a reply for the client.
Task<Result<>> CheckStored(Session& session, std::string_view sha) {
  const Result<bool> stored = co_await IsStored(session, sha);
  if (!stored) co_return Refusal(NotDone(stored.error()));
  if (*stored) co_return {};
  // Only on a new connection will the client send the text again.
  session.quitting = true;
  co_return Refusal(script::kNoScript);
}

}  // namespace

void ScriptTexts::Keep(std::string_view sha, std::string_view text,
                       const std::shared_ptr<tenancy::Account>& account) {
  if (Use(sha)) return;
  const std::size_t bytes = kEntryBytes + text.size();
  const std::size_t most =
      std::min(kMaxBytes, account->limit_bytes(tenancy::Use::kRequests) / kShareOfMemory);
  if (bytes > most) return;
  for (; bytes_ + bytes > most; entries_.pop_front()) bytes_ -= entries_.front().claim.bytes();
  tenancy::Claim claim(tenancy::Use::kRequests, account);
  if (!claim.TryResize(bytes)) return;
  entries_.push_back({std::string(sha), Bytes(std::string(text)), std::move(claim)});
  bytes_ += bytes;
}

std::optional<Bytes> ScriptTexts::Use(std::string_view sha) {
  const auto& by_sha = entries_.get<kBySha>();
  const auto found = by_sha.find(sha);
  if (found == by_sha.end()) return std::nullopt;
  entries_.relocate(entries_.end(), entries_.project<kByUse>(found));
  return found->text;
}

void ScriptTexts::Flush() {
  entries_.clear();
  bytes_ = 0;
  ++flushes_;
}

void NoteScripts(Session& session, Args args) {
  if (!session.tenant) return;
  if (args.size() == 1) {
    if (!InBlock(session) && IsWord(args[0], "multi")) ++session.sent_scripts.blocks;
  } else if (IsWord(args[0], "eval")) {
    NoteText(session, args[1]);
  } else if (InBlock(session) && IsWord(args[0], "script") && IsWord(args[1], "load")) {
    NoteText(session, args.back());
  } else if (IsWord(args[0], "script") && IsWord(args[1], "flush") &&
             IsFlushMode(args.subspan(2))) {
    TextsOf(session).Flush();
  }
}

Task<> QueueScriptCall(Session& session, Args args) {
  const std::string sha =
      absl::AsciiStrToLower(std::string(args[1].substr(0, sizeof(script::Sha) + 1)));
  const SentScripts& sent = SentBy(session);
  const auto listed = sent.listed.find(Checksum(sha));
  std::optional<Bytes> text;
  std::vector<std::string_view> words;
  if (listed == sent.listed.end() ? sent.unlisted : listed->second != sent.blocks) {
    text = TextsOf(session).Use(sha);
    if (text) {
      words.assign(args.begin(), args.end());
      words[0] = "eval";
      words[1] = text->view();
      args = words;
    } else if (const Result<> stored = co_await CheckStored(session, sha); !stored) {
      session.queued_reply.reset();
      session.Reject(stored.error().message);
      co_return;
    }
    List(session, sha);
  }
  co_await session.AddGradually(Access::kGrow, args);
}

}  // namespace neap::redis
