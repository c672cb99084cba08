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

// The first failure sticks, and every call then gives zero or nothing. So check `ok` in each loop.
class Input {
 public:
  Input(Source source, std::size_t most_string_bytes)
      : source_(std::move(source)), most_string_bytes_(most_string_bytes) {}
  // Of bytes that outlive it.
  explicit Input(std::string_view whole);

  std::string Take(std::uint64_t size);
  std::uint64_t LittleEndian(std::size_t size);
  std::int64_t Signed(std::size_t size);
  std::uint64_t BigEndian(std::size_t size);
  std::uint8_t Byte() { return LittleEndian(1); }
  std::uint64_t Length();
  std::string String();
  bool AtEnd();

  void Stop(Error why);
  void Expect(bool sound, std::string_view flaw);
  [[nodiscard]] bool ok() const { return !error_; }
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }
  [[nodiscard]] std::uint64_t offset() const { return offset_; }
  // Of all that has been taken.
  [[nodiscard]] std::uint64_t checksum() const { return crc_.checksum(); }

 private:
  std::uint64_t LengthAfter(std::uint8_t first);
  bool Fits(std::uint64_t size);

  Source source_;  // Null if all of the bytes are at hand. They then need no checksum.
  std::size_t most_string_bytes_;
  std::string_view rest_;
  std::uint64_t offset_ = 0;
  Crc64 crc_;
  std::optional<Error> error_;
};

}  // namespace neap::rdb
