#include "redis/client_list.h"

#include "redis/arguments.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// With its wait for the tenant's other listings.
constexpr Duration kListingLimit = 3s;

Task<Result<std::string>> AskOtherHosts(Session& session, ClientQuery query) {
  const Semaphore::Permit turn = co_await session.seat.presence().listing.Acquire();
  co_return co_await session.commons.backend.ListClientsElsewhere(session.tenant->id(), query);
}

Task<Result<std::string>> AskAllHosts(Session& session, ClientQuery query) {
  const Result<std::string> elsewhere = co_await io::WithTimeout(
      session.commons.runtime, kListingLimit, AskOtherHosts(session, query));
  if (!elsewhere && elsewhere.error().kind == ErrorKind::kInvalid) co_return elsewhere;
  co_return VisitClients(session.commons, session.tenant->id(), query) +
      elsewhere.value_or(std::string(kIncompleteListLine));
}

struct Kill {
  ClientQuery query;
  bool spares_caller = true;
};

Result<Kill> ParseKill(Args words, const Session& session) {
  Kill kill{{.except = session.seat.id(), .close = true}};
  if (words.size() == 1) return Refusal("ERR No such client");
  for (; words.size() >= 2; words = words.subspan(2)) {
    const std::string_view value = words[1];
    if (IsWord(words[0], "id")) {
      NEAP_LET(kill.query.id, ToAtLeast(1, value, "ERR client-id should be greater than 0"));
    } else if (IsWord(words[0], "type") && (IsWord(value, "normal") || IsWord(value, "pubsub"))) {
      kill.query.subscribed = IsWord(value, "pubsub");
    } else if (IsWord(words[0], "skipme") && (IsWord(value, "yes") || IsWord(value, "no"))) {
      kill.spares_caller = IsWord(value, "yes");
    } else if (!IsWord(words[0], "user")) {
      break;
    } else if (value != session.tenant->name()) {
      return Fail(ErrorKind::kInvalid, "ERR No such user '{}'", Excerpt(value));
    }
  }
  if (words.empty()) return kill;
  return Refusal("ERR syntax error. CLIENT KILL takes ID, USER, SKIPME and TYPE normal or pubsub");
}

}  // namespace

Task<> ListClients(Session& session) {
  // Its own unread replies are no reason to refuse this one.
  if (!co_await session.pipe.AwaitReader(kGuaranteedBytes / 2)) co_return;
  const Result<std::string> lines = co_await AskAllHosts(session, {});
  if (!lines) co_return session.reply().Error(NotDone(lines.error()));
  Buffer& replies = session.seat.replies;
  if (const std::size_t bytes = session.unread_bytes() + lines->size(); !replies.TryHold(bytes))
    co_return session.reply().Error(session.OutOfMemory(replies.Refusal(bytes)));
  session.reply().Text(*lines);
}

Task<> KillClients(Session& session, Args args) {
  if (session.block)
    co_return session.reply().Error("ERR Command not allowed inside a transaction");
  const Result<Kill> kill = ParseKill(args.subspan(2), session);
  if (!kill) co_return session.reply().Error(kill.error().message);
  const Result<std::string> lines = co_await AskAllHosts(session, kill->query);
  if (!lines || lines->ends_with(kIncompleteListLine)) {
    co_return session.reply().Error(
        "ERR not every host has answered, so some of those connections may stay open");
  }
  const ConnectionId own = session.seat.id();
  const bool caller_too = !kill->spares_caller && kill->query.id.value_or(own) == own &&
                          kill->query.subscribed != (session.subscriptions.size() == 0);
  session.quitting = session.quitting || caller_too;
  session.reply().Integer(std::ranges::count(*lines, '\n') + (caller_too ? 1 : 0));
}

}  // namespace neap::redis
