// The commands that see a string as bits. Bit 0 is the highest of the first byte.
#include <bit>

#include "engine/patch.h"
#include "redis/data_commands.h"
#include "redis/large_values.h"

namespace neap::redis {
namespace {

// So many bytes are gone through between rests.
constexpr std::size_t kPieceBytes = 64 * kKiB;

constexpr std::string_view kBadOffset = "ERR bit offset is not an integer or out of range";

using Wide = __int128;

std::string_view TextOf(const Found& value) { return value ? value->bytes.view() : ""; }

Task<> Pace(Call& call) {
  call.meter.Spend(kPieceBytes);
  if (call.meter.MustRest()) co_await call.meter.Rest();
}

unsigned BitAt(std::string_view text, std::uint64_t at) {
  return at / 8 < text.size() ? (static_cast<unsigned char>(text[at / 8]) >> (7 - (at % 8))) & 1U
                              : 0;
}

// Some bits, read as a number.
struct Field {
  static Result<Field> Parse(Call& call, std::string_view type, std::string_view offset,
                             bool writes) {
    const bool is_signed = type.starts_with('i') || type.starts_with('I');
    const bool known = is_signed || type.starts_with('u') || type.starts_with('U');
    const std::int64_t bits = known ? ParseInteger(type.substr(1)).value_or(0) : 0;
    if (bits < 1 || bits > (is_signed ? 64 : 63)) {
      return Refusal(
          "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported "
          "but i64 is.");
    }
    const bool in_fields = offset.starts_with('#');
    const Wide first =
        Wide{ParseInteger(offset.substr(in_fields ? 1 : 0)).value_or(-1)} * (in_fields ? bits : 1);
    if (first < 0) return Refusal(kBadOffset);
    if (first + bits > Wide{8} * engine::kMaxValueBytes) {
      const auto size_bytes = static_cast<std::uint64_t>(std::min<Wide>(first / 8, INT64_MAX)) + 1;
      return writes ? call.TooLong(kBadOffset, size_bytes) : Refusal(kBadOffset);
    }
    return Field{static_cast<std::uint64_t>(first), static_cast<unsigned>(bits), is_signed};
  }

  [[nodiscard]] Wide least() const { return is_signed ? -(Wide{1} << (bits - 1)) : 0; }
  [[nodiscard]] Wide most() const { return least() + (Wide{1} << bits) - 1; }
  [[nodiscard]] Wide Wrap(Wide number) const {
    return ((number - least()) & (most() - least())) + least();
  }
  [[nodiscard]] std::size_t end_byte() const { return (first + bits + 7) / 8; }

  [[nodiscard]] std::int64_t Read(std::string_view text) const {
    Wide number = 0;
    for (unsigned i = 0; i < bits; ++i) number = (number << 1) | BitAt(text, first + i);
    return static_cast<std::int64_t>(Wrap(number));
  }
  void Write(std::string& text, Wide number) const {
    for (std::uint64_t at = first + bits; at-- > first; number >>= 1) {
      if (BitAt(text, at) != (number & 1))
        text[at / 8] = static_cast<char>(text[at / 8] ^ (0x80 >> (at % 8)));
    }
  }

