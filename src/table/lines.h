// table/lines.h: the two encodings of an index page's lines. See docs/formats/run.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "table/format.h"

namespace neap::table {

// Their order and their extents have yet to be checked. They point into the page, and into `keys`.
struct Lines {
  Lines() = default;
  Lines(Lines&&) = default;
  Lines& operator=(Lines&&) = default;

  std::vector<Child> children;
  std::vector<char> keys;
  std::size_t page_bytes = 0;
};

// In either encoding. Absent if the page is malformed, or empty.
[[nodiscard]] std::optional<Lines> ParseLines(std::string_view page);
// The terse page that begins `bytes`, if one does and its first block is at `offset`.
[[nodiscard]] std::optional<Lines> FindTerseLines(std::string_view bytes, std::uint64_t offset);

// A terse line leaves out what follows from the line before. So twice as many cost a rewrite, which
// sends them to the worker and back, no more bytes.
class TerseLinesWriter {
 public:
  // Its block begins where the last one ended.
  void Add(const Child& line);
  // The page. The writer is then empty.
  [[nodiscard]] std::string Take();

 private:
  void AddKey(std::string_view key);

  std::string lines_;
  std::string last_key_;
  std::uint64_t offset_ = 0;
  std::size_t count_ = 0;
};

}  // namespace neap::table
