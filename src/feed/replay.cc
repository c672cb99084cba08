#include "feed/replay.h"

#include "base/rare.h"
#include "collections/table.h"
#include "feed/backlog.h"
#include "rdb/reader.h"
#include "redis/data_commands.h"
#include "redis/limits.h"
#include "redis/types/streams.h"

namespace neap::feed {
namespace {

using redis::IsWord;

bool IsAny(std::string_view word, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [word](std::string_view name) { return IsWord(word, name); });
}

// A source turns a rough trim into an exact one but leaves its LIMIT, which replicas ignore.
void DropTrimLimit(std::vector<std::string_view>& args) {
  if (!IsAny(args[0], {"xadd", "xtrim"})) return;
  for (std::size_t i = 2; i + 1 < args.size();) {
    if (IsWord(args[i], "limit")) {
      const auto at = args.begin() + static_cast<std::ptrdiff_t>(i);
      args.erase(at, at + 2);
    } else if (IsAny(args[i], {"maxlen", "minid"})) {
      i += args[i + 1] == "=" ? 3 : 2;
    } else if (IsWord(args[i], "nomkstream")) {
      ++i;
    } else {
      return;
    }
  }
}

// Redis 8.8 takes options after the fields too, and passes them on there.
void PutFieldsLast(std::vector<std::string_view>& args) {
  if (args.size() < 4 || !IsAny(args[0], {"hsetex", "hpexpireat"})) return;
  const auto fields = std::find_if(args.begin() + 2, args.end() - 1,
                                   [](std::string_view word) { return IsWord(word, "fields"); });
  if (fields == args.end() - 1) return;
  const std::int64_t count = redis::ParseInteger(fields[1]).value_or(0);
  const std::int64_t words_each = IsWord(args[0], "hsetex") ? 2 : 1;
  if (count > 0 && count <= (args.end() - fields - 2) / words_each)
    std::rotate(fields, fields + 2 + (count * words_each), args.end());
}

// Gives a time to live as the moment at which it ends, as Redis 7 does. `end` holds the new word.
// It fails while the clocks can't tell when a life starts.
Result<> CountLifeFromSource(const redis::Call& call, Duration ago,
                             std::vector<std::string_view>& args, std::string& end) {
  Result<> outcome;
  const auto convert = [&](std::size_t index, bool seconds) {
    const std::int64_t unit_ms = seconds ? 1000 : 1;
    const std::int64_t life =
        index < args.size() ? redis::ParseInteger(args[index]).value_or(0) : 0;
    if (life <= 0) return false;
    const Result<engine::Expiry> start = call.LifeStart();
    if (!start) outcome = Failure(start.error());
    const std::int64_t ran_ms = start ? (start->time_since_epoch() - ago) / 1ms : 0;
    if (!start || life > (INT64_MAX - std::max<std::int64_t>(ran_ms, 0)) / unit_ms) return false;
    args[index] = end = std::to_string(ran_ms + (life * unit_ms));
    return true;
  };
  if (IsAny(args[0], {"expire", "pexpire"})) {
    if (convert(2, IsWord(args[0], "expire"))) args[0] = "PEXPIREAT";
  } else if (IsAny(args[0], {"setex", "psetex"})) {
    if (args.size() == 4 && convert(2, IsWord(args[0], "setex")))
      args = {"SET", args[1], args[3], "PXAT", args[2]};
  } else if (IsWord(args[0], "set")) {
    for (std::size_t i = 3; i < args.size(); ++i) {
      if (IsAny(args[i], {"ex", "px"}) && convert(i + 1, IsWord(args[i], "ex"))) args[i] = "PXAT";
    }
  } else if (IsWord(args[0], "restore") && args.size() >= 4) {
    const auto absolute = [](std::string_view word) { return IsWord(word, "absttl"); };
    if (std::none_of(args.begin() + 4, args.end(), absolute) && convert(2, false))
      args.emplace_back("ABSTTL");
  }
  return outcome;
}

// A source passes on such a command, and not what it found first or how it broke ties. For a script
// that it passes on as text, it sorts some replies and fixes the random numbers.
bool StoresByChance(redis::Args args) {
  if (IsAny(args[0], {"eval", "evalsha"})) return true;
  const auto has = [args](std::string_view option) {
    return std::ranges::any_of(args.subspan(2), [=](auto word) { return IsWord(word, option); });
  };
  if (IsWord(args[0], "sort")) return has("by") && has("alpha") && has("store");
  // From a negative offset Redis 7.0 stores nothing, and Valkey 9.1 may store members.
  for (std::size_t i = 5; i + 1 < args.size() && IsWord(args[0], "zrangestore"); ++i) {
    if (IsWord(args[i], "limit") && args[i + 1].starts_with('-')) return true;
  }
  return IsAny(args[0], {"georadius", "georadiusbymember", "geosearchstore"}) && has("count");
}

// The other database that a command names, or zero.
std::int64_t TargetDatabase(redis::Args args) {
  std::int64_t target = 0;
  for (std::size_t i = 2; i < args.size() && IsAny(args[0], {"move", "copy"}); ++i) {
    if (IsWord(args[0], "move") || (i > 3 && IsWord(args[i - 1], "db")))
      target = std::max(target, redis::ParseInteger(args[i]).value_or(0));
  }
  return target;
}

// Only an error that has a quotation mark, or a script's, can have a tenant's words.
std::string_view Discreet(std::string_view command, std::string_view reply) {
  const bool quotes = redis::IsScript(command) || reply.find('\'') != std::string_view::npos;
  return reply.substr(1, reply.find_first_of(quotes ? " \r" : "\r") - 1);
}

class Player {
 public:
  Player(engine::Transaction& transaction, Replayed& state, const Piece& piece)
      : state_(state),
        piece_(piece),
        call_{.transaction = transaction,
              .reply = redis::Writer(reply_, redis::Protocol::kResp2),
              .header = header_,
              .reply_limit = redis::kMaxMessageBytes,
              .may_write = true} {}

