#include "table/patch.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "base/codec.h"

namespace neap::table {
namespace {

// Makes an excerpt cover the loan, and returns its number; unless `room_bytes` is too little.
std::optional<std::size_t> Cover(const Loan& loan, std::vector<Excerpt>& excerpts,
                                 std::size_t& room_bytes) {
  const auto found = std::ranges::find_if(excerpts, [&](const Excerpt& excerpt) {
    return excerpt.start.input == loan.from.input &&
           excerpt.start.offset + excerpt.size_bytes <= loan.from.offset;
  });
  const std::size_t number = found - excerpts.begin();
  const Excerpt old = found == excerpts.end() ? Excerpt{loan.from} : *found;
  const std::uint64_t added = loan.from.offset + loan.size - old.start.offset - old.size_bytes;
  if (added > room_bytes) return std::nullopt;
  room_bytes -= added;
  if (found == excerpts.end()) excerpts.push_back(old);
  excerpts[number].size_bytes += added;
  return number;
}

}  // namespace

Patch MakePatch(std::string_view bytes, std::span<const Loan> loans) {
  std::vector<Excerpt> excerpts;
  std::size_t room_bytes = kMaxExcerptBytes;
  std::string steps;
  steps.reserve(bytes.size() / 4);
  Encoder encoder(steps);
  std::size_t done = 0;
  for (const Loan& loan : loans) {
    const std::optional<std::size_t> number = Cover(loan, excerpts, room_bytes);
    if (!number) continue;
    encoder.Put(bytes.substr(done, loan.at - done));
    encoder.Put(*number);
    encoder.Put(loan.from.offset - excerpts[*number].start.offset);
    encoder.Put(loan.size);
    done = loan.at + loan.size;
  }
  encoder.Put(bytes.substr(done));
  return {Bytes(std::move(steps)), std::move(excerpts)};
}

Result<Bytes> ApplyPatch(const Bytes& steps, std::span<const Bytes> excerpts) {
  const auto malformed = [] { return Fail(ErrorKind::kInvalid, "a patch is malformed"); };
  // No byte is lent twice.
  std::size_t room_bytes = 0;
  for (const Bytes& excerpt : excerpts) room_bytes += excerpt.size();
  std::string bytes;
  bytes.reserve(steps.size() + room_bytes);
  Decoder decoder(steps);
  bytes.append(decoder.Take<std::string_view>());
  while (!decoder.rest().empty()) {
    const auto number = decoder.Take<std::size_t>();
    const auto offset = decoder.Take<std::size_t>();
    const auto size = decoder.Take<std::size_t>();
    if (number >= excerpts.size() || size > std::min(room_bytes, excerpts[number].size()) ||
        offset > excerpts[number].size() - size) {
      return malformed();
    }
    room_bytes -= size;
    bytes.append(excerpts[number].data() + offset, size);
    bytes.append(decoder.Take<std::string_view>());
  }
  if (decoder.failed()) return malformed();
  return Bytes(std::move(bytes));
}

}  // namespace neap::table