  std::uint64_t first = 0;
  unsigned bits = 1;
  bool is_signed = false;
};

Result<Field> ToBit(Call& call, std::string_view offset, bool writes) {
  return offset.starts_with('#') ? Refusal(kBadOffset) : Field::Parse(call, "u1", offset, writes);
}

Result<std::string> Widened(Call& call, const Found& old, std::size_t least_bytes) {
  const std::size_t size = std::max(TextOf(old).size(), least_bytes);
  if (!call.meter.Take(size)) return Meter::Starved();
  call.meter.Spend(size);
  std::string text;
  text.reserve(size);
  text.append(TextOf(old)).resize(size);
  return text;
}

Task<Result<>> GetBit(Call& call) {
  NEAP_CO_LET(const Field bit, ToBit(call, call.args[2], /*writes=*/false));
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  co_return call.Answer(bit.Read(TextOf(value)));
}

Task<Result<>> SetBit(Call& call) {
  NEAP_CO_LET(const Field bit, ToBit(call, call.args[2], /*writes=*/true));
  if (call.args[3] != "0" && call.args[3] != "1")
    co_return Refusal("ERR bit is not an integer or out of range");
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  const std::size_t offset = bit.first / 8;
  const std::string_view before = TextOf(old).substr(std::min(offset, TextOf(old).size()), 1);
  std::string byte(1, before.empty() ? '\0' : before.front());
  Field{bit.first % 8}.Write(byte, call.args[3] == "1" ? 1 : 0);
  if (byte != before || (old && call.transaction.Renews(call.family, *old))) {
    co_await Overlay(call, call.key(), old, offset, byte);
  }
  co_return call.Answer(bit.Read(TextOf(old)));
}

// In bits. The end is excluded.
struct Stretch {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  bool backwards = false;  // Both indexes were negative, and in the wrong order.
};

// Up to a first index, a last, and BIT or BYTE.
Result<Stretch> ToStretch(Args words, std::string_view text) {
  if (words.size() > 3) return SyntaxError();
  NEAP_LET(std::int64_t first, words.empty() ? 0 : ToInteger(words[0]));
  NEAP_LET(std::int64_t last, words.size() < 2 ? -1 : ToInteger(words[1]));
  const bool in_bits = words.size() == 3 && IsWord(words[2], "bit");
  if (words.size() == 3 && !in_bits && !IsWord(words[2], "byte")) return SyntaxError();
  const bool backwards = last < 0 && first < 0 && first > last;
  const std::int64_t size = std::ssize(text) * (in_bits ? 8 : 1);
  first = first < 0 ? std::max<std::int64_t>(first + size, 0) : first;
  last = std::min(last < 0 ? std::max<std::int64_t>(last + size, 0) : last, size - 1);
  if (first > last) return Stretch{};
  const std::uint64_t unit = in_bits ? 1 : 8;
  return Stretch{first * unit, (last + 1) * unit, backwards};
}

// The byte, less the bits that are outside the stretch.
unsigned char Within(const Stretch& stretch, std::size_t at, unsigned byte) {
  if (at == stretch.first / 8) byte &= 0xffU >> (stretch.first % 8);
  if (at == stretch.end / 8) byte &= 0xff00U >> (stretch.end % 8);
  return byte;
}

Task<Result<>> BitCount(Call& call) {
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  if (!value) co_return call.Answer(0);
  if (call.args.size() == 3) co_return SyntaxError();
  const std::string_view text = TextOf(value);
  NEAP_CO_LET(const Stretch stretch, ToStretch(call.args.subspan(2), text));
  std::uint64_t ones = 0;
  for (std::size_t at = stretch.first / 8; 8 * at < stretch.end && !stretch.backwards; ++at) {
    if (at % kPieceBytes == kPieceBytes - 1) co_await Pace(call);
    ones += std::popcount(Within(stretch, at, text[at]));
  }
  co_return call.Answer(ones);
}

Task<Result<>> BitPos(Call& call) {
  NEAP_CO_LET(const std::int64_t bit, ToInteger(call.args[2]));
  if (bit != 0 && bit != 1) co_return Refusal("ERR The bit argument must be 1 or 0.");
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  if (!value) co_return call.Answer(-bit);
  const std::string_view text = TextOf(value);
  NEAP_CO_LET(const Stretch stretch, ToStretch(call.args.subspan(3), text));
  for (std::size_t at = stretch.first / 8; 8 * at < stretch.end; ++at) {
    if (at % kPieceBytes == kPieceBytes - 1) co_await Pace(call);
    const unsigned char byte = Within(stretch, at, bit == 1 ? text[at] : ~text[at]);
    if (byte != 0) co_return call.Answer((8 * at) + std::countl_zero(byte));
  }
  // Unless an end is given, zeros follow the string.
  const bool goes_on = bit == 0 && call.args.size() < 5 && stretch.end > 0;
  co_return goes_on ? call.Answer(stretch.end) : call.Answer(-1);
}

Task<Result<>> BitOp(Call& call) {
  const auto is = [&call](std::string_view name) { return IsWord(call.args[1], name); };
  const bool is_and = is("and");
  const bool is_or = is("or");
  const bool is_not = is("not");
  if (!is_and && !is_or && !is_not && !is("xor")) co_return SyntaxError();
  if (is_not && call.args.size() != 4)
    co_return Refusal("ERR BITOP NOT must be called with a single source key.");
  NEAP_CO_TRY(collections::CheckKey(call.args[2]));
  Meter::Loan loan(call.meter);
  std::string result;
  for (std::size_t i = 3; i < call.args.size(); ++i) {
    NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.args[i])));
    const std::string_view text = TextOf(value);
    const std::size_t size = std::max(result.size(), text.size());
    NEAP_CO_TRY(loan.Resize(2 * size + text.size()));
    result.resize(size, i == 3 && (is_and || is_not) ? '\xff' : '\0');
    for (std::size_t at = 0; at < (is_and ? size : text.size()); ++at) {
      if (at % kPieceBytes == kPieceBytes - 1) co_await Pace(call);
      const char byte = at < text.size() ? text[at] : '\0';
      result[at] = static_cast<char>(is_and  ? result[at] & byte
                                     : is_or ? result[at] | byte
                                             : result[at] ^ byte);
    }
  }
  result.empty() ? call.transaction.Delete(call.family, call.args[2])
                 : call.Put(call.args[2], result, std::nullopt);
  co_return call.Answer(result.size());
}

struct Operation {
  enum class Verb : std::uint8_t { kGet, kSet, kAdd };
  enum class Overflow : std::uint8_t { kWrap, kSaturate, kFail };

