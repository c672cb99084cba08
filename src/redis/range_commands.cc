// The commands that go through keys in order.
#include "base/codec.h"
#include "redis/cursors.h"
#include "redis/data_commands.h"
#include "redis/glob.h"
#include "redis/info.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

constexpr std::size_t kPageKeys = 1024;
// Going past a deleted key is that much cheaper than listing one.
constexpr std::size_t kDeadKeysPerVisit = 8;

// A listing that goes further than this is worth a batch of its own. Only then can the engine give
// it one moment without holding up writers.
constexpr std::size_t kShortListingKeys = 4 * kKiB;
// Around each item of a reply, as a rule.
constexpr std::size_t kFramingBytes = 8;
constexpr std::size_t kMostFramingBytes = 16;

engine::KeyRange GivenRange(const Call& call) {
  return {std::string(call.args[1]), std::string(call.args[2])};
}

// The keys from `start` on that begin with `prefix`.
engine::KeyRange WithPrefix(std::string_view start, std::string_view prefix) {
  std::optional<std::string> end;
  if (const std::size_t last = prefix.find_last_not_of('\xff'); last != std::string_view::npos) {
    end = prefix.substr(0, last + 1);
    end->back() = static_cast<char>(static_cast<std::uint8_t>(end->back()) + 1);
  }
  return {std::string(std::max(start, prefix)), std::move(end)};
}

Failure TooManyKeys(Call& call, std::string_view advice) {
  call.past_limit = true;
  return Refusal(
      fmt::format("ERR one command may go through {} keys at most: {}", kMaxKeysVisited, advice));
}

// Replies with a flat array.
Task<Result<>> List(Call& call, engine::Query query, std::string_view advice) {
  const bool with_values = query.contents == engine::Contents::kKeysAndValues;
  query.most_visits = call.may_be_left ? kShortListingKeys : kMaxKeysVisited;
  query.most_bytes = call.room_bytes();
  NEAP_CO_LET(engine::Listing listing,
              co_await call.transaction.List(call.family, std::move(query)));
  if (listing.outcome == engine::Listing::Outcome::kTooManyVisits) {
    call.out_of_room = call.may_be_left;
    co_return TooManyKeys(call, advice);
  }
  const std::size_t items = listing.size * (with_values ? 2 : 1);
  if (!call.Fits(listing.size_bytes + items * kFramingBytes)) co_return {};
  call.reply.Reserve(listing.size_bytes + (items + 1) * kMostFramingBytes + kKiB);
  call.reply.Array(items);
  for (engine::Listing::Piece& held : listing.pieces) {
    const engine::Listing::Piece piece = std::move(held);  // Freeing them all would take a while.
    if (listing.pieces.size() > 1 && call.meter.ShouldRest()) co_await call.meter.Rest();
    call.meter.Spend(piece.size_bytes() + piece.size() * kMostFramingBytes);
    piece.ForEach([&](const table::Entry& entry) {
      call.reply.Bulk(entry.key);
      if (with_values) call.reply.Bulk(entry.value);
    });
    call.meter.Give(piece.memory_bytes());
  }
  co_return {};
}

Task<Result<>> Range(Call& call) {
  std::size_t limit = SIZE_MAX;
  if (call.args.size() > 3) {
    if (call.args.size() != 5 || !IsWord(call.args[3], "limit"))
      co_return call.Refuse(kSyntaxError);
    const auto given = ParseInteger(call.args[4]);
    if (!given || *given < 0) co_return call.Refuse(kNotAnInteger);
    limit = *given;
  }
  engine::Query query{
      .range = GivenRange(call), .contents = engine::Contents::kKeysAndValues, .limit = limit};
  co_return co_await List(call, std::move(query), "give a LIMIT");
}

Task<Result<>> DelRange(Call& call) {
  call.transaction.DeleteRange(call.family, GivenRange(call));
  call.reply.Ok();
  co_return {};
}

Task<Result<>> FlushDb(Call& call) {
  if (!IsFlushMode(call.args.subspan(1))) co_return SyntaxError();
  call.transaction.DeleteRange(call.family, {});
  call.reply.Ok();
  co_return {};
}

