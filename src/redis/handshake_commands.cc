// The commands that set a connection up, test it and end it.
#include "redis/arguments.h"
#include "redis/first_login.h"
#include "redis/limits.h"
#include "redis/listed_slots.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Slows guessing, and the catalog lookups that wrong names cause.
constexpr Duration kWrongPasswordDelay = 20ms;

// A database's name, then "/cluster" for a cluster client, and perhaps its family, as in
// "big/cluster/2". Such a client can't SELECT.
struct User {
  explicit User(std::string_view name = {}) : database(name) {
    constexpr std::string_view kMark = "/cluster";
    const std::size_t mark = name.find(kMark);
    if (mark == std::string_view::npos) return;
    const std::string_view rest = name.substr(mark + kMark.size());
    if (rest.starts_with('/')) family = ParseInteger(rest.substr(1));
    cluster = rest.empty() || family >= 0;
    if (cluster) database = name.substr(0, mark);
  }

  std::string_view database;
  bool cluster = false;
  std::optional<std::int64_t> family;
};

Task<Result<std::unique_ptr<Tenant>>> FindTenant(Backend& backend, std::string_view name,
                                                 std::string_view password, User& user) {
  if (const std::size_t colon = password.find(':');
      name == kNoUser && colon != std::string_view::npos) {
    user = User(password.substr(0, colon));
    auto tenant =
        co_await backend.LogIn(std::string(user.database), std::string(password.substr(colon + 1)));
    if (tenant || tenant.error().kind != ErrorKind::kInvalid) co_return tenant;
  }
  user = User(name);
  co_return co_await backend.LogIn(std::string(user.database), std::string(password));
}

Task<Result<bool>> HasFamily(Tenant& tenant, std::int64_t family) {
  const auto known = [&] { return std::cmp_less(family, tenant.families()); };
  // It may have been added a moment ago.
  if (!known()) NEAP_CO_TRY(co_await tenant.Refresh());
  co_return family >= 0 && known();
}

// Replies only if it fails, which leaves the session as it was.
Task<bool> LogIn(Session& session, std::string_view user, std::string_view password) {
  Commons& commons = session.commons;
  Result<std::unique_ptr<Tenant>> tenant = Failure(Error{});
  User parsed;
  if (user.size() + password.size() <= kMaxRequestBytesBeforeLogin) {
    tenant = co_await FindTenant(commons.backend, user, password, parsed);
    if (tenant && parsed.family) {
      const Result<bool> found = co_await HasFamily(**tenant, *parsed.family);
      if (!found) tenant = Failure(found.error());
      if (found && !*found) {
        session.reply().Error(NoSuchFamily().value().message);
        co_return false;
      }
    }
  }
  if (!tenant && tenant.error().kind == ErrorKind::kInvalid) {
    ++commons.counters.failed_logins;
    co_await io::Sleep(commons.runtime, kWrongPasswordDelay);
    session.reply().Error("WRONGPASS invalid username-password pair or user is disabled.");
    co_return false;
  }
  if (!tenant) {
    // What the client has sent after this would go to the wrong database or family.
    if (session.tenant &&
        (session.tenant->name() != parsed.database ||
         parsed.family.value_or(session.profile.family) != session.profile.family))
      session.quitting = true;
    session.reply().Error(NotDone(tenant.error()));
    co_return false;
  }

  if (!session.tenant || session.tenant->id() != (*tenant)->id()) {
    if (!session.seat.MayJoin(**tenant)) {
      ++commons.counters.limit_refusals;
      session.reply().Error("ERR max number of clients reached");
      session.quitting = true;
      co_return false;
    }
    if (!co_await FinishListening(session)) co_return false;
    // As in Redis, AUTH ends no WATCH, and SELECT's number stays. But nothing guards those keys
    // now.
    const bool watching = session.watches.failed || !session.watches.keys.empty();
    session.LogOut();
    session.watches.failed = watching;
    session.seat.Join(**tenant, session);
  }
  session.tenant = std::move(*tenant);
  session.cluster_client = parsed.cluster;
  session.slots_at_login = parsed.cluster ? SlotsLedHere(*session.tenant) : SlotSet();
  if (parsed.family) session.profile.family = static_cast<FamilyIndex>(*parsed.family);
  co_return true;
}

Task<> Auth(Session& session, Args args) {
  if (args.size() > 3) co_return session.reply().Error(kSyntaxError);
  if (co_await LogIn(session, args.size() == 3 ? args[1] : kNoUser, args.back())) {
    session.reply().Ok();
  }
}

// Replies only if it fails.
bool SetName(Session& session, std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    session.reply().Error("ERR Client names cannot be longer than {} bytes.", kMaxNameBytes);
    return false;
  }
  if (!std::ranges::all_of(name, [](char c) { return c >= '!' && c <= '~'; })) {
    session.reply().Error(
        "ERR Client names cannot contain spaces, newlines or special characters.");
    return false;
  }
  session.profile.name = name;
  return true;
}

