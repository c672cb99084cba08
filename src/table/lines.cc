#include "table/lines.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/codec.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// A plain page begins with its first line's number of fields, which is far less.
constexpr char kTerseMark = 'T';

struct Spelling {
  std::size_t shared = 0;  // With the key before.
  std::string_view suffix;
};

// Reads the keys of a page as they come, and puts them together once their total size is known.
class KeyReader {
 public:
  [[nodiscard]] bool Take(Decoder& decoder) {
    const auto shared = decoder.Take<std::size_t>();
    return Add({shared, decoder.Take<std::string_view>()});
  }
  [[nodiscard]] bool Repeat() { return Add({last_bytes_}); }

  void Expand(Lines& lines) const {
    lines.keys.resize(total_bytes_);
    char* to = lines.keys.data();
    std::string_view last;
    const Spelling* spelling = spellings_.data();
    for (Child& child : lines.children) {
      for (std::string_view* key : {&child.first_key, &child.last_key}) {
        char* const start = to;
        to = std::ranges::copy(last.substr(0, spelling->shared), to).out;
        to = std::ranges::copy(spelling++->suffix, to).out;
        *key = last = {start, to};
      }
    }
  }

 private:
  bool Add(Spelling spelling) {
    if (spelling.shared > last_bytes_) return false;
    last_bytes_ = spelling.shared + spelling.suffix.size();
    total_bytes_ += last_bytes_;
    spellings_[count_++] = spelling;
    return last_bytes_ <= kMaxKeyBytes;
  }

  std::array<Spelling, 2 * kMaxSectionBlocks> spellings_;
  std::size_t count_ = 0;
  std::size_t last_bytes_ = 0;
  std::size_t total_bytes_ = 0;
};

// `decoder` has just given the first block's offset.
std::optional<Lines> TakeTerse(Decoder& decoder, std::uint64_t offset) {
  const auto count = decoder.Take<std::size_t>();
  if (count == 0 || count > kMaxSectionBlocks) return std::nullopt;
  Lines lines;
  lines.children.resize(count);
  KeyReader keys;
  for (Child& child : lines.children) {
    decoder.Get(child.entries);
    if (!keys.Take(decoder)) return std::nullopt;
    if (!(child.entries == 1 ? keys.Repeat() : keys.Take(decoder))) return std::nullopt;
    const auto size_bytes = decoder.Take<std::uint32_t>();
    const std::string_view checksum = decoder.TakeBytes(sizeof(std::uint64_t));
    const auto oddities = decoder.Take<std::uint32_t>();
    child.tombstones = oddities / 2;
    if (oddities % 2 != 0) child.first_expiry = decoder.Take<Expiry>();
    decoder.Get(child.filter);
    if (decoder.failed()) return std::nullopt;
    child.extent = {offset, size_bytes, LoadWord(checksum.data())};
    offset = child.extent.end();
  }
  keys.Expand(lines);
  return lines;
}

}  // namespace

std::optional<Lines> ParseLines(std::string_view page) {
  const bool terse = page.starts_with(kTerseMark);
  const Bytes bytes(nullptr, page.substr(terse ? 1 : 0));
  Decoder decoder(bytes);
  std::optional<Lines> lines = terse ? TakeTerse(decoder, decoder.Take<std::uint64_t>()) : Lines();
  if (!lines) return std::nullopt;
  while (!terse && !decoder.rest().empty()) {
    // Or a page of zeros would be a line for each byte.
    if (lines->children.emplace_back(decoder.Take<Child>()).extent.offset == 0) return std::nullopt;
  }
  if (lines->children.empty() || decoder.failed() || !decoder.rest().empty()) return std::nullopt;
  lines->page_bytes = page.size();
  return lines;
}

std::optional<Lines> FindTerseLines(std::string_view bytes, std::uint64_t offset) {
  if (!bytes.starts_with(kTerseMark)) return std::nullopt;
  const Bytes rest(nullptr, bytes.substr(1));
  Decoder decoder(rest);
  if (decoder.Take<std::uint64_t>() != offset) return std::nullopt;
  std::optional<Lines> lines = TakeTerse(decoder, offset);
  if (lines) lines->page_bytes = bytes.size() - decoder.rest().size();
  return lines;
}

void TerseLinesWriter::Add(const Child& line) {
  if (count_++ == 0) offset_ = line.extent.offset;
  Encoder encoder(lines_);
  encoder.Put(line.entries);
  AddKey(line.first_key);
  if (line.entries != 1) AddKey(line.last_key);
  encoder.Put(line.extent.size_bytes);
  AppendWord(lines_, line.extent.checksum);
  encoder.Put((2 * line.tombstones) + (line.first_expiry ? 1 : 0));
  if (line.first_expiry) encoder.Put(*line.first_expiry);
  encoder.Put(line.filter);
}

void TerseLinesWriter::AddKey(std::string_view key) {
  const std::size_t shared = CommonPrefix(last_key_, key);
  Encoder encoder(lines_);
  encoder.Put(shared);
  encoder.Put(key.substr(shared));
  last_key_ = key;
}

std::string TerseLinesWriter::Take() {
  std::string page(1, kTerseMark);
  Encoder encoder(page);
  encoder.Put(offset_);
  encoder.Put(std::exchange(count_, 0));
  page += lines_;
  lines_.clear();
  last_key_.clear();
  return page;
}

}  // namespace neap::table
