// rdb/codes.h: the numbers of the RDB format, which its reader and writer share.
#pragma once

#include <cstdint>

namespace neap::rdb {

// The byte that begins each record: a value's encoding, or something else.
enum class Code : std::uint8_t {
  kString = 0,
  kList = 1,
  kSet = 2,
  kHash = 4,
  kSortedSet = 5,
  kModule = 7,
  kIntSet = 11,
  kSortedSetZiplist = 12,
  kHashZiplist = 13,
  kListOfZiplists = 14,
  kStream1 = 15,
  kHashListpack = 16,
  kSortedSetListpack = 17,
  kListOfListpacks = 18,
  kStream2 = 19,
  kSetListpack = 20,
  kStream3 = 21,
  // From here on, Redis and Valkey give each number a meaning of their own.
  kValkeyExpiringHash = 22,
  kExpiringHash = 24,
  kExpiringHashListpack = 25,
  kStream4 = 26,
  kStream5 = 27,

  kSlotSizes = 244,
  kFunctions = 245,
  kModuleData = 247,
  kIdleTime = 248,
  kFrequency = 249,
  kProperty = 250,
  kSizes = 251,
  kExpiry = 252,
  kDatabase = 254,
  kEnd = 255,
};

// The flags of a stream's entry.
inline constexpr std::uint64_t kDeletedEntry = 1;
inline constexpr std::uint64_t kEntryWithUsualNames = 2;

}  // namespace neap::rdb
