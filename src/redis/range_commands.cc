// The commands that go through keys in order.
#include "redis/data_commands.h"
#include "redis/glob.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

constexpr std::size_t kPageKeys = 1024;
// Going past a deleted key is that much cheaper than listing one.
constexpr std::size_t kDeadKeysPerVisit = 8;
// SCAN may return fewer keys than COUNT asks for, so it stops here.
constexpr std::size_t kMaxScanKeys = 16 * kKiB;

// Collects the items of an array whose length is not known until the end.
struct Listing {
  void Add(std::string_view item) {
    Writer(resp, Protocol::kResp2).Bulk(item);
    ++items;
  }
  void WriteTo(Writer& reply) const {
    reply.Array(items);
    reply.Raw(resp);
  }

  std::string resp;
  std::size_t items = 0;
};

// Reads one page, and moves the range past it. Leaves no range once it is exhausted.
Task<Result<engine::Page>> NextPage(Call& call, std::optional<engine::KeyRange>& range,
                                    std::size_t limit, engine::Contents contents) {
  limit = std::min(limit, kPageKeys);
  NEAP_CO_LET(engine::Page page,
              co_await call.transaction.Scan(call.family, *range, limit, contents));
  call.keys_visited += page.items.size() + page.dead_keys / kDeadKeysPerVisit;
  if (page.next) {
    range->start = *page.next;
  } else {
    range.reset();
  }
  co_return page;
}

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

Result<> TooManyKeys(Call& call, std::string_view advice) {
  return call.Refuse(
      fmt::format("ERR one command may go through {} keys at most: {}", kMaxKeysVisited, advice));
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
  std::optional range = GivenRange(call);
  Listing listing;
  while (range && limit > 0) {
    // Only keys that it returns count, or no LIMIT could get past a long run of deleted ones.
    if (listing.items / 2 > kMaxKeysVisited) co_return TooManyKeys(call, "give a LIMIT");
    NEAP_CO_LET(const engine::Page page,
                co_await NextPage(call, range, limit, engine::Contents::kKeysAndValues));
    for (const auto& [key, value] : page.items) {
      if (!call.Fits(listing.resp.size() + key.size() + value.size())) co_return {};
      listing.Add(key.view());
      listing.Add(value.view());
    }
    limit -= page.items.size();
  }
  listing.WriteTo(call.reply);
  co_return {};
}

Task<Result<>> DelRange(Call& call) {
  call.written_bytes += call.args[1].size() + call.args[2].size();
  call.transaction.DeleteRange(call.family, GivenRange(call));
  call.reply.Ok();
  co_return {};
}

Task<Result<>> FlushDb(Call& call) {
  const Args mode = call.args.subspan(1);
  if (mode.size() > 1 || (!mode.empty() && !IsWord(mode[0], "sync") && !IsWord(mode[0], "async"))) {
    co_return call.Refuse(kSyntaxError);
  }
  call.transaction.DeleteRange(call.family, {});
  call.reply.Ok();
  co_return {};
}

struct ScanOptions {
  std::string_view pattern = "*";
  std::size_t count = 10;
  bool wants_strings = true;
};

// The error is a reply for the client.
Result<ScanOptions> ParseScanOptions(Args words) {
  const Failure syntax_error = Fail(ErrorKind::kInvalid, "{}", kSyntaxError);
  ScanOptions options;
  for (; words.size() >= 2; words = words.subspan(2)) {
    if (IsWord(words[0], "match")) {
      options.pattern = words[1];
    } else if (IsWord(words[0], "type")) {
      options.wants_strings = IsWord(words[1], "string");
    } else if (IsWord(words[0], "count")) {
      const auto count = ParseInteger(words[1]);
      if (!count) return Fail(ErrorKind::kInvalid, "{}", kNotAnInteger);
      if (*count < 1) return syntax_error;
      options.count = std::min<std::size_t>(*count, kMaxScanKeys);
    } else {
      return syntax_error;
    }
  }
  if (!words.empty()) return syntax_error;
  return options;
}

// Lists the matches among the next `count` keys, or fewer if they take more than `max_bytes`.
Task<Result<Listing>> ListMatches(Call& call, std::optional<engine::KeyRange>& range,
                                  const Glob& glob, std::size_t count, std::size_t max_bytes) {
  Listing listing;
  const std::size_t until = call.keys_visited + count;
  while (range && call.keys_visited < until && listing.resp.size() <= max_bytes) {
    NEAP_CO_LET(const engine::Page page,
                co_await NextPage(call, range, until - call.keys_visited, engine::Contents::kKeys));
    for (const auto& item : page.items) {
      if (glob.Matches(item.key.view())) listing.Add(item.key.view());
    }
  }
  co_return listing;
}

Task<Result<>> ScanFrom(Call& call) {
  const auto options = ParseScanOptions(call.args.subspan(3));
  if (!options) co_return call.Refuse(options.error().message);
  const Result<Glob> glob = Glob::Compile(options->pattern);
  if (!glob) co_return call.Refuse("ERR " + glob.error().message);

  std::optional range = WithPrefix(call.args[2], glob->prefix());
  if (!options->wants_strings) range->end = "";
  NEAP_CO_LET(const Listing listing,
              co_await ListMatches(call, range, *glob, options->count, kTurnBytes));
  if (!call.Fits(listing.resp.size())) co_return {};
  if (range) {
    const std::uint64_t cursor = ParseInteger(call.args[1]).value_or(0);
    call.footer.bookmarks.push_back({cursor, call.family, std::move(range->start)});
  }
  call.reply.Array(2);
  call.reply.Bulk(range ? call.args[1] : "0");
  listing.WriteTo(call.reply);
  co_return {};
}

Task<Result<>> ListKeys(Call& call) {
  const Result<Glob> glob = Glob::Compile(call.args[1]);
  if (!glob) co_return call.Refuse("ERR " + glob.error().message);
  std::optional range = WithPrefix("", glob->prefix());
  NEAP_CO_LET(const Listing listing,
              co_await ListMatches(call, range, *glob, kMaxKeysVisited, kMaxMessageBytes));
  if (!call.Fits(listing.resp.size())) co_return {};
  if (range) co_return TooManyKeys(call, "use SCAN");
  listing.WriteTo(call.reply);
  co_return {};
}

Task<Result<>> CountFrom(Call& call) {
  NEAP_CO_LET(call.footer.tally,
              co_await call.transaction.Count(call.family, std::string(call.args[1])));
  co_return {};
}

// Only inside MULTI. Elsewhere the session counts page by page, and writers get in between.
Task<Result<>> DbSize(Call& call) {
  std::size_t keys = 0;
  for (std::optional<std::string> next = ""; next;) {
    if (call.keys_visited > kMaxKeysVisited) co_return TooManyKeys(call, "count outside MULTI");
    NEAP_CO_LET(engine::Tally tally, co_await call.transaction.Count(call.family, *next));
    keys += tally.keys;
    call.keys_visited += tally.keys;
    next = std::move(tally.next);
  }
  co_return call.Answer(keys);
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
      {{kCountStep, 2, Access::kRead}, CountFrom},
      {{"dbsize", 1, Access::kRead}, DbSize},
  });
  return kSteps;
}

}  // namespace neap::redis
