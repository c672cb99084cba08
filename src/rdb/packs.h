// rdb/packs.h: the three forms in which a small collection, or a part of one, is a single string.
#pragma once

#include <string>

#include "rdb/input.h"

namespace neap::rdb {

enum class Pack : std::uint8_t { kIntSet, kZiplist, kListpack };

// Takes the next string of `file`, and gives its elements, with integers in decimal. Damage stops
// the file.
class PackReader {
 public:
  PackReader(Input& file, Pack pack);
  PackReader(const PackReader&) = delete;

  [[nodiscard]] bool AtEnd();
  std::string Next();
  std::int64_t NextInteger();

 private:
  std::string NextOfZiplist();
  std::string NextOfListpack();

  Input& file_;
  const Pack pack_;
  const std::string bytes_;
  Input input_{bytes_};
  std::size_t integer_bytes_ = 0;  // Of an intset.
};

class ListpackWriter {
 public:
  void Add(std::string_view bytes);
  void Add(std::int64_t number);
  // It is then empty again.
  std::string Finish();
  // Redis 7 gives a size that is all ones a byte more than it needs, and later servers don't.
  void set_pads_sizes(bool pads) { pads_sizes_ = pads; }

  [[nodiscard]] std::size_t size_bytes() const { return elements_.size(); }

 private:
  void EndElement(std::size_t start);

  std::string elements_;
  std::size_t count_ = 0;
  bool pads_sizes_ = true;
};

void AppendLittleEndian(std::string& out, std::uint64_t number, std::size_t size);

}  // namespace neap::rdb
