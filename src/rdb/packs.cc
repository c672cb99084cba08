#include "rdb/packs.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace neap::rdb {
namespace {

constexpr char kPackEnd = '\xff';
constexpr std::string_view kFlaw = "a packed collection is damaged";

// A listpack's element ends with its own size, in groups of seven bits, the highest first.
std::size_t GroupsFor(std::uint64_t size) { return (std::bit_width(size) + 6) / 7; }

}  // namespace

void AppendLittleEndian(std::string& out, std::uint64_t number, std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) out.push_back(static_cast<char>(number >> (8 * i)));
}

PackReader::PackReader(Input& file, Pack pack) : file_(file), pack_(pack), bytes_(file.String()) {
  const std::uint64_t first = input_.LittleEndian(4);
  if (pack == Pack::kIntSet) {
    integer_bytes_ = first;
    const std::uint64_t count = input_.LittleEndian(4);
    file_.Expect((first == 2 || first == 4 || first == 8) && bytes_.size() == 8 + (count * first),
                 kFlaw);
  } else {
    input_.Take(pack == Pack::kZiplist ? 6 : 2);
    file_.Expect(first == bytes_.size() && input_.offset() < first && bytes_.ends_with(kPackEnd),
                 kFlaw);
  }
  file_.Expect(input_.ok(), kFlaw);
}

bool PackReader::AtEnd() {
  return !file_.ok() || input_.offset() + (pack_ == Pack::kIntSet ? 0 : 1) >= bytes_.size();
}

std::string PackReader::Next() {
  file_.Expect(!AtEnd(), kFlaw);
  if (!file_.ok()) return "";
  std::string element = pack_ == Pack::kIntSet    ? std::to_string(input_.Signed(integer_bytes_))
                        : pack_ == Pack::kZiplist ? NextOfZiplist()
                                                  : NextOfListpack();
  file_.Expect(input_.ok() && (pack_ == Pack::kIntSet || !input_.AtEnd()), kFlaw);
  return element;
}

std::int64_t PackReader::NextInteger() {
  std::int64_t number = 0;
  file_.Expect(absl::SimpleAtoi(Next(), &number), kFlaw);
  return file_.ok() ? number : 0;
}

std::string PackReader::NextOfZiplist() {
  if (input_.Byte() == 0xfe) input_.Take(4);  // The size of the one before.
  const std::uint8_t form = input_.Byte();
  if (form < 0x40) return input_.Take(form);
  if (form < 0x80) return input_.Take(((form & 0x3fU) << 8) | input_.Byte());
  if (form == 0x80) return input_.Take(input_.BigEndian(4));
  if (form >= 0xf1 && form <= 0xfd) return std::to_string(form - 0xf1);
  for (const auto& [integer, size] :
       {std::pair(0xfe, 1), {0xc0, 2}, {0xf0, 3}, {0xd0, 4}, {0xe0, 8}}) {
    if (form == integer) return std::to_string(input_.Signed(size));
  }
  input_.Expect(false, kFlaw);
  return "";
}

std::string PackReader::NextOfListpack() {
  const std::uint64_t start = input_.offset();
  const std::uint8_t form = input_.Byte();
  std::string element;
  if (form < 0x80) {
    element = std::to_string(form);
  } else if (form < 0xc0) {
    element = input_.Take(form & 0x3fU);
  } else if (form < 0xe0) {
    const int bits = ((form & 0x1f) << 8) | input_.Byte();
    element = std::to_string(bits < 0x1000 ? bits : bits - 0x2000);
  } else if (form < 0xf0) {
    element = input_.Take(((form & 0xfU) << 8) | input_.Byte());
  } else if (form == 0xf0) {
    element = input_.Take(input_.LittleEndian(4));
  } else if (form <= 0xf4) {
    element = std::to_string(input_.Signed(std::array{2, 3, 4, 8}.at(form - 0xf1)));
  } else {
    input_.Expect(false, kFlaw);
  }
  // Redis 7 puts a group of zeros before a size that is all ones.
  const std::size_t groups = GroupsFor(input_.offset() - start);
  input_.Take(input_.Byte() == 0 ? groups : groups - 1);
  return element;
}

void ListpackWriter::Add(std::string_view bytes) {
  const std::size_t start = elements_.size();
  if (bytes.size() < 0x40) {
    elements_.push_back(static_cast<char>(0x80 | bytes.size()));
  } else {
    elements_.push_back('\xf0');
    AppendLittleEndian(elements_, bytes.size(), 4);
  }
  elements_ += bytes;
  EndElement(start);
}

void ListpackWriter::Add(std::int64_t number) {
  const std::size_t start = elements_.size();
  const bool small = number >= 0 && number < 0x80;
  if (!small) elements_.push_back('\xf4');
  AppendLittleEndian(elements_, number, small ? 1 : 8);
  EndElement(start);
}

void ListpackWriter::EndElement(std::size_t start) {
  const std::size_t size = elements_.size() - start;
  const std::size_t groups = GroupsFor(pads_sizes_ && size >= 0x80 ? size + 1 : size);
  for (std::size_t left = groups; left-- > 0;)
    elements_.push_back(
        static_cast<char>(((size >> (7 * left)) & 0x7f) | (left + 1 < groups ? 0x80 : 0)));
  ++count_;
}

std::string ListpackWriter::Finish() {
  std::string pack;
  AppendLittleEndian(pack, elements_.size() + 7, 4);
  AppendLittleEndian(pack, std::min<std::size_t>(std::exchange(count_, 0), UINT16_MAX), 2);
  return pack + std::exchange(elements_, {}) + kPackEnd;
}

}  // namespace neap::rdb
