// XREAD and XREADGROUP.
#include "base/checksum.h"
#include "redis/blocking.h"
#include "redis/types/streams.h"

namespace neap::redis {
namespace {

// As in Redis, for a reader that has had to wait and gave no COUNT.
constexpr std::uint64_t kCountAfterWaiting = 1000;

struct Request {
  std::uint64_t count = UINT64_MAX;
  std::optional<Duration> timeout;
  std::optional<std::string_view> group;
  std::string_view consumer;
  bool acknowledges = true;
  Args keys;
  Args ids;
};

Result<Request> Parse(Args words, bool in_group) {
  const auto only_in_group = [](std::string_view option) {
    return Fail(ErrorKind::kInvalid,
                "ERR The {} option is only supported by XREADGROUP. You called XREAD instead.",
                option);
  };
  Request request;
  for (; words.size() < 2 || !IsWord(words[0], "streams"); words = words.subspan(1)) {
    if (words.size() > 1 && IsWord(words[0], "block")) {
      words = words.subspan(1);
      NEAP_LET(request.timeout, ToTimeout(words[0], kMilliseconds));
    } else if (words.size() > 1 && IsWord(words[0], "count")) {
      words = words.subspan(1);
      NEAP_LET(const std::int64_t count, ToInteger(words[0]));
      request.count = count > 0 ? count : UINT64_MAX;
    } else if (words.size() > 2 && IsWord(words[0], "group")) {
      if (!in_group) return only_in_group("GROUP");
      request.group = words[1];
      request.consumer = words[2];
      words = words.subspan(2);
    } else if (!words.empty() && IsWord(words[0], "noack")) {
      if (!in_group) return only_in_group("NOACK");
      request.acknowledges = false;
    } else {
      return SyntaxError();
    }
  }
  if (words.size() % 2 == 0) {
    return Refusal(
        "ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be "
        "specified.");
  }
  if (in_group && !request.group) return Refusal("ERR Missing GROUP option for XREADGROUP");
  request.keys = words.subspan(1, words.size() / 2);
  request.ids = words.last(words.size() / 2);
  return request;
}

Task<Result<Ranks>> RanksAfter(Stream& stream, Shelf shelf, StreamId id, std::uint64_t count) {
  const std::optional<StreamId> next = id.Next();
  NEAP_CO_LET(const Ranks ranks,
              next ? co_await stream.RanksOf(std::move(shelf), {*next}) : Ranks());
  co_return Leading(ranks, Direction::kUp, count);
}

// A reader that has waited is given a stream that has expired, but a rewrite may have removed its
// pages. That is no damage.
Task<Result<>> CheckNotReaped(Call& call, std::string_view key, Error error) {
  if (error.message != collections::Incomplete().value().message) co_return {};
  NEAP_CO_LET(const Found alive, co_await call.Get(key));
  if (alive) co_return {};
  co_return Refusal("TRYAGAIN what was added expired before it could be read");
}

class Reading {
 public:
  Reading(Call& call, Request request) : call_(call), request_(request) {}

  // The stream with that index in the request.
  Task<Result<>> Read(std::size_t index);
  Task<Result<>> Finish();
  [[nodiscard]] bool answered() const { return answered_ > 0; }
  // Without a group.
  [[nodiscard]] std::uint64_t entries() const { return entries_; }

 private:
  void Begin(std::string_view key);
  Task<Result<>> ReadNew(Stream& stream, std::string_view key, Stream::Group group,
                         std::string_view name);
  Task<Result<>> ReadPending(Stream& stream, std::string_view name, StreamId after);

