#include "table/patch.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "base/codec.h"

namespace neap::table {
namespace {

// The excerpts of one patch.
class Sources {
 public:
  // Makes an excerpt cover the loan, and returns its number; unless they would grow too large.
  std::optional<std::size_t> Cover(const Loan& loan) {
    const std::pair read(loan.from.input, loan.from.window);
    const std::size_t number = std::ranges::find(reads_, read) - reads_.begin();
    const bool fresh = number == reads_.size();
    const Excerpt old = fresh ? Excerpt{loan.from.input, loan.from.offset} : excerpts[number];
    if (loan.from.offset < old.offset + old.size_bytes) return std::nullopt;  // A forged file.
    const std::uint64_t added = loan.from.offset + loan.size - old.offset - old.size_bytes;
    if (added > room_bytes_) return std::nullopt;
    room_bytes_ -= added;
    if (fresh) {
      reads_.push_back(read);
      excerpts.push_back(old);
    }
    excerpts[number].size_bytes += added;
    return number;
  }

  std::vector<Excerpt> excerpts;

 private:
  std::vector<std::pair<std::uint32_t, std::uint32_t>> reads_;  // Each one's input and window.
  std::size_t room_bytes_ = kMaxExcerptBytes;
};

}  // namespace

Patch MakePatch(std::string_view bytes, std::span<const Loan> loans) {
  Sources sources;
  std::string steps;
  steps.reserve(bytes.size() / 4);
  Encoder encoder(steps);
  std::size_t done = 0;
  for (const Loan& loan : loans) {
    const std::optional<std::size_t> number = sources.Cover(loan);
    if (!number) continue;
    encoder.Put(bytes.substr(done, loan.at - done));
    encoder.Put(*number);
    encoder.Put(loan.from.offset - sources.excerpts[*number].offset);
    encoder.Put(loan.size);
    done = loan.at + loan.size;
  }
  encoder.Put(bytes.substr(done));
  return {Bytes(std::move(steps)), std::move(sources.excerpts)};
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
