// base/ids.h: names for the things that several parts talk about.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace neap {

// Both are random, so that no counter has to survive a rolled-back disk.
enum class DbId : std::uint64_t {};
enum class FileId : std::uint64_t {};

// A place in one database's replicated log. The first entry is 1.
using LogIndex = std::uint64_t;

// A column family's place in its database's list of families.
using FamilyIndex = std::uint32_t;

using NodeName = std::string;  // "host-0"
using Address = std::string;   // "10.0.0.5:7400"

enum class Compression : std::uint8_t { kNone, kLz4, kZstd };

// An immutable file, as replicas and workers know it.
struct FileInfo {
  FileId id{};
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;  // Checksum() of all its bytes.

  bool operator==(const FileInfo&) const = default;
};

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;

}  // namespace neap
