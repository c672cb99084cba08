#include "redis/pubsub/board.h"

#include <boost/endian/conversion.hpp>
#include <deque>
#include <set>

#include "base/codec.h"
#include "base/rare.h"
#include "redis/glob.h"
#include "redis/limits.h"
#include "redis/pubsub/outbox.h"

namespace neap::redis::pubsub {
namespace {

// Keys of the hidden family: see docs/formats/collections.md.
constexpr char kChannelMark = 'c';
constexpr char kShardChannelMark = 'd';
constexpr std::string_view kPatternsKey = "g";
constexpr std::string_view kLastKey = "l";
constexpr char kMessageMark = 'n';

constexpr std::size_t kPageKeys = 1024;
// One fetch must get through more than all publishers add meanwhile, whomever that is for.
constexpr std::size_t kScannedMessages = 64 * kKiB;
constexpr std::size_t kScannedBytes = 32 * kMiB;
constexpr std::size_t kFetchedBytes = 4 * kMiB;
constexpr std::size_t kMessageBytes = 128;  // Beside its own, on either host.
constexpr std::size_t kPatternCost = 4 * kOperationCost;

struct Interest {
  static constexpr std::size_t kFieldsInV2 = 4;

  std::uint64_t listener = 0;
  std::optional<std::string> pattern;
  std::uint64_t subscribers = 0;
  engine::Expiry until;
  std::optional<DbId> db;  // A copy of the database has its values, but not its listeners.
};
using Interests = std::vector<Interest>;

struct Message {
  static constexpr std::size_t kFieldsInV2 = 3;
  static constexpr std::size_t kFieldsInV5 = 4;
  static constexpr std::size_t kFieldsInV6 = 5;

  std::string_view channel;
  std::string_view text;
  Interests addressees;
  std::optional<std::uint64_t> previous;  // Its number, or zero if that is no longer kept.
  bool sharded = false;
  bool lost = false;  // As in Delivery.
};

std::string ChannelKey(std::string_view channel, bool sharded) {
  return (sharded ? kShardChannelMark : kChannelMark) +
         std::string(channel.substr(0, kMaxChannelBytes + 1));
}

std::string MessageKey(std::uint64_t number) {
  std::string key(1 + sizeof number, kMessageMark);
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]), number);
  return key;
}

auto Get(Call& call, std::string_view key) {
  return call.transaction.Get(call.transaction.hidden_family(), key);
}

void Put(Call& call, std::string_view key, const auto& value, engine::Expiry until) {
  call.transaction.Put(call.transaction.hidden_family(), key, Encode(value), until);
}

engine::Expiry After(engine::Expiry start, Duration life) {
  return start + std::chrono::ceil<std::chrono::milliseconds>(life);
}

Result<Interests> Live(const Call& call, const Bytes& stored) {
  NEAP_LET(Interests interests, Decode<Interests>(stored));
  const DbId db = call.transaction.db();
  std::erase_if(interests, [&](const Interest& each) {
    return each.until <= call.now() || each.db.value_or(db) != db;
  });
  return interests;
}

Task<Result<Interests>> InterestsAt(Call& call, std::string key) {
  NEAP_CO_LET(const Found stored, co_await Get(call, key));
  co_return stored ? Live(call, stored->bytes) : Interests();
}

std::uint64_t Subscribers(const Interests& interests) {
  std::uint64_t count = 0;
  for (const Interest& each : interests) count += each.subscribers;
  return count;
}

// Numbers follow the clock, so they still rise after the last has expired.
Result<std::uint64_t> LastNumber(const Call& call, const Found& stored) {
  if (stored) return Decode<std::uint64_t>(stored->bytes);
  return call.transaction.log_time().time_since_epoch() / 1us;
}

