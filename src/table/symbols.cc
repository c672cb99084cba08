#include "table/symbols.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <memory>
#include <utility>

namespace neap::table {
namespace {

static_assert(std::endian::native == std::endian::little, "SymbolCoder compares text as numbers");

// Each round can double a symbol's length.
constexpr int kTrainingRounds = 6;
// A rarer string saves next to nothing, and is likely to be one value's own.
constexpr std::size_t kLeastUses = 4;

// How often each symbol or escaped byte, and each two in a row, were used to spell some values.
class Uses {
 public:
  explicit Uses(const Symbols& symbols) : symbols_(symbols) {}

  void Add(std::string_view codes) {
    std::uint32_t last = 0;
    for (std::size_t at = 0; at < codes.size(); ++at) {
      const bool first = at == 0;
      std::uint32_t token = static_cast<std::uint8_t>(codes[at]);
      if (token == Symbols::kEscape) token = kFirstByte + static_cast<std::uint8_t>(codes[++at]);
      ++tokens_[token];
      if (!first) pairs_.push_back((last * kTokens) + token);
      last = token;
    }
  }

  // The bytes that each string would cover as a symbol.
  std::map<std::string, std::size_t> Gains() {
    std::map<std::string, std::size_t> gains;
    const auto propose = [&](std::string text, std::size_t uses) {
      text.resize(std::min(text.size(), Symbols::kMaxSymbolBytes));
      // A byte without a symbol takes two.
      gains[text] += uses * std::max<std::size_t>(text.size(), 2);
    };
    for (std::uint32_t token = 0; token < kTokens; ++token) {
      if (tokens_[token] >= kLeastUses) propose(TextOf(token), tokens_[token]);
    }
    std::ranges::sort(pairs_);
    for (auto pair = pairs_.begin(); pair != pairs_.end();) {
      const auto end = std::find_if(pair, pairs_.end(), [&](auto other) { return other != *pair; });
      const std::size_t uses = end - pair;
      if (uses >= kLeastUses) propose(TextOf(*pair / kTokens) + TextOf(*pair % kTokens), uses);
      pair = end;
    }
    return gains;
  }

 private:
  static constexpr std::uint32_t kFirstByte = 256;
  static constexpr std::uint32_t kTokens = 512;

  [[nodiscard]] std::string TextOf(std::uint32_t token) const {
    if (token < kFirstByte) return std::string(symbols_.text(token));
    return {static_cast<char>(token - kFirstByte)};
  }

