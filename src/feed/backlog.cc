#include "feed/backlog.h"

#include <algorithm>

#include "redis/limits.h"
#include "redis/text.h"

namespace neap::feed {
namespace {

constexpr std::size_t kPieceBytes = 256 * kKiB;
constexpr std::size_t kLongestHeader = 24;

Failure Malformed() {
  return Fail(ErrorKind::kDamaged, "the source sent something that is no command");
}

Failure TooLarge() {
  return Fail(ErrorKind::kInvalid, "the source sent a command or a transaction of over {} MiB",
              redis::kMaxMessageBytes / kMiB);
}

// A line such as "$5". Absent if only a part of it is there.
Result<std::optional<std::size_t>> TakeCount(std::string_view& rest, char mark) {
  const std::size_t end = rest.substr(0, kLongestHeader).find("\r\n");
  if (end == std::string_view::npos && rest.size() < kLongestHeader) return std::nullopt;
  if (end == std::string_view::npos || rest.front() != mark) return Malformed();
  const std::optional<std::int64_t> count = redis::ParseInteger(rest.substr(1, end - 1));
  if (!count || *count < 0) return Malformed();
  rest.remove_prefix(end + 2);
  return *count;
}

}  // namespace

Result<bool> TakeCommand(std::string_view& rest, std::vector<std::string_view>& args) {
  std::string_view left = rest;
  args.clear();
  NEAP_LET(const auto count, TakeCount(left, '*'));
  if (!count) return false;
  if (*count == 0) return Malformed();
  if (*count > redis::kMaxArguments) {
    return Fail(ErrorKind::kInvalid, "the source sent a command with over {} arguments",
                redis::kMaxArguments);
  }
  while (args.size() < *count) {
    NEAP_LET(const auto size, TakeCount(left, '$'));
    if (size > redis::kMaxMessageBytes) return TooLarge();
    if (!size || left.size() < *size + 2) return false;
    if (left.substr(*size, 2) != "\r\n") return Malformed();
    args.push_back(left.substr(0, *size));
    left.remove_prefix(*size + 2);
  }
  rest = left;
  return true;
}

void Backlog::Append(std::string_view bytes) {
  const std::uint64_t skipped = offset_ - std::min(offset_, received_);
  received_ += bytes.size();
  if (skipped < bytes.size()) buffer_.append(bytes.substr(skipped));
}

Result<std::string_view> Backlog::Whole() {
  const std::string_view all = std::string_view(buffer_).substr(start_);
  std::string_view rest = all.substr(scanned_);
  std::vector<std::string_view> args;
  while (whole_ < kPieceBytes) {
    Result<bool> taken = TakeCommand(rest, args);
    const std::size_t end = all.size() - (taken == false ? 0 : rest.size());
    if (end - whole_ > redis::kMaxMessageBytes) taken = TooLarge();
    if (!taken && whole_ == 0) return Failure(taken.error());
    if (!taken.value_or(false)) break;
    const bool in_block =
        scanned_ > whole_ ? !redis::IsWord(args[0], "exec") : redis::IsWord(args[0], "multi");
    scanned_ = end;
    if (!in_block) whole_ = end;
  }
  return all.substr(0, whole_);
}

void Backlog::DropThrough(std::uint64_t offset) {
  if (offset <= offset_) return;
  start_ = std::min<std::uint64_t>(start_ + (offset - offset_), buffer_.size());
  offset_ = offset;
  whole_ = scanned_ = 0;
  if (start_ >= buffer_.size() / 2) buffer_.substr(std::exchange(start_, 0)).swap(buffer_);
}

}  // namespace neap::feed
