// rdb/input.h: the numbers and strings of an RDB file, from bytes that arrive in pieces.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "rdb/codes.h"

namespace neap::rdb {

// The next bytes, which last until the next call. None means the end.
using Source = std::function<Result<std::string_view>()>;

// No compressed string grows by more than this factor.
inline constexpr std::size_t kMostExpansion = 88;

// The first failure sticks, and every call then gives zero or nothing. So check `ok` in each loop.
class Input {
 public:
  Input(Source source, std::size_t most_string_bytes)
      : source_(std::move(source)), most_string_bytes_(most_string_bytes) {}
  // Of bytes that outlive it. The limit is also on all of their compressed strings together.
  explicit Input(std::string_view whole, std::size_t most_string_bytes = SIZE_MAX);

  std::string Take(std::uint64_t size);
  std::uint64_t LittleEndian(std::size_t size);
  std::int64_t Signed(std::size_t size);
  std::uint64_t BigEndian(std::size_t size);
  std::uint8_t Byte() {
    if ((rest_.empty() || !ok()) && !ExpectMore()) return 0;
    const auto byte = static_cast<std::uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    return byte;
  }
  std::uint64_t Length();
  std::string String();
  bool AtEnd();

  void Stop(Error why);
  void Expect(bool sound, std::string_view flaw) {
    if (!sound) Stop({ErrorKind::kDamaged, std::string(flaw)});
  }
  [[nodiscard]] bool ok() const { return !error_; }
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }
  [[nodiscard]] std::uint64_t offset() const {
    return piece_offset_ + piece_.size() - rest_.size();
  }
  // Of all that has been taken.
  [[nodiscard]] std::uint64_t checksum() const;

 private:
  std::uint64_t LengthAfter(std::uint8_t first);
  bool ExpectMore();
  bool Fits(std::uint64_t size);

  Source source_;  // Null if all of the bytes are at hand.
  std::size_t most_string_bytes_;
  std::uint64_t unpacked_bytes_ = 0;
  std::string_view piece_;
  std::string_view rest_;  // Of the piece.
  std::uint64_t piece_offset_ = 0;
  std::uint64_t crc_ = 0;  // Of the pieces before.
  std::optional<Error> error_;
};

}  // namespace neap::rdb
