// The commands that set or tell when a hash's fields expire.
#include "redis/expiry_options.h"
#include "redis/types/common.h"

namespace neap::redis {
namespace {

using engine::Expiry;

// What is said of each field.
constexpr int kNoField = -2;
constexpr int kNoExpiry = -1;
constexpr int kNotAllowed = 0;
constexpr int kChanged = 1;
constexpr int kDeleted = 2;

Failure WrongCount() {
  return Refusal("ERR numfields should be greater than 0 and match the provided number of fields");
}

// Words of the form: option... FIELDS count field...
class FieldList {
 public:
  explicit FieldList(Args words) : words_(words) {
    while (at_ + 1 < words.size() && !IsWord(words[at_], "fields")) ++at_;
  }

  [[nodiscard]] Args options() const { return words_.first(found() ? at_ : 0); }
  [[nodiscard]] Result<Args> Fields(std::size_t words_each = 1) const {
    if (!found()) return WrongCount();
    NEAP_LET(const std::int64_t count, ToInteger(words_[at_ + 1]));
    const Args rest = words_.subspan(at_ + 2);
    if (count == 0 || rest.size() % words_each != 0 ||
        std::cmp_not_equal(count, rest.size() / words_each)) {
      return WrongCount();
    }
    return rest;
  }

 private:
  [[nodiscard]] bool found() const { return at_ + 1 < words_.size(); }

  Args words_;
  std::size_t at_ = 0;
};

// The options of HGETEX and HSETEX.
struct Options {
  [[nodiscard]] bool only_for_setting() const { return keeps || key_exists || fields_exist; }

