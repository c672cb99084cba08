#include "redis/parser.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "redis/buffer.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

constexpr std::string_view kCrlf = "\r\n";
constexpr std::size_t kMaxHeaderBytes = 32;
constexpr std::size_t kLargeBytes = 256 * kKiB;
// Redis's own limit. A longer length is taken for garbage, not for something to skip.
constexpr std::int64_t kMaxSkippedBytes = 512 * kMiB;

// Takes what follows a backslash between double quotes.
char TakeEscape(std::string_view& line) {
  const char c = line.front();
  line.remove_prefix(1);
  if (c == 'x' && line.size() >= 2) {
    std::uint8_t byte = 0;
    if (std::from_chars(line.begin(), line.begin() + 2, byte, 16).ptr == line.begin() + 2) {
      line.remove_prefix(2);
      return static_cast<char>(byte);
    }
  }
  const std::size_t control = std::string_view("nrtba").find(c);
  return control == std::string_view::npos ? c : "\n\r\t\b\a"[control];
}

// Takes one word, which may end in a quoted part. Absent if its quotes don't balance.
std::optional<std::string> TakeWord(std::string_view& line) {
  const auto at_end = [&line] { return line.empty() || absl::ascii_isspace(line.front()); };
  std::string word;
  std::optional<char> quote;
  while (quote ? !line.empty() : !at_end()) {
    const char c = line.front();
    line.remove_prefix(1);
    if (c == quote) return at_end() ? std::optional(word) : std::nullopt;
    if (!quote && (c == '"' || c == '\'')) {
      quote = c;
    } else if (c == '\\' && (quote == '"' ? !line.empty() : quote && line.starts_with('\''))) {
      word.push_back(TakeEscape(line));
    } else {
      word.push_back(c);
    }
  }
  return quote ? std::nullopt : std::optional(word);
}

}  // namespace

RequestParser::Status RequestParser::Next(bool logged_in) {
  logged_in_ = logged_in;
  Recycle(args_);
  Recycle(inline_words_);
  for (;;) {
    const Stop stop = Advance();
    if (!stop) continue;
    if (*stop != Status::kIncomplete) return *stop;
    Compact();
    if (fed_.empty()) return Status::kIncomplete;
    if (buffer_.empty()) {
      buffer_.swap(fed_);
    } else {
      buffer_.append(fed_);
    }
    Recycle(fed_);
  }
}

void RequestParser::Reset() {
  fed_.clear();
  buffer_.clear();
  extents_.clear();
  start_ = position_ = arguments_left_ = 0;
  skipping_ = false;
  bulk_bytes_.reset();
}

bool RequestParser::Abandon() {
  if (arguments_left_ == 0 || skipping_) return false;
  skipping_ = true;
  return true;
}

std::string_view RequestParser::name() const {
  if (extents_.empty()) return {};
  return std::string_view(buffer_).substr(start_ + extents_[0].offset, extents_[0].size);
}

std::size_t RequestParser::held_bytes() const {
  // Each argument has an extent, and then a view.
  const std::size_t arguments = extents_.size() + args_.size();
  return fed_.size() + buffer_.size() + arguments * (sizeof(Extent) + sizeof(std::string_view));
}

std::size_t RequestParser::wanted_bytes() const { return held_bytes() + coming_bytes(); }

std::size_t RequestParser::coming_bytes() const {
  if (!bulk_bytes_ || skipping_) return 0;
  return *bulk_bytes_ - std::min(*bulk_bytes_, unread().size() + fed_.size());
}

void RequestParser::Release() {
  if (start_ < kLargeBytes) return;
  Recycle(args_);
  Compact();
}

// With room for the start of the next request, which the last read is likely to bring.
void RequestParser::Reserve() {
  if (coming_bytes() >= kLargeBytes) buffer_.reserve(position_ + *bulk_bytes_ + kLargeBytes);
}

RequestParser::Stop RequestParser::Advance() {
  if (position_ == buffer_.size()) return Status::kIncomplete;
  if (bulk_bytes_) return ReadBulk(*bulk_bytes_);
  if (arguments_left_ > 0) return ReadBulkHeader();
  return buffer_[start_] == '*' ? ReadArrayHeader() : ReadInline();
}