struct Matches {
  std::string resp;
  std::size_t size = 0;
  std::optional<std::string> next;  // Absent once the range is exhausted.
};

// The matches among the next `count` keys, or fewer if they are long.
Task<Result<Matches>> FindMatches(Call& call, engine::KeyRange range, const Glob& glob,
                                  const ScanOptions& options) {
  const std::size_t count = options.count;
  Matches matches{.next = std::move(range.start)};
  Meter::Loan loan(call.meter);
  for (std::size_t visits = 0;
       matches.next && visits < count && matches.resp.size() < kTurnBytes;) {
    range.start = std::move(*matches.next);
    NEAP_CO_LET(engine::Page page, co_await call.transaction.Scan(
                                       call.family, range, std::min(count - visits, kPageKeys),
                                       engine::Contents::kKeys));
    visits += page.items.size() + page.dead_keys / kDeadKeysPerVisit;
    for (const auto& item : page.items) {
      if (!glob.Matches(item.key.view())) continue;
      if (options.type) {
        NEAP_CO_LET(const Found value, co_await call.Get(item.key.view()));
        if (!value || !IsWord(*options.type, NameOf(collections::TypeOf(*value)))) continue;
      }
      Writer(matches.resp, Protocol::kResp2).Bulk(item.key.view());
      ++matches.size;
    }
    matches.next = std::move(page.next);
    NEAP_CO_TRY(loan.Resize(matches.resp.size()));
  }
  co_return matches;
}

// A script gives its step the new cursor, and a client's host the one that it has used. A batch may
// be run twice, and end elsewhere each time, so each run draws a cursor of its own.
Bookmark PlaceBookmark(Call& call, std::string next_key) {
  const std::uint64_t given = ParseInteger(call.args[1]).value_or(0);
  Bookmark bookmark{given, call.family_number(), std::move(next_key)};
  if (Cursors* const cursors = call.venue.cursors) {
    bookmark.cursor = cursors->Draw();
    if (call.transaction.format() < Format::kV6) return bookmark;
    bookmark.previous = given;
    // One partition's part of a page does not say where the page ends.
    if (call.header.slots == 0) cursors->Save(call.venue.whole, bookmark);
  }
  return bookmark;
}

Task<Result<>> SaveCursor(Call& call) {
  NEAP_CO_LET(Bookmark bookmark, Decode<Bookmark>(Bytes(nullptr, call.args[1])));
  if (call.venue.cursors != nullptr)
    call.venue.cursors->Save(call.venue.whole, std::move(bookmark));
  co_return {};
}

Task<Result<>> FindCursor(Call& call) {
  NEAP_CO_LET(const Bookmark wanted, Decode<Bookmark>(Bytes(nullptr, call.args[1])));
  if (call.venue.cursors == nullptr) co_return {};
  if (auto found = call.venue.cursors->Use(call.venue.whole, wanted.family, wanted.cursor))
    call.footer.bookmarks.push_back(*std::move(found));
  co_return {};
}

Task<Result<>> ScanFrom(Call& call) {
  NEAP_CO_LET(const auto options, ParseScanOptions(call.args.subspan(3), /*takes_type=*/true));
  const Result<Glob> glob = Glob::Compile(options.pattern);
  if (!glob) co_return Refusal("ERR " + glob.error().message);

  engine::KeyRange range = WithPrefix(call.args[2], glob->prefix());
  NEAP_CO_LET(Matches matches, co_await FindMatches(call, std::move(range), *glob, options));
  const std::size_t bookmark_bytes = matches.next ? sizeof(Bookmark) + matches.next->size() : 0;
  if (!call.Fits(matches.resp.size() + bookmark_bytes)) co_return {};
  std::uint64_t cursor = 0;
  if (matches.next) {
    cursor =
        call.footer.bookmarks.emplace_back(PlaceBookmark(call, std::move(*matches.next))).cursor;
    call.footer_bytes += bookmark_bytes;
  }
  call.reply.Array(2);
  call.reply.Bulk(std::to_string(cursor));
  call.reply.Array(matches.size);
  call.reply.Raw(matches.resp);
  co_return {};
}