// Puts `mine` in place of the listener's interests at the key that have the same patterns.
Task<Result<>> Restate(Call& call, std::string key, Interests mine) {
  const std::uint64_t listener = mine.front().listener;
  const engine::Expiry until = mine.front().until;
  std::set<std::optional<std::string_view>> patterns;
  for (const Interest& each : mine) patterns.insert(each.pattern);
  NEAP_CO_LET(Interests interests, co_await InterestsAt(call, key));
  std::erase_if(interests, [&](const Interest& each) {
    return each.listener == listener && patterns.contains(each.pattern);
  });
  std::ranges::copy_if(mine, std::back_inserter(interests), &Interest::subscribers);
  if (interests.size() > kMaxInterests) {
    patterns.clear();
    for (const Interest& each : interests) patterns.insert(each.pattern);
    co_return Failure(patterns.size() > kMaxInterests ? TooManyPatterns()
                                                      : TooManyOnSeveralHosts());
  }
  if (interests.empty()) {
    call.transaction.Delete(call.transaction.hidden_family(), key);
  } else {
    // Another's may last longer, if the clocks differed more when it was registered.
    Put(call, key, interests,
        std::max(until, std::ranges::max(interests, {}, &Interest::until).until));
  }
  co_return {};
}

Task<Result<>> Register(Call& call) {
  NEAP_CO_LET(const auto registration, Decode<Registration>(Bytes(nullptr, call.args[1])));
  NEAP_CO_LET(const engine::Expiry start, call.LifeStart());
  Interests patterns;
  for (const auto& [topic, subscribers] : registration.counts) {
    Interest mine{registration.listener, std::nullopt, subscribers, After(start, kRegistrationLife),
                  call.transaction.db()};
    if (topic.is_pattern) {
      mine.pattern = topic.name.substr(0, kMaxChannelBytes);
      patterns.push_back(std::move(mine));
    } else {
      NEAP_CO_TRY(
          co_await Restate(call, ChannelKey(topic.name, topic.sharded), Interests(1, mine)));
    }
  }
  if (!patterns.empty())
    NEAP_CO_TRY(co_await Restate(call, std::string(kPatternsKey), std::move(patterns)));
  NEAP_CO_LET(const Found last, co_await Get(call, kLastKey));
  NEAP_CO_LET(const std::uint64_t number, LastNumber(call, last));
  call.reply.Raw(Encode(number));
  co_return {};
}

// Makes a delivery from the stored messages, in their order.
class Gathering {
 public:
  Gathering(Call& call, const Fetch& fetch)
      : call_(call),
        listener_(fetch.listener),
        delivery_{.through = fetch.after, .unbroken = true} {
    if (fetch.wants_time) delivery_.time = call.transaction.log_time();
  }

  Result<> Add(const engine::Page::Item& stored) {
    if (stored.key.size() != 1 + sizeof(std::uint64_t))
      return Fail(ErrorKind::kDamaged, "a stored message has a malformed key");
    NEAP_LET(const auto message, Decode<Message>(stored.value));
    const std::uint64_t number =
        boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(stored.key.data() + 1));
    if (message.previous.value_or(UINT64_MAX) > delivery_.through) delivery_.unbroken = false;
    delivery_.through = number;
    delivery_.lost = delivery_.lost || message.lost;
    ++scanned_messages_;
    scanned_bytes_ += stored.value.size();
    call_.meter.Spend(kMessageBytes * (1 + message.addressees.size()));

    Delivery::Message mine{.number = number};
    for (const Interest& each : message.addressees) {
      if (each.listener != listener_) continue;
      mine.topics.push_back({each.pattern.has_value(),
                             each.pattern.value_or(std::string(message.channel)), message.sharded});
      fetched_bytes_ += kMessageBytes + mine.topics.back().name.size();
    }
    if (mine.topics.empty()) return {};
    mine.channel = kept_.emplace_back(message.channel);
    mine.text = kept_.emplace_back(message.text);
    fetched_bytes_ += mine.channel.size() + mine.text.size();
    delivery_.messages.push_back(std::move(mine));
    return {};
  }

  [[nodiscard]] bool full() const {
    return scanned_messages_ >= kScannedMessages || scanned_bytes_ >= kScannedBytes ||
           fetched_bytes_ >= kFetchedBytes;
  }
  // There is no more up to that one.
  void Finish(std::uint64_t newest) {
    if (newest <= delivery_.through) return;
    delivery_.unbroken = false;
    delivery_.through = newest;
  }
  [[nodiscard]] const Delivery& delivery() const { return delivery_; }

 private:
  Call& call_;
  std::uint64_t listener_;
  Delivery delivery_;
  std::deque<std::string> kept_;
  std::size_t scanned_messages_ = 0;
  std::size_t scanned_bytes_ = 0;
  std::size_t fetched_bytes_ = 0;
};

