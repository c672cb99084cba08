// redis/parser.h: cuts a client's bytes into requests, in time and memory linear in their size.
//
// A request is an array of bulk strings, which never nests, or a line of words.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "redis/text.h"

namespace neap::redis {

class RequestParser {
 public:
  enum class Status : std::uint8_t {
    kIncomplete,  // Feed it more.
    kRequest,     // See args().
    kRefused,     // Too large: see error(). The rest of it will be skipped as it comes.
    kBroken,      // Not RESP: see error(). Nothing after this can be trusted.
  };

  void Feed(std::string_view bytes) { fed_.append(bytes); }
  [[nodiscard]] Status Next(bool logged_in);
  // Frees and skips the incomplete request. Returns false if it is not one that can be skipped.
  bool Abandon();

  // Forgets all input, and keeps its buffers.
  void Reset();
  // Frees a large request that has been dealt with, rather than in the next call of Next().
  void Release();
  // Takes wanted_bytes() at once, so that a large value is not moved again and again as it comes.
  void Reserve();

  // Both are valid until the next call of Next() or Release().
  [[nodiscard]] Args args() const { return args_; }
  [[nodiscard]] const std::string& error() const { return error_; }

  // The first word of a request that has just been refused or abandoned, if that much has come.
  [[nodiscard]] std::string_view name() const;

  // Bytes that Next() has yet to look at.
  [[nodiscard]] std::size_t fed_bytes() const { return fed_.size(); }
  [[nodiscard]] bool has_input() const { return !fed_.empty() || position_ < buffer_.size(); }
  // Those that are not part of a request that it has returned.
  [[nodiscard]] std::size_t unparsed_bytes() const { return fed_.size() + buffer_.size() - start_; }
  [[nodiscard]] std::size_t held_bytes() const;
  // What it will hold once the argument that is coming has come.
  [[nodiscard]] std::size_t wanted_bytes() const;
  [[nodiscard]] bool empty() const { return unparsed_bytes() == 0 && arguments_left_ == 0; }

 private:
  // An argument's place, counted from the start of its request.
  struct Extent {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };
  // Absent: go on parsing.
  using Stop = std::optional<Status>;

  Stop Advance();
  Stop ReadInline();
  Stop ReadArrayHeader();
  Stop ReadBulkHeader();
  Stop ReadBulk(std::size_t size);
  Stop ReadNumber(std::string_view what, std::int64_t& number);
  Stop Finish();
  Status Refuse(std::string_view what, std::size_t limit_bytes);
  Status Break(std::string_view why);
  void Compact();

  [[nodiscard]] std::size_t coming_bytes() const;
  [[nodiscard]] std::string_view unread() const {
    return {buffer_.data() + position_, buffer_.size() - position_};
  }

  std::string fed_;  // Kept apart, so that feeding never moves what args() points to.
  std::string buffer_;
  std::size_t start_ = 0;  // Of the current request.
  std::size_t position_ = 0;

  bool logged_in_ = false;
  bool skipping_ = false;
  std::size_t arguments_left_ = 0;
  std::optional<std::size_t> bulk_bytes_;  // Once its header has been read. Includes the CRLF.
  std::vector<Extent> extents_;

  std::vector<std::string_view> args_;
  std::vector<std::string> inline_words_;
  std::string error_;
};

}  // namespace neap::redis
