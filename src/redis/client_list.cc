#include "redis/client_list.h"

#include <functional>
#include <set>

#include "redis/arguments.h"
#include "redis/limits.h"
#include "redis/session.h"

namespace neap::redis {

struct ClientListing {
  tenancy::Claim memory;
  std::optional<Result<std::string>> lines;  // The error is a reply for the client.
};

namespace {

constexpr Duration kGatheringLimit = 3s;
// About a tenth of a millisecond of each.
constexpr std::size_t kDescribedAtOnce = 256;
constexpr std::size_t kCopiedAtOnceBytes = 32 * kKiB;
constexpr std::size_t kDescriptionCost = kOperationCost / 4;

constexpr std::string_view kNormalEnding = " flags=N\n";
constexpr std::string_view kSubscriberEnding = " flags=P\n";

// Whether a line is wanted. An empty filter wants all.
using Filter = std::function<bool(std::string_view line)>;

Result<Filter> ByType(std::string_view type) {
  if (IsWord(type, "master") || IsWord(type, "replica") || IsWord(type, "slave")) {
    return [](std::string_view /*line*/) { return false; };
  }
  const bool subscribers = IsWord(type, "pubsub");
  if (!subscribers && !IsWord(type, "normal")) {
    return Fail(ErrorKind::kInvalid, "ERR Unknown client type '{}'", Excerpt(type));
  }
  return [subscribers](std::string_view line) {
    return line.ends_with(subscribers ? kSubscriberEnding : kNormalEnding);
  };
}

Task<Result<Filter>> ParseFilter(Args words, tenancy::Pace& pace) {
  if (words.empty()) co_return Filter();
  if (words.size() == 2 && IsWord(words[0], "type")) co_return ByType(words[1]);
  if (words.size() < 2 || !IsWord(words[0], "id")) {
    co_return Fail(ErrorKind::kInvalid, "{}", kSyntaxError);
  }
  std::set<std::string_view> ids;
  for (const std::string_view id : words.subspan(1)) {
    if (!ParseInteger(id)) co_return Fail(ErrorKind::kInvalid, "ERR Invalid client ID");
    ids.insert(id);
    co_await pace.Breathe(kDescriptionCost);
  }
  co_return [ids = std::move(ids)](std::string_view line) {
    line.remove_prefix(line.find('=') + 1);
    return ids.contains(line.substr(0, line.find(' ')));
  };
}

// Shows `take` the wanted lines, a few at a time.
Task<> Sift(std::string_view lines, const Filter& filter, tenancy::Pace& pace,
            std::function<void(std::string_view)> take) {
  while (!lines.empty()) {
    const std::string_view piece =
        lines.substr(0, filter ? std::min(lines.find('\n'), lines.size()) + 1 : kCopiedAtOnceBytes);
    lines.remove_prefix(piece.size());
    if (!filter || piece == kIncompleteListLine || filter(piece)) take(piece);
    co_await pace.Breathe(piece.size());
  }
}

Task<Result<std::string>> Gather(Session& session, tenancy::Claim& memory) {
  Commons& commons = session.commons;
  const DbId db = session.tenant->id();
  const Result<std::string> elsewhere = co_await io::WithTimeout(
      commons.runtime, kGatheringLimit, commons.backend.ListClientsElsewhere(db, {}));
  if (!elsewhere && elsewhere.error().kind == ErrorKind::kInvalid) {
    co_return Fail(ErrorKind::kInvalid, "{}", NotDone(elsewhere.error()));
  }
  std::string lines = co_await VisitClients(commons, db, {});
  lines += elsewhere ? std::string_view(*elsewhere) : kIncompleteListLine;
  // Each who shares a short one may buffer that much anyway.
  if (lines.size() <= kGuaranteedBytes) co_return lines;
  if (const Result<> room = co_await memory.AwaitResize(lines.size()); !room) {
    co_return Fail(ErrorKind::kInvalid, "{}", session.OutOfMemory(room.error()));
  }
  co_return lines;
}

// Its gathering began after this call.
Task<std::shared_ptr<const Result<std::string>>> AwaitListing(Session& session) {
  Presence& presence = session.seat.presence();
  std::shared_ptr<ClientListing> listing = presence.next_listing.lock();
  if (!listing) {
    listing = std::make_shared<ClientListing>(
        ClientListing{.memory = tenancy::Claim(tenancy::Use::kWork, presence.share->account)});
    presence.next_listing = listing;
  }
  const Semaphore::Permit turn = co_await presence.listing.Acquire();
  if (!listing->lines) {
    if (presence.next_listing.lock() == listing) presence.next_listing.reset();
    listing->lines = co_await Gather(session, listing->memory);
  }
  co_return std::shared_ptr<const Result<std::string>>(listing, &*listing->lines);
}

// The error is a reply for the client.
Task<Result<>> WriteList(Session& session, Args words) {
  constexpr std::size_t kIdBytes = 64;
  constexpr std::size_t kFramingBytes = 64;
  tenancy::Pace& pace = session.seat.pace;
  NEAP_CO_TRY(session.TryHold(words.size() * kIdBytes + SizeBytes(words)));
  NEAP_CO_LET(const Filter filter, co_await ParseFilter(words, pace));
  const auto listing = co_await AwaitListing(session);
  if (!*listing) co_return Failure(listing->error());
  const std::string& lines = **listing;

  std::size_t size = filter ? 0 : lines.size();
  if (filter) {
    co_await pace.Breathe(0);
    co_await Sift(lines, filter, pace, [&size](std::string_view piece) { size += piece.size(); });
  }
  const Result<> room = co_await session.seat.replies.AwaitHold(session.unread_bytes() + size);
  // Thousands may have been woken together.
  co_await pace.Breathe(0);
  if (!room) co_return Fail(ErrorKind::kInvalid, "{}", session.OutOfMemory(room.error()));
  Writer reply = session.reply();
  reply.Reserve(size + kFramingBytes);
  reply.BeginText(size);
  co_await Sift(lines, filter, pace, [&reply](std::string_view piece) { reply.Raw(piece); });
  reply.Raw("\r\n");
  co_return {};
}

bool IsAskedFor(const Session& session, const ClientQuery& query) {
  const ConnectionId id = session.seat.id();
  const bool subscribed = session.subscriptions.size() > 0;
  return query.id.value_or(id) == id && query.except != id &&
         query.subscribed.value_or(subscribed) == subscribed;
}

Task<Result<std::string>> KillElsewhere(Session& session, ClientQuery query) {
  const Semaphore::Permit turn = co_await session.seat.presence().listing.Acquire();
  co_return co_await session.commons.backend.ListClientsElsewhere(session.tenant->id(), query);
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

// RQ needs some address.
std::string DescribeClient(const Session& session) {
  const Profile& profile = session.profile;
  return fmt::format("id={} addr=?:0 name={} db={} user={} resp={}{}", session.seat.id(),
                     profile.name, profile.family, session.tenant->name(),
                     profile.protocol == Protocol::kResp3 ? 3 : 2,
                     session.subscriptions.size() > 0 ? kSubscriberEnding : kNormalEnding);
}

// Another host waits for it, so it does not queue behind the tenant's other work.
Task<std::string> VisitClients(const Commons& commons, DbId db, ClientQuery query) {
  std::string lines;
  std::optional<ConnectionId> newest;
  for (ConnectionId next = 0;; co_await io::Yield(commons.runtime)) {
    const auto found = commons.present.find(db);
    if (found == commons.present.end() || found->second.sessions.empty()) co_return lines;
    const Presence& presence = found->second;
    if (!newest) newest = presence.sessions.rbegin()->first;
    auto at = presence.sessions.lower_bound(next);
    for (std::size_t count = 0; count < kDescribedAtOnce; ++count, ++at) {
      if (at == presence.sessions.end() || at->first > newest) co_return lines;
      presence.share->line.ChargeNow(kDescriptionCost);
      next = at->first + 1;
      if (!IsAskedFor(*at->second, query)) continue;
      lines += DescribeClient(*at->second);
      if (query.close) commons.close(at->first);
    }
  }
}

Task<> ListClients(Session& session, Args filter) {
  // Its own unread replies are no reason to refuse this one.
  if (!co_await session.pipe.AwaitReader(kGuaranteedBytes / 2)) co_return;
  const Result<> written = co_await WriteList(session, filter);
  if (!written) session.reply().Error(written.error().message);
}

Task<> KillClients(Session& session, Args args) {
  if (session.block)
    co_return session.reply().Error("ERR Command not allowed inside a transaction");
  if (session.commons.runtime.format() < Format::kV6)
    co_return session.reply().Error(NotUntilUpgrade("client|kill"));
  const Result<Kill> kill = ParseKill(args.subspan(2), session);
  if (!kill) co_return session.reply().Error(kill.error().message);
  const Result<std::string> elsewhere = co_await io::WithTimeout(
      session.commons.runtime, kGatheringLimit, KillElsewhere(session, kill->query));
  const std::string here =
      co_await VisitClients(session.commons, session.tenant->id(), kill->query);
  if (!elsewhere || elsewhere->ends_with(kIncompleteListLine)) {
    co_return session.reply().Error(
        "ERR not every host has answered, so some of those connections may stay open");
  }
  const ConnectionId own = session.seat.id();
  const bool caller_too = !kill->spares_caller && kill->query.id.value_or(own) == own &&
                          kill->query.subscribed != (session.subscriptions.size() == 0);
  session.quitting = session.quitting || caller_too;
  session.reply().Integer(std::ranges::count(here + *elsewhere, '\n') + (caller_too ? 1 : 0));
}

}  // namespace neap::redis
