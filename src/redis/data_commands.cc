#include "redis/data_commands.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"
#include "collections/field_expiry.h"
#include "redis/limits.h"
#include "redis/pubsub/board.h"

namespace neap::redis {
namespace {

// A refusal's message is its reply, and each that is for a limit of Neap's own says so. Only others
// quote the client's words.
bool NamesLimit(std::string_view message) {
  return message.find(" the limit") != std::string_view::npos &&
         message.find('\'') == std::string_view::npos;
}

// Redis would have done the command, so a script or a transaction must not go on without it.
bool RedisLacks(std::string_view refusal) {
  return NamesLimit(refusal) || refusal == collections::Incomplete().value().message ||
         refusal == collections::FieldsCannotExpireYet().value().message;
}

constexpr std::size_t kShortReplyBytes = 64;

// Other names for some of `first`.
std::span<const DataCommand> Aliases(const CommandTable<DataCommand>& first) {
  const auto alias = [&first](std::string_view name, std::string_view of) {
    DataCommand command = *first.Find(of);
    command.signature.name = name;
    return command;
  };
  static const std::array kAliases{alias("substr", "getrange"), alias("touch", "exists")};
  return kAliases;
}

}  // namespace

std::optional<FamilyIndex> Call::FamilyNumbered(std::int64_t number) const {
  if (number < 0 || std::cmp_greater_equal(number, transaction.all_families() - 1))
    return std::nullopt;
  return transaction.Selected(static_cast<FamilyIndex>(number)).value();
}

Result<FamilyIndex> Call::ToFamily(std::string_view number) const {
  NEAP_LET(const auto found,
           ToFamilyNumber(number).map([this](auto each) { return FamilyNumbered(each); }));
  if (found) return *found;
  return NoSuchFamily();
}

FamilyIndex Call::family_number() const {
  return family < transaction.hidden_family() ? family : family - 1;
}

Result<engine::Expiry> Call::LifeStart() const { return transaction.LifeStart(); }

Result<engine::Expiry> Call::MovableLifeStart() const {
  Result<engine::Expiry> start = transaction.MovableLifeStart();
  if (!start) Rare<"redis: a time to live is refused while clocks disagree">();
  return start;
}

void Call::Put(std::string_view name, std::string_view value,
               std::optional<engine::Expiry> expiry) {
  if (transaction.HasPassed(expiry)) return transaction.Delete(family, name);
  transaction.Put(family, name, value, expiry);
}

void Call::SetExpiry(std::string_view name, const engine::Value& old,
                     std::optional<engine::Expiry> expiry) {
  if (transaction.HasPassed(expiry)) return Delete(name, old);
  if (const auto head = collections::ExpiringHead::Of(old))
    return collections::PutHead(transaction, {family, name}, *head, expiry);
  transaction.Put(family, {name, old.bytes.view(), expiry, false, old.typed});
}

void Call::Begin(Args words) {
  args = words;
  past_limit = too_long = false;
  reply_start = reply.position();
  written_before = transaction.written_bytes();
  published_before = footer.published.size();
}

Result<> Call::Conclude(Result<> ran) {
  if (ran ? !out_of_room : ran.error().kind != ErrorKind::kInvalid) return ran;
  past_limit = past_limit || ran || RedisLacks(ran.error().message);
  transaction.Undo(written_before);
  reply.Rewind(reply_start);
  footer.published.resize(published_before);
  reply.Error(ran ? ReplyTooLarge() : ran.error().message);
  return {};
}

std::string ReplyTooLarge() {
  return fmt::format("ERR reply is too large: the limit is {} MiB", kMaxMessageBytes / kMiB);
}

bool Call::PayForReply(std::size_t more_bytes) {
  const std::size_t position = reply.position() + footer_bytes + more_bytes;
  if (position <= paid_position) return true;
  const std::size_t bytes = position - std::exchange(paid_position, position);
  meter.Spend(bytes);
  return meter.Take(bytes);
}

bool Call::Fits(std::size_t more_bytes) {
  // An empty string or a null takes room too, but a short reply need not ask for that.
  const bool is_short = reply.position() - reply_start < kShortReplyBytes;
  if (std::max<std::size_t>(more_bytes, is_short ? 0 : 1) <= room_bytes())
    return PayForReply(more_bytes);
  out_of_room = true;
  return false;
}

bool Call::ReplyBytes(std::string_view bytes) {
  if (!Fits(bytes.size())) return false;
  reply.Bulk(bytes);
  return true;
}

bool Call::ReplyText(std::optional<std::string_view> text) {
  if (text) return ReplyBytes(*text);
  if (!Fits(0)) return false;
  reply.Null();
  return true;
}

bool Call::ReplyValue(const std::optional<engine::Value>& value) {
  return ReplyText(value ? std::optional(value->bytes.view()) : std::nullopt);
}

const CommandTable<DataCommand>& DataCommands() {
  static const CommandTable<DataCommand> first{SetCommands(), StringCommands(), KeyCommands(),
                                               RangeCommands()};
  static const CommandTable<DataCommand> all{
      SetCommands(),         StringCommands(),      KeyCommands(),       RangeCommands(),
      TableCommands(),       ListCommands(),        SortedSetCommands(), SortedRangeCommands(),
      AlgebraCommands(),     MovingCommands(),      SortCommands(),      BitCommands(),
      SubsequenceCommands(), ScriptCommands(),      StreamCommands(),    StreamReadCommands(),
      StreamGroupCommands(), StreamClaimCommands(), pubsub::Commands(),  DumpCommands(),
      GeoCommands(),         HyperLogLogCommands(), Aliases(first),      ExpiringFieldCommands()};
  return all;
}

std::uint64_t Digest(const Found& value) {
  if (!value) return 0;
  return Checksum(value->bytes.view(), Checksum(Encode(value->expiry)));
}

std::optional<engine::Expiry> TimeUnit::ToExpiry(std::int64_t amount, engine::Expiry now) const {
  const std::int64_t origin = from_now ? now.time_since_epoch().count() : 0;
  if (__builtin_mul_overflow(amount, milliseconds, &amount) ||
      __builtin_add_overflow(amount, origin, &amount)) {
    return std::nullopt;
  }
  return engine::Expiry(std::chrono::milliseconds(amount));
}

std::string InvalidExpiry(const Call& call) {
  return fmt::format("ERR invalid expire time in '{}' command",
                     DataCommands().Find(call.args[0])->signature.name);
}

}  // namespace neap::redis
