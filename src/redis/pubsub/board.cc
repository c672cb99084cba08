#include "redis/pubsub/board.h"

#include <boost/endian/conversion.hpp>
#include <set>

#include "base/codec.h"
#include "redis/glob.h"
#include "redis/limits.h"

namespace neap::redis::pubsub {
namespace {

// Keys of the hidden family: see docs/formats/collections.md.
constexpr char kChannelMark = 'c';
constexpr std::string_view kPatternsKey = "g";
constexpr std::string_view kLastKey = "l";
constexpr char kMessageMark = 'n';

constexpr std::size_t kPageKeys = 256;
constexpr std::size_t kPatternCost = 4 * kOperationCost;

struct Interest {
  std::uint64_t listener = 0;
  std::optional<std::string> pattern;
  std::uint64_t subscribers = 0;
  engine::Expiry until;
};
using Interests = std::vector<Interest>;

struct Message {
  std::string_view channel;
  std::string_view text;
  Interests addressees;
};

std::string ChannelKey(std::string_view channel) {
  return kChannelMark + std::string(channel.substr(0, kMaxChannelBytes + 1));
}

std::string MessageKey(std::uint64_t number) {
  std::string key(1 + sizeof number, kMessageMark);
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]), number);
  return key;
}

auto Get(Call& call, std::string_view key) {
  return call.transaction.Get(call.transaction.hidden_family(), key);
}

void Put(Call& call, std::string_view key, const auto& value, Duration life) {
  call.transaction.Put(call.transaction.hidden_family(), key, Encode(value),
                       call.now() + std::chrono::ceil<std::chrono::milliseconds>(life));
}

Result<Interests> Live(const Call& call, const Bytes& stored) {
  NEAP_LET(Interests interests, Decode<Interests>(stored));
  std::erase_if(interests, [&call](const Interest& each) { return each.until <= call.now(); });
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
  return call.transaction.now().time_since_epoch() / 1us;
}

Task<Result<>> Register(Call& call) {
  NEAP_CO_LET(const auto registration, Decode<Registration>(Bytes(nullptr, call.args[1])));
  NEAP_CO_TRY(collections::CheckFormat(call.transaction.format(), "channels"));
  const auto until = call.now() + std::chrono::ceil<std::chrono::milliseconds>(kRegistrationLife);
  for (const auto& [topic, subscribers] : registration.counts) {
    const std::string key = topic.is_pattern ? std::string(kPatternsKey) : ChannelKey(topic.name);
    Interest mine{registration.listener, std::nullopt, subscribers, until};
    if (topic.is_pattern) mine.pattern = topic.name.substr(0, kMaxChannelBytes);
    NEAP_CO_LET(Interests interests, co_await InterestsAt(call, key));
    std::erase_if(interests, [&mine](const Interest& each) {
      return each.listener == mine.listener && each.pattern == mine.pattern;
    });
    if (subscribers > 0) interests.push_back(std::move(mine));
    if (interests.size() > kMaxInterests) {
      co_return Fail(ErrorKind::kUnavailable, "a database's subscribers may have {} patterns",
                     kMaxInterests);
    }
    interests.empty() ? call.transaction.Delete(call.transaction.hidden_family(), key)
                      : Put(call, key, interests, kRegistrationLife);
  }
  NEAP_CO_LET(const Found last, co_await Get(call, kLastKey));
  NEAP_CO_LET(const std::uint64_t number, LastNumber(call, last));
  call.reply.Raw(Encode(number));
  co_return {};
}

Task<Result<>> FetchMessages(Call& call) {
  NEAP_CO_LET(const auto fetch, Decode<Fetch>(Bytes(nullptr, call.args[1])));
  const FamilyIndex hidden = call.transaction.hidden_family();
  NEAP_CO_LET(const Found last, co_await Get(call, kLastKey));
  NEAP_CO_LET(const std::uint64_t newest, last ? LastNumber(call, last) : 0);
  Delivery delivery{std::max(fetch.after, newest)};
  engine::KeyRange range{MessageKey(fetch.after + 1), MessageKey(newest + 1)};
  NEAP_CO_LET(const engine::Page page,
              co_await call.transaction.Scan(hidden, std::move(range), kPageKeys,
                                             engine::Contents::kKeysAndValues));
  for (const auto& [key, value] : page.items) {
    NEAP_CO_LET(const auto message, Decode<Message>(value));
    Delivery::Message mine{message.channel, message.text};
    for (const Interest& each : message.addressees) {
      if (each.listener != fetch.listener) continue;
      mine.topics.push_back(
          {each.pattern.has_value(), each.pattern.value_or(std::string(message.channel))});
    }
    if (!mine.topics.empty()) delivery.messages.push_back(std::move(mine));
  }
  if (!page.next) {
    call.footer.blocked =
        Blocked{{hidden, {std::string(kLastKey)}, kLongestVigil, false}, {Digest(last)}};
  } else if (page.next->size() >= sizeof(std::uint64_t) + 1) {
    // It is a message's key, or else just after one.
    const auto* const digits = reinterpret_cast<const unsigned char*>(page.next->data() + 1);
    delivery.through = boost::endian::load_big_u64(digits) -
                       (page.next->size() == sizeof(std::uint64_t) + 1 ? 1 : 0);
  }
  call.reply.Raw(Encode(delivery));
  co_return {};
}

