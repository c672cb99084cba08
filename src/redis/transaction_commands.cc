// MULTI and WATCH.
#include "redis/limits.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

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

}  // namespace

std::span<const SessionCommand> TransactionCommands() {
  using enum SessionCommand::Flags;
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"multi", 1}, Multi, kNotQueued},
      {{"exec", 1}, Exec, kNotQueued},
      {{"discard", 1}, Discard, kNotQueued},
      {{"watch", -2, Access::kNone, Keys::kAll}, Watch, kNotQueued},
      {{"unwatch", 1}, Unwatch},
  });
  return kCommands;
}

}  // namespace neap::redis
