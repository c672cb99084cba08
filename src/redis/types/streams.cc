// The commands for a stream's entries.
#include "redis/types/streams.h"

#include <charconv>

namespace neap::redis {
namespace {

// "~" trims this many at a time, as Redis does.
constexpr std::uint64_t kTrimStep = 100;
constexpr std::uint64_t kUsualTrimLimit = 100 * kTrimStep;

std::optional<std::uint64_t> ParseUnsigned(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

struct Trimming {
  [[nodiscard]] bool wanted() const { return most_entries || least_id; }

  std::optional<std::uint64_t> most_entries;
  std::optional<StreamId> least_id;
  bool roughly = false;
  std::optional<std::uint64_t> limit;
  bool creates = true;
};

// It stops at the first word that is no option.
Result<Trimming> TakeTrimming(Args& words, bool adds) {
  Trimming trimming;
  for (; !words.empty(); words = words.subspan(1)) {
    const bool by_length = IsWord(words[0], "maxlen");
    if (words.size() > 1 && (by_length || IsWord(words[0], "minid"))) {
      if (trimming.wanted()) {
        return Refusal(
            "ERR syntax error, MAXLEN and MINID options at the same time are not compatible");
      }
      trimming.roughly = words.size() > 2 && words[1] == "~";
      words = words.subspan(trimming.roughly || (words.size() > 2 && words[1] == "=") ? 2 : 1);
      if (by_length) {
        NEAP_TRY(ToInteger(words[0]));
        NEAP_LET(trimming.most_entries,
                 ToAtLeast(0, words[0], "ERR The MAXLEN argument must be >= 0."));
      } else {
        NEAP_LET(trimming.least_id, ToId(words[0]));
      }
    } else if (words.size() > 1 && IsWord(words[0], "limit")) {
      words = words.subspan(1);
      NEAP_TRY(ToInteger(words[0]));
      NEAP_LET(trimming.limit, ToAtLeast(0, words[0], "ERR The LIMIT argument must be >= 0."));
    } else if (adds && IsWord(words[0], "nomkstream")) {
      trimming.creates = false;
    } else {
      break;
    }
  }
  return trimming;
}

Result<> Check(const Trimming& trimming, bool adds) {
  if (trimming.limit > 0U && !trimming.wanted()) {
    return Refusal("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
  }
  if (!adds && !trimming.wanted())
    return Refusal("ERR syntax error, XTRIM must be called with a trimming strategy");
  if (trimming.limit && !trimming.roughly) {
    return Refusal("ERR syntax error, LIMIT cannot be used without the special ~ option");
  }
  return {};
}

Task<Result<std::uint64_t>> TrimEntries(Stream& stream, const Trimming& trimming) {
  NEAP_CO_LET(const Ranks all, co_await stream.RanksOf(Shelf::Entries()));
  NEAP_CO_LET(const Ranks young,
              co_await stream.RanksOf(Shelf::Entries(), {trimming.least_id.value_or(StreamId{})}));
  const std::uint64_t kept =
      std::min({all.size(), young.size(), trimming.most_entries.value_or(UINT64_MAX)});
  std::uint64_t count = all.size() - kept;
  if (trimming.roughly) {
    const std::uint64_t limit =
        trimming.limit == 0U ? UINT64_MAX : trimming.limit.value_or(kUsualTrimLimit);
    count = std::min(count, limit);
    if (count < all.size()) count -= count % std::min(kTrimStep, limit);
  }
  NEAP_CO_TRY(co_await stream.Erase({all.first, all.first + count}));
  co_return count;
}

// What XADD is given. Either part may be left to it.
struct NewId {
  static Result<NewId> Parse(std::string_view text) {
    if (text == "*") return NewId{};
    const bool open = text.ends_with("-*") && text.find('-') == text.size() - 2;
    NEAP_LET(const StreamId id, ToId(text.substr(0, text.size() - (open ? 2 : 0))));
    return NewId{id.milliseconds, open ? std::nullopt : std::optional(id.sequence)};
  }

  [[nodiscard]] Result<StreamId> After(StreamId last, engine::Expiry now) const {
    const std::optional<StreamId> next = last.Next();
    if (!next)
      return Refusal("ERR The stream has exhausted the last possible ID, unable to add more items");
    if (!milliseconds)
      return std::max(*next, {static_cast<std::uint64_t>(now.time_since_epoch().count())});
    const StreamId id{*milliseconds,
                      sequence.value_or(milliseconds == last.milliseconds ? last.sequence + 1 : 0)};
    if (id > last) return id;
    return Refusal(
        "ERR The ID specified in XADD is equal or smaller than the target stream top item");
  }

  std::optional<std::uint64_t> milliseconds;
  std::optional<std::uint64_t> sequence;
};

Task<Result<>> Add(Call& call) {
  Args words = call.args.subspan(2);
  NEAP_CO_LET(const Trimming trimming, TakeTrimming(words, /*adds=*/true));
  NEAP_CO_LET(const NewId wanted, NewId::Parse(words.empty() ? "*" : words[0]));
  NEAP_CO_TRY(Check(trimming, /*adds=*/true));
  if (words.size() < 3 || words.size() % 2 == 0) co_return WrongArity("xadd");
  if (wanted.milliseconds == 0U && wanted.sequence == 0U) {
    co_return Refusal("ERR The ID specified in XADD must be greater than 0-0");
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  if (!stream.existed() && !trimming.creates) {
    call.reply.Null();
    co_return {};
  }
  std::size_t bytes = 0;
  for (const std::string_view word : words) bytes += sizeof(std::string_view) + word.size();
  Meter::Loan loan(call.meter);
  NEAP_CO_TRY(loan.Resize(2 * bytes));
  NEAP_CO_LET(Stream::Summary summary, co_await stream.GetSummary());
  // By the slower of two clocks, a new entry could look old enough to trim.
  NEAP_CO_LET(const auto now, wanted.milliseconds ? call.PeekTime() : call.LifeStart());
  NEAP_CO_LET(summary.last, wanted.After(summary.last, now));
  ++summary.added;
  NEAP_CO_TRY(co_await stream.Put(Shelf::Entries().KeyOf(summary.last),
                                  Encode(Stream::Words(words.begin() + 1, words.end()))));
  NEAP_CO_TRY(co_await stream.PutSummary(summary));
  if (trimming.wanted()) NEAP_CO_TRY(co_await TrimEntries(stream, trimming));
  call.reply.Bulk(TextOf(summary.last));
  co_return co_await stream.Save();
}

Task<Result<>> Trim(Call& call) {
  Args words = call.args.subspan(2);
  NEAP_CO_LET(const Trimming trimming, TakeTrimming(words, /*adds=*/false));
  if (!words.empty()) co_return SyntaxError();
  NEAP_CO_TRY(Check(trimming, /*adds=*/false));
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  NEAP_CO_LET(const std::uint64_t count, co_await TrimEntries(stream, trimming));
  call.reply.Integer(count);
  co_return co_await stream.Save();
}

Task<Result<>> Length(Call& call) {
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  NEAP_CO_TRY(co_await stream.CheckMended());
  NEAP_CO_LET(const Ranks ranks, co_await stream.RanksOf(Shelf::Entries()));
  co_return call.Answer(ranks.size());
}

template <Direction Way>
Task<Result<>> Range(Call& call) {
  constexpr bool kUp = Way == Direction::kUp;
  NEAP_CO_LET(const Ids ids, ToIds(call.args[kUp ? 2 : 3], call.args[kUp ? 3 : 2]));
  std::int64_t count = INT64_MAX;
  for (Args words = call.args.subspan(4); !words.empty(); words = words.subspan(2)) {
    if (words.size() < 2 || !IsWord(words[0], "count")) co_return SyntaxError();
    NEAP_CO_LET(count, ToInteger(words[1]));
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  if (stream.existed() && count <= 0) {
    call.reply.NullArray();
    co_return {};
  }
  NEAP_CO_LET(const Ranks ranks, co_await stream.RanksOf(Shelf::Entries(), ids));
  co_return co_await ReplyEntries(call, stream, Leading(ranks, Way, count), Way);
}

Task<Result<>> Delete(Call& call) {
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  if (!stream.existed()) co_return call.Answer(0);
  NEAP_CO_LET(Stream::Summary summary, co_await stream.GetSummary());
  std::size_t deleted = 0;
  for (const std::string_view word : call.args.subspan(2)) {
    NEAP_CO_LET(const StreamId id, ToId(word));
    NEAP_CO_LET(const bool there, co_await stream.Remove(Shelf::Entries().KeyOf(id)));
    if (!there) continue;
    summary.greatest_deleted = std::max(summary.greatest_deleted, id);
    ++deleted;
  }
  if (deleted > 0) NEAP_CO_TRY(co_await stream.PutSummary(summary));
  call.reply.Integer(deleted);
  co_return co_await stream.Save();
}

Task<Result<>> SetId(Call& call) {
  NEAP_CO_LET(const StreamId id, ToId(call.args[2]));
  std::optional<std::uint64_t> added;
  StreamId deleted;
  for (Args words = call.args.subspan(3); !words.empty(); words = words.subspan(2)) {
    if (words.size() > 1 && IsWord(words[0], "entriesadded")) {
      NEAP_CO_TRY(ToInteger(words[1]));
      NEAP_CO_LET(added, ToAtLeast(0, words[1], "ERR entries_added must be positive"));
    } else if (words.size() > 1 && IsWord(words[0], "maxdeletedid")) {
      NEAP_CO_LET(deleted, ToId(words[1]));
      if (id < deleted)
        co_return Refusal(
            "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id");
    } else {
      co_return SyntaxError();
    }
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  if (!stream.existed()) co_return Refusal("ERR no such key");
  NEAP_CO_LET(const Extent extent, co_await Extent::Of(stream));
  if (id < extent.summary.greatest_deleted) {
    co_return Refusal(
        "ERR The ID specified in XSETID is smaller than current max_deleted_entry_id");
  }
  NEAP_CO_LET(const Ranks earlier, co_await stream.RanksOf(Shelf::Entries(), {{}, id}));
  if (earlier.size() < extent.entries.size()) {
    co_return Refusal("ERR The ID specified in XSETID is smaller than the target stream top item");
  }
  if (added && *added < extent.entries.size()) {
    co_return Refusal(
        "ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  NEAP_CO_TRY(co_await stream.PutSummary(
      {id, deleted != StreamId{} ? deleted : extent.summary.greatest_deleted,
       added.value_or(extent.summary.added)}));
  call.reply.Ok();
  co_return co_await stream.Save();
}

}  // namespace

Result<StreamId> ToId(std::string_view text, std::uint64_t sequence) {
  const std::size_t dash = text.find('-');
  const auto first = ParseUnsigned(text.substr(0, dash));
  const auto second =
      dash == std::string_view::npos ? sequence : ParseUnsigned(text.substr(dash + 1));
  if (first && second) return StreamId{*first, *second};
  return Refusal("ERR Invalid stream ID specified as stream command argument");
}

Result<Ids> ToIds(std::string_view first, std::string_view last) {
  const auto bound = [](std::string_view text, bool is_end) -> Result<StreamId> {
    if (text == "-" || text == "+") return text == "-" ? StreamId{} : StreamId::Greatest();
    const bool excluded = text.starts_with('(');
    NEAP_LET(const StreamId id, ToId(text.substr(excluded ? 1 : 0), is_end ? UINT64_MAX : 0));
    if (const auto inside = !excluded ? id : is_end ? id.Previous() : id.Next()) return *inside;
    return Fail(ErrorKind::kInvalid, "ERR invalid {} ID for the interval",
                is_end ? "end" : "start");
  };
  Ids ids;
  NEAP_LET(ids.first, bound(first, false));
  NEAP_LET(ids.last, bound(last, true));
  return ids;
}

std::string TextOf(StreamId id) { return fmt::format("{}-{}", id.milliseconds, id.sequence); }

bool ReplyEntry(Call& call, StreamId id, const Stream::Words& words) {
  call.reply.Array(2);
  call.reply.Bulk(TextOf(id));
  call.reply.Array(words.size());
  return std::ranges::all_of(words,
                             [&call](std::string_view word) { return call.ReplyBytes(word); });
}

Task<Result<>> ReplyEntries(Call& call, Stream& stream, Ranks ranks, Direction direction) {
  const Shelf entries = Shelf::Entries();
  call.reply.Array(ranks.size());
  co_return co_await stream.ForEach(ranks, direction, [&](const Item& item) {
    return ReplyEntry(call, entries.IdOf(item), Stream::Parse<Stream::Words>(item.value));
  });
}

Task<Result<Extent>> Extent::Of(Stream& stream) {
  Extent extent;
  NEAP_CO_LET(extent.summary, co_await stream.GetSummary());
  NEAP_CO_LET(extent.entries, co_await stream.RanksOf(Shelf::Entries()));
  if (extent.entries.size() == 0) co_return extent;
  NEAP_CO_LET(const Item first, co_await stream.At(extent.entries.first));
  extent.first = Shelf::Entries().IdOf(first);
  co_return extent;
}

std::optional<std::uint64_t> Extent::AddedThrough(StreamId id) const {
  if (summary.added == 0 || id == summary.last || (entries.size() == 0 && id < summary.last))
    return summary.added;
  if (id > summary.last || id > first || HasHolesFrom({})) return std::nullopt;
  return summary.added - entries.size() + (id == first ? 1 : 0);
}

bool Extent::HasHolesFrom(StreamId id) const {
  return entries.size() > 0 && std::max(first, id) <= summary.greatest_deleted;
}

std::span<const DataCommand> StreamCommands() {
  using enum Access;
  constexpr Keys kOne = Keys::kFirst;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"xadd", -5, kGrow, kOne}, Add},
      {{"xtrim", -4, kRestate, kOne}, Trim},
      {{"xlen", 2, kRead, kOne}, Length},
      {{"xrange", -4, kRead, kOne}, Range<Direction::kUp>},
      {{"xrevrange", -4, kRead, kOne}, Range<Direction::kDown>},
      {{"xdel", -3, kRestate, kOne}, Delete},
      {{"xsetid", -3, kRestate, kOne}, SetId},
  });
  return kCommands;
}

}  // namespace neap::redis