Task<Result<>> Publish(Call& call) {
  Message message{call.args[1], call.args[2]};
  if (message.channel.size() > kMaxChannelBytes || message.text.size() > kMaxPublishedBytes) {
    co_return Fail(ErrorKind::kInvalid,
                   "ERR the limits are {} bytes for a channel and {} MiB for a message",
                   kMaxChannelBytes, kMaxPublishedBytes / kMiB);
  }
  NEAP_CO_LET(message.addressees, co_await InterestsAt(call, ChannelKey(message.channel)));
  NEAP_CO_LET(Interests patterns, co_await InterestsAt(call, std::string(kPatternsKey)));
  for (Interest& each : patterns) {
    call.meter.Spend(kPatternCost);
    if (call.meter.MustRest()) co_await call.meter.Rest();
    const Result<Glob> glob = Glob::Compile(each.pattern.value_or(""));
    if (glob && glob->Matches(message.channel)) message.addressees.push_back(std::move(each));
  }
  if (!message.addressees.empty()) {
    NEAP_CO_LET(const Found last, co_await Get(call, kLastKey));
    NEAP_CO_LET(const std::uint64_t number, LastNumber(call, last));
    // A listener may hold a number that it took from the clock while there was no last message.
    const std::uint64_t next = 1 + std::max(number, LastNumber(call, std::nullopt).value());
    Put(call, MessageKey(next), message, kMessageLife);
    Put(call, kLastKey, next, kMessageLife);
  }
  co_return call.Answer(Subscribers(message.addressees));
}

Task<Result<>> ListChannels(Call& call, std::string_view pattern) {
  const Result<Glob> glob = Glob::Compile(pattern);
  if (!glob) co_return Refusal("ERR " + glob.error().message);
  engine::Query query{
      .range = {ChannelKey(""), std::string(1, kChannelMark + 1)},
      .wants = [&glob](std::string_view key) { return glob->Matches(key.substr(1)); }};
  NEAP_CO_LET(const engine::Listing listing,
              co_await call.transaction.List(call.transaction.hidden_family(), std::move(query)));
  call.reply.Array(listing.size);
  for (const engine::Listing::Piece& piece : listing.pieces) {
    piece.ForEach([&call](const table::Entry& entry) { call.ReplyBytes(entry.key.substr(1)); });
  }
  call.meter.Give(listing.memory_bytes());
  co_return {};
}

Task<Result<>> Describe(Call& call) {
  const Args rest = call.args.subspan(2);
  if (IsWord(call.args[1], "channels") && rest.size() <= 1) {
    co_return co_await ListChannels(call, rest.empty() ? "*" : rest[0]);
  }
  if (IsWord(call.args[1], "numpat") && rest.empty()) {
    NEAP_CO_LET(const Interests interests, co_await InterestsAt(call, std::string(kPatternsKey)));
    std::set<std::optional<std::string>> patterns;
    for (const Interest& each : interests) patterns.insert(each.pattern);
    co_return call.Answer(patterns.size());
  }
  if (!IsWord(call.args[1], "numsub"))
    co_return UnknownSubcommand(call.args, "PUBSUB CHANNELS, NUMSUB and NUMPAT");
  call.reply.Array(2 * rest.size());
  for (const std::string_view channel : rest) {
    NEAP_CO_LET(const Interests interests, co_await InterestsAt(call, ChannelKey(channel)));
    if (!call.ReplyBytes(channel)) break;
    call.reply.Integer(Subscribers(interests));
  }
  co_return {};
}

}  // namespace

std::span<const DataCommand> Commands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"publish", 3, Access::kRestate}, Publish},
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