  void Apply(std::string& text, Writer& reply) const {
    const std::int64_t old = field.Read(text);
    const Wide given = field.is_signed ? Wide{amount} : Wide{static_cast<std::uint64_t>(amount)};
    const Wide exact = verb == Verb::kAdd ? Wide{old} + amount : given;
    const Wide number = overflow == Overflow::kWrap
                            ? field.Wrap(exact)
                            : std::clamp(exact, field.least(), field.most());
    if (overflow == Overflow::kFail && number != exact) return reply.Null();
    field.Write(text, number);
    reply.Integer(verb == Verb::kAdd ? static_cast<std::int64_t>(number) : old);
  }

  Verb verb = Verb::kGet;
  Overflow overflow = Overflow::kWrap;
  Field field;
  std::int64_t amount = 0;
};

// Returns false, having done nothing, if the whole of `text` must be put.
bool PatchFields(Call& call, const Found& old, std::string_view text,
                 std::vector<Operation> operations) {
  if (TextOf(old).size() < engine::kLeastPatchedBytes) return false;
  std::ranges::sort(operations, {}, [](const Operation& each) { return each.field.first; });
  std::string patch;
  engine::PatchBuilder builder(TextOf(old), patch);
  std::size_t reached = 0;
  for (const Operation& each : operations) {
    if (each.verb == Operation::Verb::kGet || each.field.end_byte() <= reached) continue;
    const std::size_t start = std::max(reached, each.field.first / 8);
    reached = each.field.end_byte();
    builder.Replace(start, reached - start, text.substr(start, reached - start));
  }
  return call.transaction.Patch(call.family, {call.key(), patch, KeptExpiry(old)}, TextOf(old));
}

void Store(Call& call, const Found& old, std::string_view text,
           const std::vector<Operation>& operations) {
  constexpr std::size_t kMostPatchedFields = 4096;
  const bool changed = text != TextOf(old) || (old && call.transaction.Renews(call.family, *old));
  if (changed &&
      (operations.size() > kMostPatchedFields || !PatchFields(call, old, text, operations))) {
    call.Put(call.key(), text, KeptExpiry(old));
  }
  call.meter.Give(text.size());
}

Result<std::vector<Operation>> ParseOperations(Call& call, Args words) {
  using enum Operation::Overflow;
  using enum Operation::Verb;
  std::vector<Operation> operations;
  for (Operation next; !words.empty();) {
    if (words.size() >= 2 && IsWord(words[0], "overflow")) {
      next.overflow = IsWord(words[1], "sat")    ? kSaturate
                      : IsWord(words[1], "fail") ? kFail
                                                 : kWrap;
      if (next.overflow == kWrap && !IsWord(words[1], "wrap"))
        return Refusal("ERR Invalid OVERFLOW type specified");
      words = words.subspan(2);
      continue;
    }
    next.verb = IsWord(words[0], "set") ? kSet : IsWord(words[0], "incrby") ? kAdd : kGet;
    const std::size_t size = next.verb == kGet ? 3 : 4;
    if (words.size() < size || (next.verb == kGet && !IsWord(words[0], "get")))
      return SyntaxError();
    NEAP_LET(next.field, Field::Parse(call, words[1], words[2], next.verb != kGet));
    NEAP_LET(next.amount, next.verb == kGet ? 0 : ToInteger(words[3]));
    operations.push_back(next);
    words = words.subspan(size);
  }
  return operations;
}

template <bool MayWrite>
Task<Result<>> BitField(Call& call) {
  Meter::Loan loan(call.meter);
  NEAP_CO_TRY(loan.Resize(call.args.size() * sizeof(Operation)));
  NEAP_CO_LET(const auto operations, ParseOperations(call, call.args.subspan(2)));
  std::size_t written_end = 0;
  for (const Operation& each : operations) {
    if (each.verb != Operation::Verb::kGet)
      written_end = std::max(written_end, each.field.end_byte());
  }
  if (written_end > 0 && !MayWrite)
    co_return Refusal("ERR BITFIELD_RO only supports the GET subcommand");
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  NEAP_CO_LET(std::string text, written_end > 0 ? Widened(call, old, written_end) : "");
  call.reply.Array(operations.size());
  for (std::size_t done = 0; const Operation& each : operations) {
    if (++done % (kPieceBytes / 256) == 0) co_await Pace(call);
    each.verb != Operation::Verb::kGet
        ? each.Apply(text, call.reply)
        : call.reply.Integer(each.field.Read(written_end > 0 ? text : TextOf(old)));
  }
  if (written_end > 0) Store(call, old, text, operations);
  co_return {};
}

}  // namespace

std::span<const DataCommand> BitCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"getbit", 3, Access::kRead, Keys::kFirst}, GetBit},
      {{"setbit", 4, Access::kGrow, Keys::kFirst}, SetBit},
      {{"bitcount", -2, Access::kRead, Keys::kFirst}, BitCount},
      {{"bitpos", -3, Access::kRead, Keys::kFirst}, BitPos},
      {{"bitop", -4, Access::kGrow}, BitOp},
      {{"bitfield", -2, Access::kGrow, Keys::kFirst}, BitField<true>},
      {{"bitfield_ro", -2, Access::kRead, Keys::kFirst}, BitField<false>},
  });
  return kCommands;
}

}  // namespace neap::redis
