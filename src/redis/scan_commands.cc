// SCAN and DBSIZE: the data commands that keep their place on the client's host.
#include <charconv>

#include "redis/session_commands.h"

namespace neap::redis {
namespace {

void Scan(Session& session, Args args) {
  std::uint64_t cursor = 0;
  const auto [end, error] = std::from_chars(args[1].begin(), args[1].end(), cursor);
  if (error != std::errc() || end != args[1].end()) {
    return session.reply().Error("ERR invalid cursor");
  }
  Cursors& cursors = session.commons.cursors;
  const std::optional<std::string> start =
      cursor == 0 ? "" : cursors.Use(session.tenant->id(), session.profile.family, cursor);
  if (!start) {
    return session.reply().Error(
        "ERR invalid cursor: it has expired, or is from another host or column family; start again "
        "from 0");
  }
  AddRead(session, {kScanStep, std::to_string(cursors.Draw()), *start}, args.subspan(2));
}

Task<> DbSize(Session& session, Args args) {
  if (session.block) co_return AddRead(session, {}, args);
  if (const auto keys = co_await CountKeys(session, session.profile.family))
    session.reply().Integer(*keys);
}

}  // namespace

// One batch for each page, so that no count is too long for a request. See engine/census.h.
Task<std::optional<std::uint64_t>> CountKeys(Session& session, FamilyIndex family,
                                             std::vector<std::string_view> step) {
  std::uint64_t keys = 0;
  step.emplace_back();
  for (std::optional<std::string> next = ""; next;) {
    step.back() = *next;
    session.batch.Add(Access::kRead, family, step);
    auto footer = co_await RunAlone(session, {});
    if (!footer) co_return std::nullopt;
    keys += footer->tally.keys;
    next = std::move(footer->tally.next);
  }
  co_return keys;
}

std::span<const SessionCommand> ScanCommands() {
  static constexpr auto kCommands = std::to_array<SessionCommand>({
      {{"scan", -2, Access::kRead}, Scan},
      {{"dbsize", 1, Access::kRead}, DbSize},
  });
  return kCommands;
}

}  // namespace neap::redis
