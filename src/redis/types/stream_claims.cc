// The commands for entries that a group has delivered, and that are yet to be acknowledged.
#include "redis/types/streams.h"

namespace neap::redis {
namespace {

using std::chrono::milliseconds;

Task<Result<>> Acknowledge(Call& call) {
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  NEAP_CO_LET(const auto group,
              co_await stream.Get<Stream::Group>(Shelf::Groups().KeyOf(call.args[2])));
  if (!group) co_return call.Answer(0);
  std::size_t count = 0;
  for (const std::string_view word : call.args.subspan(3)) {
    NEAP_CO_LET(const StreamId id, ToId(word));
    NEAP_CO_LET(const bool pending, co_await stream.Acknowledge(call.args[2], id));
    count += pending ? 1 : 0;
  }
  call.reply.Integer(count);
  co_return co_await stream.Save();
}

// Puts an array's size before its items, which begin at `start`.
void EndArray(Call& call, std::size_t start, std::size_t items) {
  std::string header;
  Writer(header, Protocol::kResp2).Array(items);
  call.reply.Insert(start, header);
}

Task<Result<>> Summarize(Call& call, Stream& stream, std::string_view group) {
  NEAP_CO_TRY(co_await stream.CheckMended());
  const Shelf shelf = Shelf::Pendings(group);
  NEAP_CO_LET(const Ranks all, co_await stream.RanksOf(shelf));
  call.reply.Array(4);
  call.reply.Integer(all.size());
  if (all.size() == 0) {
    call.reply.Null();
    call.reply.Null();
    call.reply.NullArray();
    co_return {};
  }
  for (const std::uint64_t rank : {all.first, all.end - 1}) {
    NEAP_CO_LET(const Item item, co_await stream.At(rank));
    call.reply.Bulk(TextOf(shelf.IdOf(item)));
  }
  const Shelf names = Shelf::Consumers(group);
  NEAP_CO_LET(const Ranks consumers, co_await stream.RanksOf(names));
  const std::size_t start = call.reply.position();
  std::size_t listed = 0;
  for (std::uint64_t rank = consumers.first; rank < consumers.end && call.Fits(1); ++rank) {
    NEAP_CO_LET(const Item item, co_await stream.At(rank));
    NEAP_CO_LET(const Ranks own,
                co_await stream.RanksOf(Shelf::Pendings(group, names.NameOf(item))));
    if (own.size() == 0) continue;
    call.reply.Bulks(std::array{std::string(names.NameOf(item)), std::to_string(own.size())});
    ++listed;
  }
  EndArray(call, start, listed);
  co_return {};
}

Task<Result<>> ListPending(Call& call) {
  Args words = call.args.subspan(3);
  if (!words.empty() && (words.size() < 3 || words.size() > 6)) co_return SyntaxError();
  std::int64_t least_idle = 0;
  if (!words.empty() && IsWord(words[0], "idle")) {
    NEAP_CO_LET(least_idle, ToInteger(words[1]));
    words = words.subspan(2);
    if (words.size() < 3) co_return SyntaxError();
  }
  NEAP_CO_LET(const std::int64_t count, words.empty() ? 0 : ToInteger(words[2]));
  NEAP_CO_LET(const Ids ids, words.empty() ? Ids() : ToIds(words[0], words[1]));
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  NEAP_CO_TRY(co_await GetGroup(stream, call.key(), call.args[2]));
  if (words.empty()) co_return co_await Summarize(call, stream, call.args[2]);

  const Shelf shelf =
      Shelf::Pendings(call.args[2], words.size() > 3 ? std::optional(words[3]) : std::nullopt);
  NEAP_CO_LET(const Ranks ranks, count > 0 ? co_await stream.RanksOf(shelf, ids) : Ranks());
  std::int64_t listed = 0;
  NEAP_CO_TRY(co_await stream.ForEach(ranks, Direction::kUp, [&](const Item& item) {
    const auto pending = Stream::Parse<Stream::Pending>(item.value);
    const std::int64_t idle = IdleTime(call, pending.delivered).count();
    if (idle < least_idle) return true;
    call.reply.Array(4);
    call.reply.Bulk(TextOf(shelf.IdOf(item)));
    if (!call.ReplyBytes(pending.consumer)) return false;
    call.reply.Integer(idle);
    call.reply.Integer(pending.deliveries);
    return ++listed < count;
  }));
  EndArray(call, call.reply_start, listed);
  co_return {};
}

// Of XCLAIM or XAUTOCLAIM, whose first arguments are a key, a group and a consumer.
struct Claim {
  enum class Outcome : std::uint8_t { kLeft, kClaimed, kDeleted };

