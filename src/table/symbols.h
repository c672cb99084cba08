// table/symbols.h: a file's table of common strings, each of which a value spells as one byte.
//
// It lets values be coded one by one and still share what they have in common, like the field names
// of JSON. The idea is that of FSST (Boncz, Neumann and Leis, 2020). A symbol is only ever used
// whole, so one that a live value uses is a part of that value, and tells nothing of deleted ones.
// A file keeps no other: see Writer::Finish.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace neap::table {

// Some of a table's symbols, as their codes.
using SymbolSet = std::string;

class Symbols {
 public:
  static constexpr std::size_t kMaxSymbolBytes = 16;
  // It is followed by a byte that stands for itself. Every lesser code may have a symbol.
  static constexpr std::uint8_t kEscape = 255;

  // In the order of their codes; an empty one is a gap. Absent if there are too many, or too long.
  [[nodiscard]] static std::optional<Symbols> Of(std::span<const std::string_view> texts);
  // A table that suits values like these.
  [[nodiscard]] static Symbols Train(std::span<const std::string_view> values);

  [[nodiscard]] std::string_view text(std::uint8_t code) const {
    return {texts_[code].data(), sizes_[code]};
  }
  [[nodiscard]] SymbolSet all() const;
  // Those of both. Absent if some code stands for different strings in the two.
  [[nodiscard]] std::optional<Symbols> With(const Symbols& other) const;
  // For Of, with gaps for all that are not `kept`.
  [[nodiscard]] std::vector<std::string_view> Texts(const SymbolSet& kept) const;

  // Whether `codes`, which may be any bytes, filled `raw` exactly. It may overwrite
  // kMaxSymbolBytes after that.
  [[nodiscard]] bool Decode(std::string_view codes, std::span<char> raw) const;

  bool operator==(const Symbols&) const = default;

 private:
  std::array<std::array<char, kMaxSymbolBytes>, 256> texts_{};
  std::array<std::uint8_t, 256> sizes_{};
};

// Spells values with the longest symbol that fits at each step.
class SymbolCoder {
 public:
  explicit SymbolCoder(const Symbols& symbols);

  // The result is in `scratch`.
  std::string_view Code(std::string_view raw, std::string& scratch) const;

 private:
  using Wide = unsigned __int128;
  static_assert(sizeof(Wide) == Symbols::kMaxSymbolBytes);

  struct Candidate {
    Wide text = 0;
    Wide mask = 0;
    std::uint8_t size = 0;
    std::uint8_t next = Symbols::kEscape;
  };

  // A symbol, or else the escape, which stands for one byte.
  struct Match {
    std::uint8_t code = Symbols::kEscape;
    std::uint8_t size = 1;
  };

  [[nodiscard]] static std::size_t Bucket(Wide text);
  // Of the first `size` bytes of `text`.
  [[nodiscard]] Match Longest(Wide text, std::size_t size) const;

  std::array<Candidate, 256> candidates_{};
  // Symbols of three bytes or more are chained, the longest first, by their first three.
  std::array<std::uint8_t, 8192> buckets_{};
  // The longest of the rest for any two bytes. Ids and numbers are spelt with these, and a branch
  // on their digits could not be predicted.
  std::array<Match, 1 << 16> pairs_;
  std::array<Match, 256> singles_;
};

// Notes which symbols coded values use.
class SymbolTally {
 public:
  void Add(std::string_view codes);
  [[nodiscard]] SymbolSet FoundAmong(SymbolSet sought) const;

 private:
  std::array<bool, 256> used_{};
};

}  // namespace neap::table