  Task<Result<>> Play(std::string_view rest) {
    engine::Transaction& transaction = call_.transaction;
    Meter& meter = call_.meter;
    while (!rest.empty()) {
      const std::size_t size_before = rest.size();
      const std::size_t written_before = transaction.written_bytes();
      selected_ = state_.position.selected;
      changes_ = 0;
      NEAP_CO_TRY(co_await PlayCommandOrBlock(rest));
      if (halted()) {
        transaction.Undo(written_before);
        break;
      }
      state_.position.offset += size_before - rest.size();
      state_.position.selected = selected_;
      state_.position.changes += changes_;
      if (meter.spent() >= (meter.crowded() ? redis::kTurnBytes / 4 : redis::kTurnBytes)) break;
    }
    co_return {};
  }

 private:
  [[nodiscard]] bool halted() const {
    return !state_.obstacle.empty() || state_.wanted_families > 0;
  }

  // Of the command that is under way.
  [[nodiscard]] Duration LeastAge() const {
    const auto age =
        std::ranges::upper_bound(piece_.ages, state_.position.offset, {}, &Age::offset);
    return age == piece_.ages.end() ? Duration{} : age->at_least;
  }

  Result<> Stop(std::string_view why) {
    state_.obstacle = fmt::format("the source ran {}, {}", rdb::Shown(args_[0]), why);
    return {};
  }

  Task<Result<>> PlayCommandOrBlock(std::string_view& rest) {
    const std::size_t written_before = call_.transaction.written_bytes();
    for (bool in_block = false;;) {
      if (call_.meter.MustRest()) co_await call_.meter.Rest();
      if (!TakeCommand(rest, args_).value_or(false))
        co_return Fail(ErrorKind::kInvalid, "a piece of the source's commands is malformed");
      call_.meter.Spend(kOperationCost / 2);
      if (IsAny(args_[0], {"multi", "exec"})) {
        in_block = IsWord(args_[0], "multi");
      } else if (IsWord(args_[0], "select") && args_.size() == 2) {
        const std::int64_t number = redis::ParseInteger(args_[1]).value_or(-1);
        selected_ = std::in_range<std::uint32_t>(number) ? number : UINT32_MAX;
      } else if (!IsAny(args_[0], {"ping", "replconf", "publish", "spublish"})) {
        NEAP_CO_TRY(co_await Write());
      }
      if (call_.transaction.written_bytes() - written_before > redis::kMaxMessageBytes)
        co_return Stop("in a transaction that writes more than the limit here");
      if (halted() || !in_block) co_return {};
    }
  }