  std::optional<TimeUnit> unit;
  std::string_view time;
  bool persists = false;
  bool keeps = false;
  // What must be so for HSETEX to write.
  std::optional<bool> key_exists;
  std::optional<bool> fields_exist;
};

// They may repeat, but not conflict.
Result<Options> ParseOptions(Args words) {
  Options options;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const std::string_view word = words[i];
    const auto agree = [](auto& option, auto value) {
      return std::exchange(option, value).value_or(value) == value;
    };
    bool valid = true;
    if (const auto unit = UnitNamed(word); unit && i + 1 < words.size()) {
      valid = agree(options.unit, *unit);
      options.time = words[++i];
    } else if (IsWord(word, "nx") || IsWord(word, "xx")) {
      valid = agree(options.key_exists, IsWord(word, "xx"));
    } else if (IsWord(word, "fnx") || IsWord(word, "fxx")) {
      valid = agree(options.fields_exist, IsWord(word, "fxx"));
    } else if (IsWord(word, "keepttl")) {
      options.keeps = true;
    } else {
      valid = options.persists = IsWord(word, "persist");
    }
    if (!valid) return SyntaxError();
  }
  if (options.unit && (options.keeps || options.persists)) return SyntaxError();
  return options;
}

// It goes into a cohort's key, so it can't be put off as a key's is.
Result<Expiry> ParseExpiry(const Call& call, TimeUnit unit, std::string_view time) {
  NEAP_LET(const std::int64_t amount, ToInteger(time));
  NEAP_LET(const Expiry start, unit.from_now&& amount > 0 ? call.LifeStart() : call.PeekTime());
  const std::optional<Expiry> expiry = unit.ToExpiry(amount, start);
  if (amount < 0 || !expiry) return Refusal(InvalidExpiry(call));
  return *expiry;
}

Result<std::optional<Expiry>> ParseExpiry(const Call& call, const Options& options) {
  if (!options.unit) return std::nullopt;
  return ParseExpiry(call, *options.unit, options.time);
}

template <const TimeUnit& Unit>
Task<Result<>> Expire(Call& call) {
  const FieldList list(call.args.subspan(3));
  NEAP_CO_LET(const auto conditions, ExpiryConditions::Parse(list.options()));
  NEAP_CO_LET(const Args fields, list.Fields());
  NEAP_CO_LET(const Expiry expiry, ParseExpiry(call, Unit, call.args[2]));
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  call.reply.Array(fields.size());
  for (const std::string_view field : fields) {
    NEAP_CO_LET(const Found old, co_await hash.FindWithExpiry(field));
    if (!old || !conditions.Allow(old->expiry, expiry)) {
      call.reply.Integer(old ? kNotAllowed : kNoField);
      continue;
    }
    NEAP_CO_TRY(co_await hash.Put({field, old->bytes.view()}, expiry));
    call.reply.Integer(call.transaction.HasPassed(expiry) ? kDeleted : kChanged);
  }
  co_return hash.Save();
}

Task<Result<>> Persist(Call& call) {
  if (!IsWord(call.args[2], "fields")) co_return SyntaxError();
  NEAP_CO_LET(const Args fields, FieldList(call.args.subspan(2)).Fields());
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  call.reply.Array(fields.size());
  for (const std::string_view field : fields) {
    NEAP_CO_LET(const Found old, co_await hash.FindWithExpiry(field));
    if (!old || !old->expiry) {
      call.reply.Integer(old ? kNoExpiry : kNoField);
      continue;
    }
    NEAP_CO_TRY(co_await hash.Put({field, old->bytes.view()}));
    call.reply.Integer(kChanged);
  }
  co_return hash.Save();
}

template <const TimeUnit& Unit>
Task<Result<>> TimeToLive(Call& call) {
  const Args fields = call.args.subspan(4);
  NEAP_CO_LET(const std::int64_t count, ToInteger(call.args[3]));
  if (!IsWord(call.args[2], "fields") || count != std::ssize(fields)) co_return SyntaxError();
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  call.reply.Array(fields.size());
  for (const std::string_view field : fields) {
    NEAP_CO_LET(const Found found, co_await hash.FindWithExpiry(field));
    if (!call.Fits(0)) break;
    if (!found || !found->expiry) {
      call.reply.Integer(found ? kNoExpiry : kNoField);
      continue;
    }
    const auto time = *found->expiry - (Unit.from_now ? call.now() : Expiry());
    // Unsigned, so that rounding the largest expiry can't overflow.
    const std::uint64_t milliseconds = std::max(time, 0ms).count();
    call.reply.Integer((milliseconds + Unit.milliseconds / 2) / Unit.milliseconds);
  }
  co_return {};
}

Task<Result<>> GetAndExpire(Call& call) {
  const FieldList list(call.args.subspan(2));
  NEAP_CO_LET(const Options options, ParseOptions(list.options()));
  if (options.only_for_setting()) co_return SyntaxError();
  NEAP_CO_LET(const Args fields, list.Fields());
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  NEAP_CO_LET(const auto expiry, ParseExpiry(call, options));
  call.reply.Array(fields.size());
  for (const std::string_view field : fields) {
    NEAP_CO_LET(const Found old, co_await hash.FindWithExpiry(field));
    if (!call.ReplyValue(old)) co_return {};
    if (old && (expiry || (options.persists && old->expiry)))
      NEAP_CO_TRY(co_await hash.Put({field, old->bytes.view()}, expiry));
  }
  co_return hash.Save();
}

Task<Result<>> SetAndExpire(Call& call) {
  const FieldList list(call.args.subspan(2));
  NEAP_CO_LET(const Options options, ParseOptions(list.options()));
  if (options.persists) co_return SyntaxError();
  NEAP_CO_LET(const Args pairs, list.Fields(2));
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  if (options.key_exists == !hash.existed()) co_return call.Answer(0);
  NEAP_CO_LET(const auto expiry, ParseExpiry(call, options));
  for (std::size_t i = 0; options.fields_exist && i < pairs.size(); i += 2) {
    NEAP_CO_LET(const auto old, co_await hash.Find(pairs[i]));
    if (options.fields_exist != old.has_value()) co_return call.Answer(0);
  }
  for (std::size_t i = 0; i < pairs.size(); i += 2) {
    const Item item{pairs[i], pairs[i + 1]};
    NEAP_CO_TRY(co_await (options.keeps ? hash.Update(item) : hash.Put(item, expiry)));
  }
  call.reply.Integer(1);
  co_return hash.Save();
}

}  // namespace

std::span<const DataCommand> ExpiringFieldCommands() {
  using enum Access;
  constexpr Keys kOne = Keys::kFirst;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"hexpire", -6, kRestate, kOne}, Expire<kSeconds>},
      {{"hpexpire", -6, kRestate, kOne}, Expire<kMilliseconds>},
      {{"hexpireat", -6, kRestate, kOne}, Expire<kUnixSeconds>},
      {{"hpexpireat", -6, kRestate, kOne}, Expire<kUnixMilliseconds>},
      {{"httl", -5, kRead, kOne}, TimeToLive<kSeconds>},
      {{"hpttl", -5, kRead, kOne}, TimeToLive<kMilliseconds>},
      {{"hexpiretime", -5, kRead, kOne}, TimeToLive<kUnixSeconds>},
      {{"hpexpiretime", -5, kRead, kOne}, TimeToLive<kUnixMilliseconds>},
      {{"hpersist", -5, kRestate, kOne}, Persist},
      {{"hgetex", -5, kRestate, kOne}, GetAndExpire},
      {{"hsetex", -6, kGrow, kOne}, SetAndExpire},
  });
  return kCommands;
}

}  // namespace neap::redis
