// base/codec.h: the binary form of plain structs, for messages, log records and the catalog.
//
// A struct is its number of fields and then each field, so a later version may add fields at the
// end and still read what an earlier one wrote. Integers are varints. Strings and vectors start
// with their length; optionals and variants with a tag. Decoding is safe on any input.
//
// A struct that has grown says how many fields it had in each format after which it grew:
//
//   static constexpr std::size_t kFieldsInV2 = 3;
//   static constexpr std::size_t kFieldsInV3 = 5;
//
// Later fields are left out while they are at their defaults, so an earlier format can read the
// struct until one is set. Set one only when the cluster is at its format. A report or a hint,
// whose reader can do without them, may always set them, and has them dropped from an earlier
// format if it also says:
//
//   static constexpr bool kAdvisory = true;
#pragma once

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/format.h"
#include "base/rare.h"
#include "base/result.h"

namespace neap {

template <class T>
concept PlainStruct = std::is_class_v<T> && std::is_aggregate_v<T>;

class Encoder {
 public:
  // Large Bytes that were not copied to the output, and where in it they belong.
  struct Insert {
    std::size_t offset = 0;
    Bytes bytes;
  };

  explicit Encoder(std::string& out, Format format = kNewestFormat,
                   std::vector<Insert>* inserts = nullptr)
      : out_(out), format_(format), inserts_(inserts) {}

  template <std::unsigned_integral T>
  void Put(T number) {
    std::uint64_t rest = number;
    for (; rest >= 0x80; rest >>= 7) out_.push_back(static_cast<char>(rest | 0x80));
    out_.push_back(static_cast<char>(rest));
  }
  template <std::signed_integral T>
  void Put(T number) {
    const auto bits = static_cast<std::uint64_t>(number) << 1;
    Put(number < 0 ? ~bits : bits);
  }
  template <class T>
    requires std::is_enum_v<T>
  void Put(T value) {
    Put(static_cast<std::underlying_type_t<T>>(value));
  }
  void Put(double number) { Put(std::bit_cast<std::uint64_t>(number)); }
  template <class Rep, class Period>
  void Put(std::chrono::duration<Rep, Period> duration) {
    Put(duration.count());
  }
  template <class Clock, class Unit>
  void Put(std::chrono::time_point<Clock, Unit> time) {
    Put(time.time_since_epoch());
  }
  void Put(std::string_view text) {
    Put(text.size());
    out_.append(text);
  }
  void Put(const Bytes& bytes) {
    if (inserts_ == nullptr || bytes.size() < kLeastInsertBytes) return Put(bytes.view());
    Put(bytes.size());
    inserts_->push_back({out_.size(), bytes});
  }
  template <class T>
  void Put(const std::vector<T>& items) {
    Put(items.size());
    for (const T& item : items) Put(item);
  }
  template <class T>
  void Put(const std::optional<T>& maybe) {
    Put(maybe.has_value());
    if (maybe) Put(*maybe);
  }
  template <class... T>
  void Put(const std::variant<T...>& choice) {
    Put(choice.index());
    std::visit([this](const auto& chosen) { this->Put(chosen); }, choice);
  }
  template <PlainStruct T>
  void Put(const T& record) {
    const std::size_t fields = CountFields(record);
    Put(fields);
    boost::pfr::for_each_field(record, [&](const auto& field, std::size_t index) {
      if (index < fields) this->Put(field);
    });
  }

 private:
  template <PlainStruct T>
  static constexpr std::size_t FieldsIn(Format format) {
    if constexpr (requires { T::kFieldsInV1; }) {
      if (format == Format::kV1) return T::kFieldsInV1;
    }
    if constexpr (requires { T::kFieldsInV2; }) {
      if (format <= Format::kV2) return T::kFieldsInV2;
    }
    if constexpr (requires { T::kFieldsInV3; }) {
      if (format <= Format::kV3) return T::kFieldsInV3;
    }
    if constexpr (requires { T::kFieldsInV4; }) {
      if (format <= Format::kV4) return T::kFieldsInV4;
    }
    if constexpr (requires { T::kFieldsInV5; }) {
      if (format <= Format::kV5) return T::kFieldsInV5;
    }
    if constexpr (requires { T::kFieldsInV6; }) {
      if (format <= Format::kV6) return T::kFieldsInV6;
    }
    return boost::pfr::tuple_size_v<T>;
  }

  template <PlainStruct T>
  [[nodiscard]] std::size_t CountFields(const T& record) const {
    constexpr std::size_t kFirst = FieldsIn<T>(Format::kV1);
    if constexpr (kFirst < boost::pfr::tuple_size_v<T>) {
      static const T kDefault{};
      std::size_t fields = EndOfChanges<kFirst>(record, kDefault);
      if (requires { T::kAdvisory; }) fields = std::min(fields, FieldsIn<T>(format_));
      // Even for an earlier format: a peer that heard first of the rise may have passed the field
      // on. The simulation checks that there is no other cause.
      if constexpr (requires { T::kFieldsInV5; }) {
        if (fields > T::kFieldsInV5) Rare<"codec: a field of format 6">();
      }
      if constexpr (requires { T::kFieldsInV6; }) {
        if (fields > T::kFieldsInV6) Rare<"codec: a field of format 7">();
      }
      return fields;
    }
    return kFirst;
  }

  // The index after the last field from `First` on that differs from the default, or else `First`.
  template <std::size_t First, class T, std::size_t End = boost::pfr::tuple_size_v<T>>
  static std::size_t EndOfChanges(const T& record, const T& unset) {
    if constexpr (End > First) {
      if (IsDefault(boost::pfr::get<End - 1>(record), boost::pfr::get<End - 1>(unset))) {
        return EndOfChanges<First, T, End - 1>(record, unset);
      }
    }
    return End;
  }

