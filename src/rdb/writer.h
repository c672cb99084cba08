// rdb/writer.h: writes a snapshot that Redis 7.0 and Valkey load, a piece at a time.
//
// Servers disagree about one thing, a word of exactly 16,378 or 2,097,146 bytes in a stream. It is
// written as Redis 7 has it, unless Valkey's form is asked for. See journal/rdb-files.md.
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
  // Fields that expire need Redis 7.4 or Valkey 9, and neither loads the other's form of them.
  enum class Version : std::uint8_t { kCommon = 10, kRedis74 = 12, kValkey9 = 80 };

  explicit Writer(Version version = Version::kCommon);
  // For one value, as DUMP gives it. Of its key, only the type counts.
  [[nodiscard]] static Writer ForPayload();

  // Gives such words the form that Valkey 9.1 and Redis 8.8 take, and Redis 7 refuses.
  void UseValkeysWords() { node_.set_pads_sizes(false); }

  void BeginKey(const Key& key, std::uint64_t count);
  // In its place, for a hash of which some fields expire. That turns kCommon into kRedis74, and
  // fails if the version has been taken already.
  Result<> BeginExpiringHash(Key key, std::uint64_t count);
  void Add(const Item& item);
  // In the order of their ids.
  Result<> AddEntry(StreamId id, std::span<const std::string> words);
  void AddSummary(const StreamSummary& summary);
  // Each pending entry must have a consumer.
  void AddGroup(const Group& group);
  void Finish();

  // What has been written since the last call.
  std::string TakeBytes();
  [[nodiscard]] std::size_t size_bytes() const { return out_.size() + node_.size_bytes(); }
  [[nodiscard]] bool has_disputed_word() const { return has_disputed_word_; }

 private:
  void Begin(const Key& key, Code code, std::uint64_t count);
  void Put(Code code) { out_.push_back(static_cast<char>(code)); }
  void PutLength(std::uint64_t length);
  void PutString(std::string_view bytes);
  void PutId(StreamId id);

  Version version_;
  std::string out_;
  bool payload_ = false;
  bool taken_ = false;
  std::uint64_t crc_ = 0;  // Of what has been taken.
  std::optional<std::uint64_t> database_;
  Type type_{};
  Code code_{};
  std::uint64_t count_ = 0;
  std::uint64_t given_ = 0;
  std::optional<std::uint64_t> groups_left_ = 0;  // Absent until a stream's summary.
  StreamId first_;
  StreamId node_base_;
  ListpackWriter node_;
  bool has_disputed_word_ = false;
};

}  // namespace neap::rdb
