// MULTI and WATCH, and the data commands that keep state on the client's host: SCAN and DBSIZE.
#include <charconv>

#include "redis/limits.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Runs the session's batch, which is one command's. Replies with the error if it fails.
Task<std::optional<Footer>> RunAlone(Session& session, Header header) {
  Result<Footer> footer = co_await session.Submit(std::move(header));
  session.batch.Clear();
  if (footer) co_return std::move(*footer);
  session.reply().Error(footer.error().message);
  co_return std::nullopt;
}

// Adds a step whose arguments are `first` and then `rest`.
void AddRead(Session& session, std::vector<std::string_view> first, Args rest = {}) {
  first.insert(first.end(), rest.begin(), rest.end());
  session.batch.Add(Access::kRead, session.profile.family, first);
}

void Multi(Session& session, Args /*args*/) {
  if (session.block) return session.reply().Error("ERR MULTI calls can not be nested");
  session.block = Block{.before = session.profile};
  session.reply().Ok();
}

Task<> Exec(Session& session, Args /*args*/) {
  if (!session.block) co_return session.reply().Error("ERR EXEC without MULTI");
  if (session.block->doomed) {
    session.reply().Error("EXECABORT Transaction discarded because of previous errors.");
  } else if (session.watches.failed) {
    session.reply().NullArray();
  } else {
    const auto& keys = session.watches.keys;
    const auto footer = co_await RunAlone(
        session, {.block_steps = session.batch.size(), .watched = {keys.begin(), keys.end()}});
    if (footer && !footer->aborted) session.block.reset();
  }
  session.Discard();
}

void Discard(Session& session, Args /*args*/) {
  if (!session.block) return session.reply().Error("ERR DISCARD without MULTI");
  session.Discard();
  session.reply().Ok();
}

// In a batch of its own, so that the mark comes after this client's earlier writes.
Task<> Watch(Session& session, Args args) {
  if (session.block) co_return session.reply().Error("ERR WATCH inside MULTI is not allowed");
  Watches& watches = session.watches;
  const std::set<std::string_view> distinct(args.begin() + 1, args.end());
  AddRead(session, {kMarkStep}, std::vector(distinct.begin(), distinct.end()));

  std::optional<Footer> footer;
  if (watches.keys.size() + distinct.size() > kMaxWatchedKeys ||
      session.held_bytes() > std::min(kMaxMessageBytes, session.seat.allowance())) {
    ++session.commons.counters.limit_refusals;
    session.batch.Clear();
    session.reply().Error("ERR too many watched keys: the limits are {} keys and {} MiB",
                          kMaxWatchedKeys, kMaxMessageBytes / kMiB);
  } else {
    footer = co_await RunAlone(session, {});
  }
  if (!footer) {
    watches.failed = true;
    co_return;
  }
  for (WatchedKey& watched : footer->watched) {
    const std::size_t bytes = sizeof(watched) + watched.key.size();
    if (watches.keys.insert(std::move(watched)).second) watches.size_bytes += bytes;
  }
}

void Unwatch(Session& session, Args /*args*/) {
  if (!session.block) session.watches = {};
  session.reply().Ok();
}

void Scan(Session& session, Args args) {
  std::uint64_t cursor = 0;
  const auto [end, error] = std::from_chars(args[1].begin(), args[1].end(), cursor);
  if (error != std::errc() || end != args[1].end()) {
    return session.reply().Error("ERR invalid cursor");
  }
  Cursors& cursors = session.commons.cursors;
  const std::optional<std::string> start =
      cursor == 0 ? "" : cursors.Use(session.tenant->name(), session.profile.family, cursor);
  if (!start) {
    return session.reply().Error(
        "ERR invalid cursor: it has expired, or is from another host or column family; start again "
        "from 0");
  }
  AddRead(session, {kScanStep, std::to_string(cursors.Draw()), *start}, args.subspan(2));
}

// One batch for each page, so that writers get in between. Keys that exist throughout count once.
Task<> DbSize(Session& session, Args args) {
  if (session.block) co_return AddRead(session, {}, args);
  std::uint64_t keys = 0;
  for (std::optional<std::string> next = ""; next;) {
    if (!next->empty()) co_await io::Yield(session.commons.runtime);
    AddRead(session, {kCountStep, *next});
    auto footer = co_await RunAlone(session, {});
    if (!footer) co_return;
    keys += footer->tally.keys;
    next = std::move(footer->tally.next);
  }
  session.reply().Integer(keys);
}

}  // namespace

std::span<const SessionCommand> TransactionCommands() {
  using enum SessionCommand::Flags;
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"multi", 1}, Multi, kNotQueued},
      {{"exec", 1}, Exec, kNotQueued},
      {{"discard", 1}, Discard, kNotQueued},
      {{"watch", -2, Access::kNone, Keys::kAll}, Watch, kNotQueued},
      {{"unwatch", 1}, Unwatch},
      {{"scan", -2, Access::kRead}, Scan},
      {{"dbsize", 1, Access::kRead}, DbSize},
  });
  return kCommands;
}

}  // namespace neap::redis
