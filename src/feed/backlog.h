// feed/backlog.h: the commands that a source has sent, and that have yet to be applied.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace neap::feed {

// Moves the first command from `rest` to `args`. False if only a part of it is there.
Result<bool> TakeCommand(std::string_view& rest, std::vector<std::string_view>& args);

class Backlog {
 public:
  explicit Backlog(std::uint64_t offset) : offset_(offset), received_(offset) {}

  void Append(std::string_view bytes);
  // Its first commands, up to a transaction's worth, with no MULTI block cut in two. It fails only
  // once all that came before the flaw has been dropped. The view lasts until the next change.
  Result<std::string_view> Whole();
  // That offset is between two commands. It may be past what has been received.
  void DropThrough(std::uint64_t offset);

  [[nodiscard]] std::uint64_t offset() const { return offset_; }
  [[nodiscard]] std::uint64_t received() const { return received_; }

 private:
  std::uint64_t offset_;
  std::uint64_t received_;
  std::string buffer_;
  std::size_t start_ = 0;  // Where `offset_` is in it. The next two count from there.
  std::size_t whole_ = 0;
  std::size_t scanned_ = 0;  // Past `whole_` only inside a block.
};

}  // namespace neap::feed
