// MULTI and WATCH.
#include "redis/limits.h"
#include "redis/script/no_script.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

void Multi(Session& session, Args /*args*/) {
  if (session.block) return session.reply().Error("ERR MULTI calls can not be nested");
  session.block = Block{.before = session.profile};
  session.reply().Ok();
}

// Of a block that did not run: whether its reply is a null, as in Redis, or else an error.
bool GotNull(const Session& session) {
  std::string null;
  Writer(null, session.profile.protocol).NullArray();
  return session.out.view().ends_with(null);
}

void ReplyWhyNotDone(Session& session, std::string_view error) {
  if (!error.ends_with(script::kNoScript)) return session.reply().Error(error);
  session.reply().Error(script::kNoScript);
  session.quitting = true;  // Only on a new connection will some clients send the text again.
}

Task<> Exec(Session& session, Args /*args*/) {
  if (!session.block) co_return session.reply().Error("ERR EXEC without MULTI");
  FailedBlock failed = std::exchange(session.failed_block, {});
  const bool unwatched = session.watches.keys.empty() && !session.watches.failed;
  // A doomed one may be the same block too, whose next try is still to come.
  if (!unwatched || !session.block->doomed) {
    if (unwatched && failed.digest == session.block->digest)
      std::swap(session.watches, failed.watches);
    failed = {};
  }
  if (session.block->doomed) {
    session.reply().Error("EXECABORT Transaction discarded because of previous errors.");
  } else if (session.watches.failed) {
    session.reply().NullArray();
  } else {
    Header header{.block_steps = session.batch.size(), .watched_in = session.watches.partition};
    header.watched.assign(session.watches.keys.begin(), session.watches.keys.end());
    const Result<Footer> footer = co_await session.Submit(std::move(header), /*repeat=*/false);
    if (!footer) ReplyWhyNotDone(session, footer.error().message);
    if (!footer && !session.watches.keys.empty()) {
      failed = {session.block->digest, std::move(session.watches)};
    }
    // What the client has sent after this would go to the wrong family.
    if (session.profile.family != session.block->before.family &&
        (!footer || (footer->aborted && !GotNull(session)))) {
      session.quitting = true;
    }
    if (footer && !footer->aborted) session.block.reset();
  }
  session.Discard();
  session.failed_block = std::move(failed);
}

void Discard(Session& session, Args /*args*/) {
  if (!session.block) return session.reply().Error("ERR DISCARD without MULTI");
  session.Discard();
  session.reply().Ok();
}

// Those of the keys that are not watched yet. The error is a reply for the client.
Result<std::vector<std::string_view>> KeysToWatch(Session& session, Args keys) {
  const Watches& watches = session.watches;
  std::set<std::string_view> fresh;
  std::size_t bytes = 0;
  for (const std::string_view key : keys) {
    if (watches.keys.contains(Watches::ByKey::Name(session.profile.family, key))) continue;
    if (fresh.insert(key).second) bytes += sizeof(WatchedKey) + key.size();
    if (watches.keys.size() + fresh.size() > kMaxWatchedKeys ||
        watches.size_bytes + bytes > kMaxWatchedBytes) {
      ++session.commons.counters.limit_refusals;
      return Fail(ErrorKind::kInvalid,
                  "ERR too many watched keys: the limits are {} keys and {} MiB", kMaxWatchedKeys,
                  kMaxWatchedBytes / kMiB);
    }
  }
  // They are in the request, in the batch, and in its answer.
  NEAP_TRY(session.TryHold(3 * bytes));
  return std::vector(fresh.begin(), fresh.end());
}

// In a batch of its own, so that the mark comes after this client's earlier writes.
Task<> Watch(Session& session, Args args) {
  Watches& watches = session.watches;
  std::optional<Footer> footer;
  if (session.block) {
    session.reply().Error("ERR WATCH inside MULTI is not allowed");
  } else if (const auto keys = KeysToWatch(session, args.subspan(1)); !keys) {
    session.reply().Error(keys.error().message);
  } else if (keys->empty()) {
    co_return session.reply().Ok();
  } else {
    AddRead(session, {kMarkStep}, *keys);
    footer = co_await RunAlone(session, {});
  }
  if (!footer || footer->aborted) {
    watches.failed = true;
    co_return;
  }
  if (watches.keys.empty()) watches.partition = session.partition;
  for (WatchedKey& watched : footer->watched) {
    const std::size_t bytes = sizeof(watched) + watched.key.size();
    if (watches.keys.insert(std::move(watched)).second) watches.size_bytes += bytes;
  }
}

void Unwatch(Session& session, Args /*args*/) {
  if (!session.block) {
    session.watches = {};
    session.failed_block = {};
  }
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