  const Symbols& symbols_;
  std::array<std::size_t, kTokens> tokens_{};
  std::vector<std::uint32_t> pairs_;
};

}  // namespace

std::optional<Symbols> Symbols::Of(std::span<const std::string_view> texts) {
  if (texts.size() > kEscape) return std::nullopt;
  Symbols symbols;
  for (std::size_t code = 0; code < texts.size(); ++code) {
    if (texts[code].size() > kMaxSymbolBytes) return std::nullopt;
    symbols.sizes_[code] = texts[code].copy(symbols.texts_[code].data(), kMaxSymbolBytes);
  }
  return symbols;
}

Symbols Symbols::Train(std::span<const std::string_view> values) {
  Symbols symbols;
  std::string scratch;
  for (int round = 0; round < kTrainingRounds; ++round) {
    const auto coder = std::make_unique<SymbolCoder>(symbols);
    Uses uses(symbols);
    for (const std::string_view value : values) uses.Add(coder->Code(value, scratch));
    const std::map<std::string, std::size_t> gains = uses.Gains();
    std::vector<std::pair<std::size_t, std::string_view>> ranked;
    ranked.reserve(gains.size());
    for (const auto& [text, gain] : gains) ranked.emplace_back(gain, text);
    std::ranges::sort(ranked, std::greater());
    std::vector<std::string_view> best(std::min<std::size_t>(ranked.size(), kEscape));
    for (std::size_t code = 0; code < best.size(); ++code) best[code] = ranked[code].second;
    symbols = Of(best).value();
  }
  return symbols;
}

SymbolSet Symbols::all() const {
  SymbolSet codes;
  for (std::uint8_t code = 0; code < kEscape; ++code) {
    if (sizes_[code] > 0) codes.push_back(static_cast<char>(code));
  }
  return codes;
}

std::optional<Symbols> Symbols::With(const Symbols& other) const {
  Symbols both = *this;
  for (const std::uint8_t code : other.all()) {
    if (sizes_[code] > 0 && text(code) != other.text(code)) return std::nullopt;
    both.texts_[code] = other.texts_[code];
    both.sizes_[code] = other.sizes_[code];
  }
  return both;
}

std::vector<std::string_view> Symbols::Texts(const SymbolSet& kept) const {
  std::vector<std::string_view> texts;
  for (const std::uint8_t code : kept) {
    if (sizes_[code] == 0) continue;
    texts.resize(std::max<std::size_t>(texts.size(), code + 1));
    texts[code] = text(code);
  }
  return texts;
}

bool Symbols::Decode(std::string_view codes, std::span<char> raw) const {
  char* out = raw.data();
  char* const end = out + raw.size();
  for (const char* in = codes.begin(); in != codes.end();) {
    if (out >= end) return false;
    const auto code = static_cast<std::uint8_t>(*in++);
    if (sizes_[code] > 0) [[likely]] {
      std::memcpy(out, texts_[code].data(), kMaxSymbolBytes);
      out += sizes_[code];
    } else {
      if (code != kEscape || in == codes.end()) return false;
      *out++ = *in++;
    }
  }
  return out == end;
}

SymbolCoder::SymbolCoder(const Symbols& symbols) {
  buckets_.fill(Symbols::kEscape);
  SymbolSet codes = symbols.all();
  std::ranges::sort(codes, {}, [&](std::uint8_t code) { return symbols.text(code).size(); });
  for (const std::uint8_t code : codes) {
    const std::string_view text = symbols.text(code);
    Candidate& candidate = candidates_[code];
    candidate.size = text.size();
    std::memcpy(&candidate.text, text.data(), text.size());
    std::memset(&candidate.mask, 0xff, text.size());
    if (text.size() == 1) singles_[static_cast<std::uint8_t>(text[0])] = {code, 1};
    if (text.size() > 2) candidate.next = std::exchange(buckets_[Bucket(candidate.text)], code);
  }
  for (auto* row = pairs_.begin(); row != pairs_.end();) row = std::ranges::copy(singles_, row).out;
  for (const std::uint8_t code : codes) {
    const Candidate& candidate = candidates_[code];
    if (candidate.size == 2) pairs_[static_cast<std::uint16_t>(candidate.text)] = {code, 2};
  }
}

std::size_t SymbolCoder::Bucket(Wide text) {
  return (static_cast<std::uint32_t>(text) * (2654435761U << 8)) >> 19;
}

SymbolCoder::Match SymbolCoder::Longest(Wide text, std::size_t size) const {
  for (std::uint8_t code = buckets_[Bucket(text)]; code != Symbols::kEscape;) {
    const Candidate& candidate = candidates_[code];
    if ((text & candidate.mask) == candidate.text && candidate.size <= size)
      return {code, candidate.size};
    code = candidate.next;
  }
  if (size == 1) [[unlikely]] {
    return singles_[static_cast<std::uint8_t>(text)];
  }
  return pairs_[static_cast<std::uint16_t>(text)];
}

std::string_view SymbolCoder::Code(std::string_view raw, std::string& scratch) const {
  // The codes come first, and then a copy of the value that it is safe to read past.
  scratch.resize(std::max(scratch.size(), (3 * raw.size()) + sizeof(Wide)));
  char* out = scratch.data();
  const char* in = out + (2 * raw.size());
  raw.copy(out + (2 * raw.size()), raw.size());
  for (const char* const end = in + raw.size(); in < end;) {
    Wide text = 0;
    std::memcpy(&text, in, sizeof(text));
    const Match match = Longest(text, end - in);
    out[0] = static_cast<char>(match.code);
    out[1] = *in;
    out += match.code == Symbols::kEscape ? 2 : 1;
    in += match.size;
  }
  return {scratch.data(), out};
}

void SymbolTally::Add(std::string_view codes) {
  while (!codes.empty()) {
    const std::string_view plain = codes.substr(0, codes.find(static_cast<char>(Symbols::kEscape)));
    for (const std::uint8_t code : plain) used_[code] = true;
    codes.remove_prefix(std::min(plain.size() + 2, codes.size()));
  }
}

SymbolSet SymbolTally::FoundAmong(SymbolSet sought) const {
  std::erase_if(sought, [this](std::uint8_t code) { return !used_[code]; });
  return sought;
}

}  // namespace neap::table