Task<Result<>> ListKeys(Call& call) {
  const Result<Glob> glob = Glob::Compile(call.args[1]);
  if (!glob) co_return Refusal("ERR " + glob.error().message);
  engine::Query query{.range = WithPrefix("", glob->prefix()),
                      .wants = [&glob](std::string_view key) { return glob->Matches(key); }};
  co_return co_await List(call, std::move(query), "use SCAN");
}

Task<Result<>> CountFrom(Call& call) {
  NEAP_CO_LET(call.footer.tally,
              co_await call.transaction.CountAll(call.family, std::string(call.args[1])));
  co_return {};
}

// Only inside MULTI. Elsewhere the session asks for one page after another.
Task<Result<std::uint64_t>> CountInBlock(Call& call, FamilyIndex family) {
  std::uint64_t keys = 0;
  for (std::optional<std::string> next = ""; next;) {
    if (call.keys_visited > kMaxKeysVisited) co_return TooManyKeys(call, "count outside MULTI");
    NEAP_CO_LET(engine::Tally tally, co_await call.transaction.Count(family, *next));
    keys += tally.keys;
    call.keys_visited += tally.keys;
    next = std::move(tally.next);
  }
  co_return keys;
}

Task<Result<>> DbSize(Call& call) {
  NEAP_CO_LET(const std::uint64_t keys, co_await CountInBlock(call, call.family));
  co_return call.Answer(keys);
}

std::vector<FamilyIndex> AllFamilies(Call& call) {
  std::vector<FamilyIndex> families;
  while (const auto family = call.FamilyNumbered(std::ssize(families))) families.push_back(*family);
  return families;
}

Task<Result<>> CountFamilies(Call& call) {
  NEAP_CO_LET(engine::Tallies tallies, co_await call.transaction.CountFamilies(
                                           AllFamilies(call), std::string(call.args[1])));
  call.footer.tally.next = std::move(tallies.next);
  call.footer.families = std::move(tallies.families);
  co_return {};
}

Task<Result<>> Keyspace(Call& call) {
  const std::vector<FamilyIndex> families = AllFamilies(call);
  engine::Tallies tallies;
  if (call.args.size() > 2) {
    NEAP_CO_LET(tallies,
                co_await call.transaction.CountFamilies(families, std::string(call.args[2])));
    call.footer.tally.next = tallies.next;
    if (tallies.next) co_return {};
  } else {
    for (const FamilyIndex family : families) {
      NEAP_CO_LET(const std::uint64_t keys, co_await CountInBlock(call, family));
      tallies.families.push_back({keys});
    }
  }
  const std::string text = std::string(call.args[1]) + KeyspaceLines(tallies.families);
  if (call.Fits(text.size())) call.reply.Text(text);
  co_return {};
}

}  // namespace

std::span<const DataCommand> RangeCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"range", -3, Access::kRead, Keys::kFirstTwo}, Range},
      {{"delrange", 3, Access::kShrink, Keys::kFirstTwo}, DelRange},
      {{"flushdb", -1, Access::kShrink}, FlushDb},
      {{"keys", 2, Access::kRead}, ListKeys},
  });
  return kCommands;
}

std::span<const DataCommand> RangeSteps() {
  static constexpr auto kSteps = std::to_array<DataCommand>({
      {{kScanStep, -3, Access::kRead}, ScanFrom},
      {{kSaveCursorStep, 2, Access::kRead}, SaveCursor},
      {{kFindCursorStep, 2, Access::kRead}, FindCursor},
      {{kCountStep, 2, Access::kRead}, CountFrom},
      {{kCountFamiliesStep, 2, Access::kRead}, CountFamilies},
      {{kKeyspaceStep, -2, Access::kRead}, Keyspace},
      {{"dbsize", 1, Access::kRead}, DbSize},
  });
  return kSteps;
}

}  // namespace neap::redis