Task<Result<>> FetchMessages(Call& call) {
  NEAP_CO_LET(const auto fetch, Decode<Fetch>(Bytes(nullptr, call.args[1])));
  const FamilyIndex hidden = call.transaction.hidden_family();
  NEAP_CO_LET(const Found last, co_await Get(call, kLastKey));
  NEAP_CO_LET(const std::uint64_t newest, last ? LastNumber(call, last) : 0);
  Gathering gathering(call, fetch);
  std::optional<std::string> next = MessageKey(fetch.after + 1);
  while (next && !gathering.full()) {
    engine::KeyRange range{*std::move(next), MessageKey(newest + 1)};
    NEAP_CO_LET(engine::Page page,
                co_await call.transaction.Scan(hidden, std::move(range), kPageKeys,
                                               engine::Contents::kKeysAndValues));
    for (const engine::Page::Item& item : page.items) NEAP_CO_TRY(gathering.Add(item));
    next = std::move(page.next);
  }
  if (!next) {
    gathering.Finish(newest);
    call.footer.blocked =
        Blocked{{hidden, {std::string(kLastKey)}, kLongestVigil, false}, {Digest(last)}};
  }
  call.reply.Raw(Encode(gathering.delivery()));
  co_return {};
}

Task<Result<>> Append(Call& call, Message message) {
  NEAP_CO_LET(const Found last, co_await Get(call, kLastKey));
  NEAP_CO_LET(const std::uint64_t number, LastNumber(call, last));
  // A listener may hold a number that it took from the clock while there was no last message.
  const std::uint64_t next = 1 + std::max(number, LastNumber(call, std::nullopt).value());
  NEAP_CO_LET(const engine::Expiry start, call.LifeStart());
  message.previous = last ? number : 0;
  for (Interest& each : message.addressees) each.db.reset();
  Put(call, MessageKey(next), message, After(start, kMessageLife));
  Put(call, kLastKey, next, After(start, kRegistrationLife));
  co_return {};
}

Task<Result<>> PublishOutsideFirst(Call& call, bool sharded) {
  Publication later;
  if (call.transaction.format() >= Format::kV7) {
    const Letter letter{.channel = call.args[1],
                        .text = call.args[2],
                        .sharded = sharded,
                        .counted = !call.in_script};
    NEAP_CO_LET(later.number, co_await AddToOutbox(call, letter));
  } else {
    later = {std::string(call.args[0]), std::string(call.args[1]), std::string(call.args[2])};
  }
  if (!call.in_script) later.reply_at = call.reply.position();
  if (LeaveToHost(call, std::move(later))) call.reply.Raw(kUncounted);
  co_return {};
}

template <bool Sharded>
Task<Result<>> Publish(Call& call) {
  if (Sharded && call.transaction.format() < Format::kV6) co_return Refusal(kNoShardsYet);
  const std::string_view channel = call.args[1];
  const std::string_view text = call.args[2];
  if (channel.size() > kMaxChannelBytes || text.size() > kMaxPublishedBytes) {
    co_return Fail(ErrorKind::kInvalid,
                   "ERR the limits are {} bytes for a channel and {} MiB for a message",
                   kMaxChannelBytes, kMaxPublishedBytes / kMiB);
  }
  if (call.header.partition > 0) co_return co_await PublishOutsideFirst(call, Sharded);
  NEAP_CO_LET(const std::uint64_t subscribers, co_await StoreMessage(call, channel, text, Sharded));
  co_return call.Answer(subscribers);
}

Task<Result<>> ListChannels(Call& call, std::string_view pattern, bool sharded) {
  const std::string start_key = ChannelKey("", sharded);
  const Result<Glob> glob = Glob::Compile(pattern);
  if (!glob) co_return Refusal("ERR " + glob.error().message);
  engine::Query query{
      .range = {start_key, std::string(1, static_cast<char>(start_key[0] + 1))},
      .contents = engine::Contents::kKeysAndValues,
      .wants = [&glob](std::string_view key) { return glob->Matches(key.substr(1)); }};
  NEAP_CO_LET(const engine::Listing listing,
              co_await call.transaction.List(call.transaction.hidden_family(), std::move(query)));
  std::size_t channels = 0;
  for (const engine::Listing::Piece& piece : listing.pieces) {
    if (call.meter.MustRest()) co_await call.meter.Rest();
    call.meter.Spend(piece.size() * kMessageBytes);
    piece.ForEach([&](const table::Entry& entry) {
      const Result<Interests> live = Live(call, Bytes(nullptr, entry.value));
      if (live && !live->empty() && call.ReplyBytes(entry.key.substr(1))) ++channels;
    });
  }
  std::string start;
  Writer(start, Protocol::kResp2).Array(channels);
  call.reply.Insert(call.reply_start, start);
  call.meter.Give(listing.memory_bytes());
  co_return {};
}