  // Replies with the entry if it claims it.
  Task<Result<Outcome>> Try(Call& call, Stream& stream, StreamId id) const {
    const std::string_view group = call.args[2];
    NEAP_CO_LET(auto pending,
                co_await stream.Get<Stream::Pending>(Shelf::Pendings(group).KeyOf(id)));
    NEAP_CO_LET(const auto words, co_await stream.Get<Stream::Words>(Shelf::Entries().KeyOf(id)));
    if (!words && !(pending && takes_deleted)) {
      NEAP_CO_TRY(co_await stream.Acknowledge(group, id));
      co_return Outcome::kDeleted;
    }
    if (pending ? IdleTime(call, pending->delivered) < least_idle : !forces)
      co_return Outcome::kLeft;
    const std::uint64_t count = (pending ? pending->deliveries : 1) + (only_ids ? 0 : 1);
    NEAP_CO_TRY(co_await See(call, stream, group, call.args[3]));
    NEAP_CO_TRY(co_await stream.Assign(
        group, id, {call.args[3], delivered, deliveries < 0 ? count : deliveries}));
    only_ids || !words ? call.ReplyBytes(TextOf(id)) : ReplyEntry(call, id, *words);
    co_return Outcome::kClaimed;
  }

  engine::Expiry delivered;
  milliseconds least_idle{};
  std::int64_t deliveries = -1;
  bool forces = false;
  bool only_ids = false;
  bool takes_deleted = false;
  StreamId last;
};

Result<std::int64_t> ToArgument(std::string_view text, std::string_view name,
                                std::string_view command) {
  return ToAtLeast(INT64_MIN, text, fmt::format("ERR Invalid {} argument for {}", name, command));
}

Result<> ParseClaimOptions(Args words, Claim& claim) {
  const std::int64_t now = claim.delivered.time_since_epoch().count();
  std::int64_t time = now;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const auto is = [&](std::string_view name) {
      return IsWord(words[i], name) && i + 1 < words.size();
    };
    if (IsWord(words[i], "force")) {
      claim.forces = true;
    } else if (IsWord(words[i], "justid")) {
      claim.only_ids = true;
    } else if (is("idle")) {
      NEAP_LET(const std::int64_t idle, ToArgument(words[++i], "IDLE option", "XCLAIM"));
      time = now - std::max<std::int64_t>(idle, 0);
    } else if (is("time")) {
      NEAP_LET(time, ToArgument(words[++i], "TIME option", "XCLAIM"));
    } else if (is("retrycount")) {
      NEAP_LET(claim.deliveries, ToArgument(words[++i], "RETRYCOUNT option", "XCLAIM"));
    } else if (is("lastid")) {
      NEAP_LET(claim.last, ToId(words[++i]));
    } else {
      return Fail(ErrorKind::kInvalid, "ERR Unrecognized XCLAIM option '{}'", Excerpt(words[i]));
    }
  }
  if (time >= 0 && time < now) claim.delivered = engine::Expiry(milliseconds(time));
  return {};
}

template <bool TakesDeleted>
Task<Result<>> ClaimThese(Call& call) {
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  NEAP_CO_LET(const Stream::Group group, co_await GetGroup(stream, call.key(), call.args[2]));
  NEAP_CO_LET(const std::int64_t idle, ToArgument(call.args[4], "min-idle-time", "XCLAIM"));
  Claim claim{call.now(), milliseconds(idle)};
  claim.takes_deleted = TakesDeleted;
  const Args words = call.args.subspan(5);
  const auto options =
      std::ranges::find_if(words, [](std::string_view word) { return !ToId(word); });
  NEAP_CO_TRY(ParseClaimOptions({options, words.end()}, claim));
  if (claim.last > group.last) {
    NEAP_CO_TRY(co_await stream.Put(Shelf::Groups().KeyOf(call.args[2]),
                                    Encode(Stream::Group{claim.last, group.read})));
  }
  std::size_t claimed = 0;
  for (auto word = words.begin(); word != options && !call.out_of_room; ++word) {
    NEAP_CO_LET(const auto outcome, co_await claim.Try(call, stream, ToId(*word).value()));
    claimed += outcome == Claim::Outcome::kClaimed ? 1 : 0;
  }
  EndArray(call, call.reply_start, claimed);
  co_return co_await stream.Save();
}

Task<Result<>> ClaimIdle(Call& call) {
  constexpr std::int64_t kTriesForEach = 10;
  constexpr std::string_view kBadCount = "ERR COUNT must be > 0";
  NEAP_CO_LET(const std::int64_t idle, ToArgument(call.args[4], "min-idle-time", "XAUTOCLAIM"));
  NEAP_CO_LET(Ids rest, ToIds(call.args[5], "+"));
  Claim claim{call.now(), milliseconds(idle)};
  std::int64_t count = 100;
  for (std::size_t i = 6; i < call.args.size(); ++i) {
    if (IsWord(call.args[i], "justid")) {
      claim.only_ids = true;
    } else if (IsWord(call.args[i], "count") && i + 1 < call.args.size()) {
      NEAP_CO_LET(count, ToAtLeast(1, call.args[++i], kBadCount));
      if (count > INT64_MAX / std::int64_t{sizeof(StreamId)}) co_return Refusal(kBadCount);
    } else {
      co_return SyntaxError();
    }
  }
  NEAP_CO_LET(Stream stream, co_await OpenStream(call, call.key()));
  NEAP_CO_TRY(co_await GetGroup(stream, call.key(), call.args[2]));

  const Shelf shelf = Shelf::Pendings(call.args[2]);
  std::size_t claimed = 0;
  std::vector<std::string> deleted;
  StreamId next;  // Zero at the end.
  for (std::int64_t tries = count * kTriesForEach; !call.out_of_room; --tries) {
    NEAP_CO_LET(const Ranks ranks, co_await stream.RanksOf(shelf, rest));
    if (ranks.size() == 0) break;
    NEAP_CO_LET(const Item item, co_await stream.At(ranks.first));
    const StreamId id = shelf.IdOf(item);
    if (tries == 0 || std::cmp_equal(claimed + deleted.size(), count)) {
      next = id;
      break;
    }
    NEAP_CO_LET(const auto outcome, co_await claim.Try(call, stream, id));
    if (outcome == Claim::Outcome::kDeleted) deleted.push_back(TextOf(id));
    claimed += outcome == Claim::Outcome::kClaimed ? 1 : 0;
    if (id == StreamId::Greatest()) break;
    rest.first = id.Next().value_or(id);
  }
  EndArray(call, call.reply_start, claimed);
  std::string start;
  Writer writer(start, Protocol::kResp2);
  writer.Array(3);
  writer.Bulk(TextOf(next));
  call.reply.Insert(call.reply_start, start);
  call.reply.Array(deleted.size());
  for (const std::string& id : deleted) call.ReplyBytes(id);
  co_return co_await stream.Save();
}

}  // namespace

Task<Result<>> ClaimAsBeforeRedis7(Call& call) { return ClaimThese<true>(call); }

std::span<const DataCommand> StreamClaimCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"xack", -4, Access::kRestate, Keys::kFirst}, Acknowledge},
      {{"xpending", -3, Access::kRead, Keys::kFirst}, ListPending},
      {{"xclaim", -6, Access::kRestate, Keys::kFirst}, ClaimThese<false>},
      {{"xautoclaim", -6, Access::kRestate, Keys::kFirst}, ClaimIdle},
  });
  return kCommands;
}

}  // namespace neap::redis