RequestParser::Stop RequestParser::ReadInline() {
  const std::size_t end = std::min(buffer_.find('\n', position_), buffer_.size());
  if (end - start_ > (logged_in_ ? kMaxInlineBytes : kMaxRequestBytesBeforeLogin)) {
    return Break("too big inline request");
  }
  position_ = std::min(end + 1, buffer_.size());
  if (end == buffer_.size()) return Status::kIncomplete;

  std::string_view line(buffer_.data() + start_, end - start_);
  start_ = position_;
  while (!line.empty()) {
    if (absl::ascii_isspace(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    std::optional<std::string> word = TakeWord(line);
    if (!word) return Break("unbalanced quotes in request");
    inline_words_.push_back(std::move(*word));
  }
  args_.assign(inline_words_.begin(), inline_words_.end());
  return args_.empty() ? Stop() : Status::kRequest;
}

RequestParser::Stop RequestParser::ReadArrayHeader() {
  std::int64_t count = 0;
  if (const Stop stop = ReadNumber("multibulk", count)) return stop;
  if (count <= 0) {
    start_ = position_;
    return {};
  }
  if (count > INT32_MAX) return Break("invalid multibulk length");
  arguments_left_ = count;
  if (!logged_in_ && arguments_left_ > kMaxArgumentsBeforeLogin) {
    return Break("unauthenticated multibulk length");
  }
  return {};
}

RequestParser::Stop RequestParser::ReadBulkHeader() {
  if (buffer_[position_] != '$') {
    return Break(fmt::format("expected '$', got '{}'", buffer_[position_]));
  }
  std::int64_t length = 0;
  if (const Stop stop = ReadNumber("bulk", length)) return stop;
  if (length < 0 || length > kMaxSkippedBytes) return Break("invalid bulk length");
  const std::size_t size = length;
  const std::size_t offset = position_ - start_;
  bulk_bytes_ = size + kCrlf.size();
  if (skipping_) return {};
  if (!logged_in_ && offset + size > kMaxRequestBytesBeforeLogin) {
    return Break("unauthenticated bulk length");
  }
  // Only now, so that name() can say what was refused.
  if (extents_.size() == 1 && arguments_left_ >= kMaxArguments) {
    skipping_ = true;
    error_ = fmt::format("ERR too many arguments: the limit is {}", kMaxArguments);
    return Status::kRefused;
  }
  if (size > engine::kMaxValueBytes) return Refuse("value", engine::kMaxValueBytes);
  if (offset + size > kMaxMessageBytes) return Refuse("request", kMaxMessageBytes);
  extents_.emplace_back() = {static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(size)};
  return {};
}

RequestParser::Stop RequestParser::ReadBulk(std::size_t size) {
  const std::string_view bytes = unread();
  if (bytes.size() < size) {
    if (skipping_ && bytes.size() > kCrlf.size()) {
      const std::size_t skipped = bytes.size() - kCrlf.size();
      position_ += skipped;
      bulk_bytes_ = size - skipped;
    }
    return Status::kIncomplete;
  }
  if (!bytes.substr(0, size).ends_with(kCrlf)) return Break("a bulk string exceeds its length");
  position_ += size;
  bulk_bytes_.reset();
  return --arguments_left_ == 0 ? Finish() : Stop();
}

// Reads a header: a type byte, a number and CRLF.
RequestParser::Stop RequestParser::ReadNumber(std::string_view what, std::int64_t& number) {
  const std::string_view header = unread().substr(0, kMaxHeaderBytes);
  const std::size_t end = std::ranges::find(header, '\r') - header.begin();
  const bool whole = end + 1 < header.size();
  if (!whole && header.size() < kMaxHeaderBytes) return Status::kIncomplete;
  const auto parsed = ParseInteger(header.substr(1, end - 1));
  if (!whole || !parsed || header[end + 1] != '\n') {
    return Break(fmt::format("invalid {} length", what));
  }
  number = *parsed;
  position_ += end + kCrlf.size();
  return {};
}

RequestParser::Stop RequestParser::Finish() {
  const bool skipped = std::exchange(skipping_, false);
  if (!skipped) {
    for (const Extent& extent : extents_) {
      args_.emplace_back(buffer_.data() + start_ + extent.offset, extent.size);
    }
  }
  Recycle(extents_);
  start_ = position_;
  return skipped ? Stop() : Status::kRequest;
}

RequestParser::Status RequestParser::Refuse(std::string_view what, std::size_t limit_bytes) {
  skipping_ = true;
  error_ = fmt::format("ERR {} is too large: the limit is {} MiB", what, limit_bytes / kMiB);
  return Status::kRefused;
}

RequestParser::Status RequestParser::Break(std::string_view why) {
  error_ = fmt::format("ERR Protocol error: {}", why);
  return Status::kBroken;
}

// Drops the bytes that no request needs any more.
void RequestParser::Compact() {
  if (skipping_) {
    start_ = position_;
    Recycle(extents_);
  }
  if (start_ == buffer_.size()) {
    Recycle(buffer_);
  } else if (start_ > 0) {
    buffer_.erase(0, start_);
    if (buffer_.capacity() > 2 * (buffer_.size() + kGuaranteedBytes)) buffer_.shrink_to_fit();
  }
  position_ -= std::exchange(start_, 0);
}

}  // namespace neap::redis