  Task<Result<>> Write() {
    PutFieldsLast(args_);
    DropTrimLimit(args_);
    if (piece_.before_redis_7)
      NEAP_CO_TRY(CountLifeFromSource(call_, LeastAge(), args_, end_of_life_));
    const redis::DataCommand* const command = redis::DataCommands().Find(args_[0]);
    if (command == nullptr) co_return Stop("which Neap lacks");
    // PFCOUNT is passed on only for the count that it caches.
    if (command->signature.access <= redis::Access::kRead) co_return {};
    if (!command->signature.Accepts(args_)) co_return Stop("with arguments that Neap lacks");
    if (!command->signature.KeysFit(args_)) co_return Stop("with a key past the limit here");
    if (StoresByChance(args_)) co_return Stop("in a form that may store another result here");
    if (!selected_) co_return Stop("without saying in which of its databases");
    const std::optional<FamilyIndex> family = call_.FamilyNumbered(*selected_);
    const std::int64_t highest = std::max<std::int64_t>(*selected_, TargetDatabase(args_));
    if (!family || !call_.FamilyNumbered(highest)) {
      state_.wanted_families = static_cast<std::size_t>(highest) + 1;
      co_return {};
    }
    call_.family = *family;
    NEAP_CO_LET(const bool expiry, co_await IsExpiry());
    changes_ += expiry ? 0 : 1;
    call_.Begin(args_);
    const bool old_claim = piece_.before_redis_7 && IsWord(args_[0], "xclaim");
    Result<> ran = co_await (old_claim ? redis::ClaimAsBeforeRedis7 : command->run)(call_);
    NEAP_CO_TRY(call_.Conclude(std::move(ran)));
    if (call_.meter.starved()) co_return Meter::Starved();
    // A source passes on only what worked there.
    if (const std::string_view reply = call_.reply.From(call_.reply_start); reply.starts_with('-'))
      co_return Stop(fmt::format("which Neap refused: {}", Discreet(args_[0], reply)));
    call_.reply.Rewind(call_.reply_start);
    co_return {};
  }

  // Even a source with no clients deletes what has expired, by a clock that may be a little ahead.
  Task<Result<bool>> IsExpiry() {
    const bool of_fields = IsWord(args_[0], "hdel");
    if (!of_fields && (args_.size() != 2 || !IsAny(args_[0], {"del", "unlink"}))) co_return false;
    const auto ended = [this](const redis::Found& found) {
      return !found || (found->expiry && *found->expiry <= call_.PeekTime() + engine::kMostLag);
    };
    NEAP_CO_LET(redis::Found value, co_await call_.Get(args_[1]));
    if (!of_fields) co_return ended(value);
    collections::Table hash(call_.transaction, {call_.family, args_[1]}, collections::Type::kHash);
    if (!hash.Load(std::move(value))) co_return false;
    for (const std::string_view field : std::span(args_).subspan(2)) {
      NEAP_CO_LET(const redis::Found found, co_await hash.FindWithExpiry(field));
      if (!ended(found)) co_return false;
    }
    co_return true;
  }

  Replayed& state_;
  const Piece& piece_;
  std::string reply_;
  redis::Header header_;
  redis::Call call_;
  std::vector<std::string_view> args_;
  std::string end_of_life_;
  // These two are of the command or block that is under way.
  std::optional<std::uint32_t> selected_;
  std::uint64_t changes_ = 0;
};

}  // namespace

Task<Result<>> Replay(engine::Transaction& transaction, const Piece& piece, Replayed& state) {
  const Position& position = state.position;
  if (position.sealed || position.history != piece.history || position.offset < piece.offset)
    co_return {};
  const std::uint64_t done = position.offset - piece.offset;
  if (done > 0) Rare<"feed: commands that had been applied came again">();
  if (done >= piece.commands.size()) co_return {};
  transaction.SeeExpired();
  Player player(transaction, state, piece);
  co_return co_await player.Play(piece.commands.view().substr(done));
}

}  // namespace neap::feed