void Introduce(Session& session) {
  Writer reply = session.reply();
  const auto field = [&reply](std::string_view name) -> Writer& {
    reply.Bulk(name);
    return reply;
  };
  reply.Map(7);
  field("server").Bulk("redis");
  field("version").Bulk(kRedisVersion);
  field("proto").Integer(session.profile.protocol == Protocol::kResp3 ? 3 : 2);
  field("id").Integer(session.seat.id());
  field("mode").Bulk(session.cluster_client ? "cluster" : "standalone");
  field("role").Bulk("master");
  field("modules").Array(0);
}

// HELLO [version [AUTH database password] [SETNAME name]]
Task<> Hello(Session& session, Args args) {
  Protocol protocol = session.profile.protocol;
  if (args.size() > 1) {
    const auto version = ParseInteger(args[1]);
    if (!version) {
      co_return session.reply().Error("ERR Protocol version is not an integer or out of range");
    }
    if (version != 2 && version != 3) {
      co_return session.reply().Error("NOPROTO unsupported protocol version");
    }
    protocol = version == 3 ? Protocol::kResp3 : Protocol::kResp2;
  }
  Args credentials;
  std::optional<std::string_view> name;
  for (std::size_t i = 2; i < args.size(); ++i) {
    if (IsWord(args[i], "auth") && i + 2 < args.size()) {
      credentials = args.subspan(i + 1, 2);
      i += 2;
    } else if (IsWord(args[i], "setname") && i + 1 < args.size()) {
      name = args[++i];
    } else {
      co_return session.reply().Error("ERR Syntax error in HELLO option '{}'", Excerpt(args[i]));
    }
  }
  if (!credentials.empty() && !co_await LogIn(session, credentials[0], credentials[1])) co_return;
  if (!session.tenant) {
    co_return session.reply().Error(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO "
        "AUTH <user> <pass> option can be used to authenticate the client and select the RESP "
        "protocol version at the same time");
  }
  if (name && !SetName(session, *name)) co_return;
  session.profile.protocol = protocol;
  Introduce(session);
}

Task<> Select(Session& session, Args args) {
  const auto family = ToFamilyNumber(args[1]);
  if (!family) co_return session.reply().Error(family.error().message);
  const Result<bool> found = co_await HasFamily(*session.tenant, *family);
  if (!found) {
    // What the client has sent after this would go to the wrong family.
    session.quitting = true;
    session.queued_reply.reset();
    co_return session.reply().Error(NotDone(found.error()));
  }
  if (!*found) co_return session.reply().Error(NoSuchFamily().value().message);
  session.profile.family = static_cast<FamilyIndex>(*family);
  session.reply().Ok();
}

Task<> Client(Session& session, Args args) {
  if (IsWord(args[1], "list")) co_return co_await ListClients(session, args.subspan(2));
  if (IsWord(args[1], "kill") && args.size() > 2) co_return co_await KillClients(session, args);
  Writer reply = session.reply();
  const Profile& profile = session.profile;
  if (IsWord(args[1], "id") && args.size() == 2) {
    reply.Integer(session.seat.id());
  } else if (IsWord(args[1], "getname") && args.size() == 2) {
    profile.name.empty() ? reply.Null() : reply.Bulk(profile.name);
  } else if (IsWord(args[1], "setname") && args.size() == 3) {
    if (SetName(session, args[2])) reply.Ok();
  } else if (IsWord(args[1], "setinfo") && args.size() == 4) {
    reply.Ok();
  } else if (IsWord(args[1], "info") && args.size() == 2) {
    reply.Text(DescribeClient(session));
  } else {
    UnknownSubcommand(session, args, "CLIENT ID, GETNAME, SETNAME, SETINFO, INFO, LIST and KILL");
  }
}

void Ping(Session& session, Args args) {
  Writer reply = session.reply();
  if (args.size() > 2) return reply.WrongArity("ping");
  if (session.only_listening()) {
    reply.Bulks(std::array<std::string_view, 2>{"pong", args.size() == 2 ? args[1] : ""});
  } else {
    args.size() == 2 ? reply.Bulk(args[1]) : reply.Status("PONG");
  }
}

void Echo(Session& session, Args args) { session.reply().Bulk(args[1]); }

void Quit(Session& session, Args /*args*/) {
  session.reply().Ok();
  session.quitting = true;
}

Task<> Reset(Session& session, Args /*args*/) {
  if (!co_await FinishListening(session)) co_return;
  session.LogOut();
  session.profile = {};
  session.reply().Status("RESET");
}

}  // namespace

std::span<const SessionCommand> HandshakeCommands() {
  using enum SessionCommand::Flags;
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"auth", -2}, Auth, kBeforeLogin | kNotInBlock},
      {{"hello", -1}, Hello, kBeforeLogin | kNotInBlock},
      {{"select", 2}, Select},
      {{"client", -2}, Client},
      {{"ping", -1}, Ping, kWhileSubscribed},
      {{"echo", 2}, Echo},
      {{"quit", -1}, Quit, kBeforeLogin | kWhileSubscribed | kNotQueued},
      {{"reset", 1}, Reset, kBeforeLogin | kWhileSubscribed | kNotQueued},
  });
  return kCommands;
}

}  // namespace neap::redis
