// SCAN and DBSIZE: the data commands that keep their place on the client's host.
#include <charconv>

#include "base/codec.h"
#include "base/rare.h"
#include "redis/arguments.h"
#include "redis/blocking.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

std::optional<std::uint64_t> ParseCursor(std::string_view text) {
  std::uint64_t cursor = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), cursor);
  return error == std::errc() && end == text.end() ? std::optional(cursor) : std::nullopt;
}

// Copies one that another host has given out, if the primary or the host that drew it has it.
Task<Result<>> FetchCursor(Session& session, std::uint64_t cursor) {
  Cursors& cursors = session.commons.backend.cursors();
  const DbId tenant = session.tenant->id();
  const Bookmark wanted{cursor, session.profile.family};
  if (cursor == 0 || cursors.Use(tenant, wanted.family, cursor) ||
      session.commons.runtime.format() < Format::kV6) {
    co_return {};
  }
  Rare<"redis: the primary is asked for a cursor">();
  NEAP_CO_LET(Aside answer,
              co_await RunAside(*session.tenant, Access::kRead, kFindCursorStep, Encode(wanted)));
  for (Bookmark& bookmark : answer.footer.bookmarks) cursors.Save(tenant, std::move(bookmark));
  if (answer.footer.bookmarks.empty())
    co_await session.commons.backend.FetchCursor(tenant, wanted.family, cursor);
  co_return {};
}

Task<> Scan(Session& session, Args args) {
  const Result<> fetched = co_await FetchCursor(session, ParseCursor(args[1]).value_or(0));
  if (!fetched) co_return session.reply().Error(NotDone(fetched.error()));
  if (const Result<> added = AddScan(session, args); !added)
    session.reply().Error(added.error().message);
}

Task<> DbSize(Session& session, Args args) {
  if (session.block) co_return AddRead(session, {}, args);
  if (const auto keys = co_await CountKeys(session, session.profile.family))
    session.reply().Integer(*keys);
}

}  // namespace

Result<> AddScan(Session& session, Args args) {
  const std::optional<std::uint64_t> cursor = ParseCursor(args[1]);
  if (!cursor) return Refusal("ERR invalid cursor");
  Cursors& cursors = session.commons.backend.cursors();
  const std::optional<Bookmark> bookmark =
      cursor == 0 ? Bookmark{} : cursors.Use(session.tenant->id(), session.profile.family, *cursor);
  if (!bookmark) {
    return Refusal(
        "ERR invalid cursor: it has been forgotten, or is from another column family; start again "
        "from 0");
  }
  session.scanned_slots.reset();
  if (session.cluster_client && cursor != 0)
    session.scanned_slots = bookmark->slots.value_or(SlotSet::All());
  // A primary of version 0.5 takes this for the new cursor.
  const bool old = session.commons.runtime.format() < Format::kV6;
  AddRead(session, {kScanStep, std::to_string(old ? cursors.Draw() : *cursor), bookmark->next_key},
          args.subspan(2));
  return {};
}

// One batch for each page, so that no count is too long for a request. See engine/census.h.
Task<std::optional<std::uint64_t>> CountKeys(Session& session, FamilyIndex family) {
  engine::Tally tally{.next = ""};
  while (tally.next) {
    session.batch.Add(Access::kRead, family,
                      std::array<std::string_view, 2>{kCountStep, *tally.next});
    auto footer = co_await RunAlone(session, {});
    if (!footer) co_return std::nullopt;
    tally.Add(footer->tally);
  }
  session.seat.presence().statistics->counts[session.cluster_client ? 1 : 0][family] = {
      tally, session.commons.runtime.Now()};
  co_return tally.keys;
}

std::span<const SessionCommand> ScanCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"scan", -2, Access::kRead}, Scan},
      {{"dbsize", 1, Access::kRead}, DbSize},
  });
  return kCommands;
}

}  // namespace neap::redis
