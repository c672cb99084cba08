#include "os/etcd_protobuf.h"

namespace neap::os {
namespace {

// The low three bits of a field's tag.
constexpr std::uint64_t kNumber = 0;
constexpr std::uint64_t kBytes = 2;

std::optional<std::uint64_t> TakeNumber(std::string_view& rest) {
  std::uint64_t number = 0;
  for (unsigned shift = 0; shift < 64 && !rest.empty(); shift += 7) {
    const auto byte = static_cast<unsigned char>(rest.front());
    rest.remove_prefix(1);
    number |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  return std::nullopt;
}

void PutNumber(std::string& out, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7U) out.push_back(static_cast<char>(number | 0x80U));
  out.push_back(static_cast<char>(number));
}

}  // namespace

std::optional<Protobuf> ParseProtobuf(std::string_view rest) {
  Protobuf message;
  while (!rest.empty()) {
    const std::optional<std::uint64_t> tag = TakeNumber(rest);
    const std::optional<std::uint64_t> number = TakeNumber(rest);
    if (!tag || !number) return std::nullopt;
    const std::uint64_t field = *tag / 8;
    if (*tag % 8 == kBytes && *number <= rest.size()) {
      if (field < message.bytes.size()) message.bytes.at(field) = rest.substr(0, *number);
      rest.remove_prefix(*number);
    } else if (*tag % 8 != kNumber) {
      return std::nullopt;
    } else if (field < message.numbers.size()) {
      message.numbers.at(field) = *number;
    }
  }
  return message;
}

std::string PrintProtobuf(std::initializer_list<std::uint64_t> numbers, std::string_view bytes) {
  std::string out;
  std::uint64_t field = 1;
  for (const std::uint64_t number : numbers) {
    PutNumber(out, 8 * field++ + kNumber);
    PutNumber(out, number);
  }
  if (bytes.empty()) return out;
  PutNumber(out, 8 * field + kBytes);
  PutNumber(out, bytes.size());
  out += bytes;
  return out;
}

}  // namespace neap::os