Task<Result<>> Describe(Call& call) {
  const Args rest = call.args.subspan(2);
  const bool sharded = IsWord(call.args[1].substr(0, 5), "shard");
  const std::string_view word = call.args[1].substr(sharded ? 5 : 0);
  if (IsWord(word, "channels") && rest.size() <= 1) {
    co_return co_await ListChannels(call, rest.empty() ? "*" : rest[0], sharded);
  }
  if (IsWord(call.args[1], "numpat") && rest.empty()) {
    NEAP_CO_LET(const Interests interests, co_await InterestsAt(call, std::string(kPatternsKey)));
    std::set<std::optional<std::string>> patterns;
    for (const Interest& each : interests) patterns.insert(each.pattern);
    co_return call.Answer(patterns.size());
  }
  if (!IsWord(word, "numsub"))
    co_return UnknownSubcommand(call.args,
                                "PUBSUB CHANNELS, NUMSUB, NUMPAT, SHARDCHANNELS and SHARDNUMSUB");
  call.reply.Array(2 * rest.size());
  for (const std::string_view channel : rest) {
    NEAP_CO_LET(const Interests interests,
                co_await InterestsAt(call, ChannelKey(channel, sharded)));
    if (!call.ReplyBytes(channel)) break;
    call.reply.Integer(Subscribers(interests));
  }
  co_return {};
}

}  // namespace

Error TooManyPatterns() {
  return {ErrorKind::kUnavailable,
          fmt::format("a database's subscribers may have {} patterns", kMaxInterests)};
}

Error TooManyOnSeveralHosts() {
  return {ErrorKind::kUnavailable, TooManyPatterns().message + ", counted once for each host"};
}

Task<Result<std::uint64_t>> StoreMessage(Call& call, std::string_view channel,
                                         std::string_view text, bool sharded) {
  Message message{.channel = channel, .text = text, .sharded = sharded};
  NEAP_CO_LET(message.addressees, co_await InterestsAt(call, ChannelKey(channel, sharded)));
  Interests patterns;
  if (!sharded) {
    NEAP_CO_LET(patterns, co_await InterestsAt(call, std::string(kPatternsKey)));
  }
  for (Interest& each : patterns) {
    call.meter.Spend(kPatternCost);
    if (call.meter.MustRest()) co_await call.meter.Rest();
    const Result<Glob> glob = Glob::Compile(each.pattern.value_or(""));
    if (glob && glob->Matches(channel)) message.addressees.push_back(std::move(each));
  }
  const std::uint64_t subscribers = Subscribers(message.addressees);
  if (!message.addressees.empty()) NEAP_CO_TRY(co_await Append(call, std::move(message)));
  co_return subscribers;
}

Task<Result<>> StoreLoss(Call& call) {
  Rare<"redis: a partition's message expired unsent">();
  return Append(call, {.lost = true});
}

bool LeaveToHost(Call& call, Publication message) {
  const std::size_t bytes = sizeof message + message.channel.size() + message.text.size();
  if (!call.Fits(bytes)) return false;
  call.footer_bytes += bytes;
  call.footer.published.push_back(std::move(message));
  return true;
}

std::span<const DataCommand> Commands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"publish", 3, Access::kRestate}, Publish<false>},
      {{"spublish", 3, Access::kRestate}, Publish<true>},
      {{"pubsub", -2, Access::kRead}, Describe},
  });
  return kCommands;
}

std::span<const DataCommand> Steps() {
  static constexpr auto kSteps = std::to_array<DataCommand>({
      {{kRegisterStep, 2, Access::kRestate}, Register},
      {{kFetchStep, 2, Access::kRead}, FetchMessages},
  });
  return kSteps;
}

}  // namespace neap::redis::pubsub
