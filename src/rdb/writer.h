// rdb/writer.h: writes a snapshot that Redis 7.0 and Valkey load, a piece at a time.
//
// Servers disagree about one thing, a word of exactly 16,378 or 2,097,146 bytes in a stream. It is
// written as Redis 7 has it, which Redis 8.8 and Valkey 9.1 refuse. See journal/rdb-files.md.
#pragma once

#include <string>

#include "rdb/codes.h"
#include "rdb/contents.h"
#include "rdb/packs.h"

namespace neap::rdb {

// After BeginKey give it exactly `count` items, or for a stream that many entries, its summary, and
// its groups. Only a stream may be empty.
class Writer {
 public:
  // Fields that expire need Redis 7.4, and Valkey does not load such a file.
  enum class Fields : std::uint8_t { kLasting, kMayExpire };

  explicit Writer(Fields fields = Fields::kLasting);

  void BeginKey(const Key& key, std::uint64_t count);
  void Add(const Item& item);
  // In the order of their ids.
  Result<> AddEntry(StreamId id, std::span<const std::string> words);
  void AddSummary(const StreamSummary& summary);
  // Each pending entry must have a consumer.
  void AddGroup(const Group& group);
  void Finish();

  // What has been written since the last call.
  std::string TakeBytes();
  [[nodiscard]] std::size_t size_bytes() const { return out_.size(); }

 private:
  void Put(Code code) { out_.push_back(static_cast<char>(code)); }
  void PutLength(std::uint64_t length);
  void PutString(std::string_view bytes);
  void PutId(StreamId id);

  const Fields fields_;
  std::string out_;
  Crc64 crc_;  // Of what has been taken.
  std::optional<std::uint64_t> database_;
  Type type_{};
  std::uint64_t count_ = 0;
  std::uint64_t given_ = 0;
  std::optional<std::uint64_t> groups_left_ = 0;  // Absent until a stream's summary.
  StreamId first_;
  StreamId node_base_;
  ListpackWriter node_;
};

}  // namespace neap::rdb