  Call& call_;
  Request request_;
  std::size_t answered_ = 0;
  std::uint64_t entries_ = 0;
  std::vector<std::string> resolved_;  // What each id meant, since a later "$" would miss entries.
};

void Reading::Begin(std::string_view key) {
  ++answered_;
  if (call_.reply.protocol() == Protocol::kResp2) call_.reply.Array(2);
  call_.ReplyBytes(key);
}

Task<Result<>> Reading::Read(std::size_t index) {
  const std::string_view key = request_.keys[index];
  const std::string_view after = request_.ids[index];
  NEAP_CO_LET(Stream stream, co_await OpenAwaited<Stream>(
                                 call_, key, Type::kStream,
                                 request_.group ? Purpose::kReadInGroup : Purpose::kRead));
  if (const auto name = request_.group) {
    if (call_.resumed && !stream.existed()) {
      co_return Refusal("UNBLOCKED the stream key no longer exists");
    }
    if (call_.resumed) {
      NEAP_CO_LET(const auto kept,
                  co_await stream.Get<Stream::Group>(Shelf::Groups().KeyOf(*name)));
      if (!kept) {
        co_return Refusal("NOGROUP the consumer group this client was blocked on no longer exists");
      }
    }
    NEAP_CO_LET(const auto group,
                co_await GetGroup(stream, key, *name, " in XREADGROUP with GROUP option"));
    if (after == "$") {
      co_return Refusal(
          "ERR The $ ID is meaningless in the context of XREADGROUP: you want to read the history "
          "of this consumer by "
          "specifying a proper ID, or use the > ID to get new messages. The $ ID would just return "
          "an empty result set.");
    }
    if (after == ">") co_return co_await ReadNew(stream, key, group, *name);
    NEAP_CO_LET(const StreamId id, ToId(after));
    Begin(key);
    co_return co_await ReadPending(stream, *name, id);
  }
  if (after == ">") {
    co_return Refusal(
        "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> "
        "<consumer> option.");
  }
  NEAP_CO_LET(const Stream::Summary summary, co_await stream.GetSummary());
  NEAP_CO_LET(const StreamId id, after == "$" ? summary.last : ToId(after));
  resolved_.resize(request_.keys.size());
  resolved_[index] = TextOf(id);
  if (!call_.meter.Take(2 * sizeof(std::string) + resolved_[index].size()))
    co_return Meter::Starved();
  NEAP_CO_LET(const Ranks ranks, co_await RanksAfter(stream, Shelf::Entries(), id, request_.count));
  if (ranks.size() == 0) co_return {};
  Begin(key);
  entries_ += ranks.size();
  co_return co_await ReplyEntries(call_, stream, ranks);
}

// With nothing to deliver it writes nothing, or those that wait would keep waking each other.
Task<Result<>> Reading::ReadNew(Stream& stream, std::string_view key, Stream::Group group,
                                std::string_view name) {
  const Shelf entries = Shelf::Entries();
  NEAP_CO_LET(const Ranks ranks, co_await RanksAfter(stream, entries, group.last, request_.count));
  if (ranks.size() == 0) co_return {};
  Begin(key);
  NEAP_CO_TRY(co_await ReplyEntries(call_, stream, ranks));
  if (call_.out_of_room) co_return {};
  NEAP_CO_LET(const Extent extent, co_await Extent::Of(stream));
  std::vector<StreamId> ids;
  NEAP_CO_TRY(co_await stream.ForEach(ranks, Direction::kUp, [&](const Item& item) {
    ids.push_back(entries.IdOf(item));
    return call_.meter.Take(2 * sizeof(StreamId));
  }));
  NEAP_CO_TRY(co_await See(call_, stream, name, request_.consumer));
  for (const StreamId id : ids) {
    // Counting on is right only if nothing after the group's last was trimmed or deleted.
    const bool counts_on =
        group.read && group.last >= extent.first && !extent.HasHolesFrom(group.last);
    group = {id, counts_on ? *group.read + 1 : extent.AddedThrough(id)};
    if (request_.acknowledges)
      NEAP_CO_TRY(co_await stream.Assign(name, id, {request_.consumer, call_.now(), 1}));
  }
  NEAP_CO_TRY(co_await stream.Put(Shelf::Groups().KeyOf(name), Encode(group)));
  co_return co_await stream.Save();
}

Task<Result<>> Reading::ReadPending(Stream& stream, std::string_view name, StreamId after) {
  NEAP_CO_TRY(co_await See(call_, stream, name, request_.consumer));
  const Shelf shelf = Shelf::Pendings(name, request_.consumer);
  NEAP_CO_LET(const Ranks ranks, co_await RanksAfter(stream, shelf, after, request_.count));
  call_.reply.Array(ranks.size());
  for (std::uint64_t rank = ranks.first; rank < ranks.end && !call_.out_of_room; ++rank) {
    NEAP_CO_LET(const Item item, co_await stream.At(rank));
    const StreamId id = shelf.IdOf(item);
    NEAP_CO_LET(const auto words, co_await stream.Get<Stream::Words>(Shelf::Entries().KeyOf(id)));
    if (!words) {
      call_.reply.Array(2);
      call_.ReplyBytes(TextOf(id));
      call_.reply.NullArray();
      continue;
    }
    ReplyEntry(call_, id, *words);
    const std::uint64_t deliveries = Stream::Parse<Stream::Pending>(item.value).deliveries + 1;
    NEAP_CO_TRY(co_await stream.Assign(name, id, {request_.consumer, call_.now(), deliveries}));
  }
  co_return co_await stream.Save();
}

Task<Result<>> Reading::Finish() {
  if (answered_ > 0) {
    std::string start;
    Writer writer(start, call_.reply.protocol());
    writer.protocol() == Protocol::kResp2 ? writer.Array(answered_) : writer.Map(answered_);
    call_.reply.Insert(call_.reply_start, start);
    co_return {};
  }
  call_.reply.NullArray();
  call_.group = request_.group;
  if (request_.timeout)
    NEAP_CO_TRY(co_await WaitFor(call_, request_.keys, *request_.timeout, /*takes=*/false));
  if (call_.footer.blocked) call_.footer.blocked->last_words = std::move(resolved_);
  co_return {};
}

template <bool InGroup>
Task<Result<>> Read(Call& call) {
  NEAP_CO_LET(Request request, Parse(call.args.subspan(1), InGroup));
  if (call.resumed && request.count == UINT64_MAX) request.count = kCountAfterWaiting;
  std::vector<std::size_t> order = ServingOrder(call, request.keys);
  const auto earlier =
      !InGroup && call.resumed ? call.transaction.EarlierAnswer(*call.resumed) : std::nullopt;
  if (earlier) {
    if (std::erase(order, earlier->stream) > 0) order.insert(order.begin(), earlier->stream);
    request.count = std::min(request.count, earlier->entries);
  }
  Reading reading(call, request);
  for (const std::size_t index : order) {
    const Result<> read = co_await reading.Read(index);
    if (!read && call.resumed)
      NEAP_CO_TRY(co_await CheckNotReaped(call, request.keys[index], read.error()));
    NEAP_CO_TRY(read);
    if (call.out_of_room) break;
    // As in Redis, one that has waited is served from one stream.
    if (!call.resumed || !reading.answered()) continue;
    if (!InGroup && !earlier)
      call.transaction.KeepAnswer({*call.resumed, index, reading.entries()});
    break;
  }
  co_return co_await reading.Finish();
}

}  // namespace

std::span<const DataCommand> StreamReadCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"xread", -4, Access::kRead}, Read<false>, DataCommand::kWaits},
      {{"xreadgroup", -7, Access::kRestate}, Read<true>, DataCommand::kWaits},
  });
  return kCommands;
}

}  // namespace neap::redis
