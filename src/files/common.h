// files/common.h: what the log and the file store both do with files.
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/sync.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::files {

// Ends the name of a file that is still being written.
inline constexpr std::string_view kPartSuffix = ".part";

// How long to wait before asking again for what the disk refused.
inline constexpr Duration kDiskRetryDelay = 1s;

// Files are named by numbers: 16 hexadecimal digits each, joined by dashes.
template <std::size_t Count>
using Numbers = std::array<std::uint64_t, Count>;

template <std::size_t Count>
std::string NameOf(const Numbers<Count>& numbers) {
  std::string name;
  for (const std::uint64_t number : numbers) name += fmt::format("{:016x}-", number);
  name.pop_back();
  return name;
}

template <std::size_t Count>
std::optional<Numbers<Count>> ParseName(std::string_view name) {
  Numbers<Count> numbers{};
  if (name.size() != (Count * 17) - 1) return std::nullopt;
  for (std::size_t i = 0; i < Count; ++i) {
    const std::string_view digits = name.substr(i * 17, 16);
    std::from_chars(digits.begin(), digits.end(), numbers[i], 16);
  }
  return NameOf(numbers) == name ? std::optional(numbers) : std::nullopt;
}

// Succeeds if the file is gone already.
Task<Result<>> RemoveIfThere(io::Disk& disk, std::string path);

// For a small file at the top of the disk. Atomic, and durable on return.
Task<Result<>> ReplaceFile(io::Disk& disk, std::string name, Bytes bytes, io::Lane lane);

// Creates the folder if need be, removes its half-written files, and makes the rest's names
// durable: the last process may have been killed before it synced them.
Task<Result<std::vector<io::FolderEntry>>> OpenFolder(io::Disk& disk, std::string folder);

// Waits for as long as the disk fails to read it: an error says nothing about the bytes, and after
// a power loss a storage network may fail every replica's reads at once. Fails with kDamaged if the
// file is missing.
Task<Result<Bytes>> ReadWhole(io::Runtime& runtime, io::Disk& disk, std::string path,
                              std::uint64_t size_bytes);

// Fills a new file from its start. It writes in small pieces and syncs as it goes, because a disk
// that is given a mountain of bytes at once makes the log's next commit wait for them.
class Appender {
 public:
  explicit Appender(std::shared_ptr<io::File> file, io::Lane lane = io::Lane::kBulk)
      : file_(std::move(file)), lane_(lane) {}

  // A commit may have to wait for one write.
  static constexpr std::size_t kMostWriteBytes = 256 * kKiB;

  Task<Result<>> Append(Bytes bytes, std::size_t most_write_bytes = kMostWriteBytes);
  // Makes everything durable, and closes the file.
  Task<Result<>> Finish();
  [[nodiscard]] std::uint64_t size_bytes() const { return written_bytes_ + held_.size(); }

 private:
  Task<Result<>> Write(Bytes bytes);

  std::shared_ptr<io::File> file_;
  io::Lane lane_;
  std::string held_;  // Too little to be worth a write.
  std::uint64_t written_bytes_ = 0;
  std::uint64_t synced_bytes_ = 0;
};

// The earlier of two times, where either may be absent.
[[nodiscard]] constexpr std::optional<Instant> Earlier(std::optional<Instant> a,
                                                       std::optional<Instant> b) {
  return a && (!b || *a < *b) ? a : b;
}

}  // namespace neap::files