  template <class T>
  static bool IsDefault(const T& value, const T& unset) {
    if constexpr (PlainStruct<T>) {
      return EndOfChanges<0>(value, unset) == 0;
    } else if constexpr (requires { value.empty(); }) {
      return value.empty() && unset.empty();
    } else if constexpr (requires { value.has_value(); }) {
      return !value && !unset;
    } else {
      return value == unset;
    }
  }

  // Fewer are quicker to copy than to send by themselves.
  static constexpr std::size_t kLeastInsertBytes = std::size_t{256} << 10;

  std::string& out_;
  Format format_;
  std::vector<Insert>* inserts_;
};

// Decoded Bytes share the input, and decoded string_views point into it.
// After a failure every further value is zero or empty.
class Decoder {
 public:
  explicit Decoder(const Bytes& input) : input_(input), rest_(input.view()) {}
  explicit Decoder(Bytes&&) = delete;

  [[nodiscard]] bool failed() const { return failed_; }
  // It failed at a field or an alternative that it does not know.
  [[nodiscard]] bool too_new() const { return too_new_; }
  [[nodiscard]] std::string_view rest() const { return rest_; }

  template <std::unsigned_integral T>
  void Get(T& number) {
    const std::uint64_t wide = Varint();
    number = static_cast<T>(wide);
    Require(number == wide);
  }
  template <std::signed_integral T>
  void Get(T& number) {
    const std::uint64_t bits = Varint();
    number = static_cast<T>((bits & 1) != 0 ? ~(bits >> 1) : bits >> 1);
  }
  template <class T>
    requires std::is_enum_v<T>
  void Get(T& value) {
    value = static_cast<T>(Take<std::underlying_type_t<T>>());
  }
  void Get(double& number) { number = std::bit_cast<double>(Varint()); }
  template <class Rep, class Period>
  void Get(std::chrono::duration<Rep, Period>& duration) {
    duration = std::chrono::duration<Rep, Period>(Take<Rep>());
  }
  template <class Clock, class Unit>
  void Get(std::chrono::time_point<Clock, Unit>& time) {
    time = std::chrono::time_point<Clock, Unit>(Take<Unit>());
  }
  void Get(std::string_view& text) {
    const std::size_t size = Length();
    text = rest_.substr(0, size);
    rest_.remove_prefix(size);
  }
  void Get(std::string& text) { text = Take<std::string_view>(); }
  void Get(Bytes& bytes) { bytes = input_.Share(Take<std::string_view>()); }
  template <class T>
  void Get(std::vector<T>& items) {
    items.clear();
    for (std::size_t left = Length(); left > 0 && !failed_; --left) items.push_back(Take<T>());
  }
  template <class T>
  void Get(std::optional<T>& maybe) {
    maybe.reset();
    if (Take<bool>()) maybe = Take<T>();
  }
  template <class... T>
  void Get(std::variant<T...>& choice) {
    const std::uint64_t tag = Varint();
    std::uint64_t index = 0;
    if (tag >= sizeof...(T)) too_new_ = true;
    Require(((index++ == tag && (choice = Take<T>(), true)) || ...));
  }
  template <PlainStruct T>
  void Get(T& record) {
    const std::uint64_t fields = Varint();
    if (!Require(fields <= boost::pfr::tuple_size_v<T>)) too_new_ = true;
    boost::pfr::for_each_field(record, [&](auto& field, std::size_t index) {
      if (index < fields) this->Get(field);
    });
  }

  // Bytes whose number is known.
  std::string_view TakeBytes(std::size_t size) {
    if (!Require(size <= rest_.size())) return {};
    rest_.remove_prefix(size);
    return {rest_.data() - size, size};
  }

  template <class T>
  T Take() {
    T value{};
    Get(value);
    return value;
  }

 private:
  bool Require(bool condition) {
    if (!condition) {
      failed_ = true;
      rest_ = {};
    }
    return condition;
  }

  std::uint64_t Varint() {
    std::uint64_t number = 0;
    for (int shift = 0; Require(shift < 64 && !rest_.empty()); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      number |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return number;
    }
    return 0;
  }

  // Every item takes a byte or more, so no honest length exceeds the rest of the input.
  std::size_t Length() {
    const std::uint64_t length = Varint();
    return Require(length <= rest_.size()) ? length : 0;
  }

  const Bytes& input_;
  std::string_view rest_;
  bool failed_ = false;
  bool too_new_ = false;
};

template <class T>
[[nodiscard]] std::string Encode(const T& value, Format format = kNewestFormat) {
  std::string out;
  Encoder(out, format).Put(value);
  return out;
}

template <class T>
[[nodiscard]] Result<T> Decode(const Bytes& input) {
  Decoder decoder(input);
  auto value = decoder.Take<T>();
  if (decoder.failed() || !decoder.rest().empty()) {
    return Fail(ErrorKind::kDamaged, "a record is malformed, or from a later version of Neap");
  }
  return value;
}

// For bytes that passed a checksum, in which what can't be understood is therefore not damage.
template <class T>
[[nodiscard]] Result<T> DecodeSound(const Bytes& input) {
  Result<T> value = Decode<T>(input);
  if (value) return value;
  Decoder decoder(input);
  (void)decoder.Take<T>();
  if (decoder.too_new()) return Fail(ErrorKind::kTooNew, "a later version of Neap wrote it");
  return value;
}

}  // namespace neap
