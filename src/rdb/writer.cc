#include "rdb/writer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/ids.h"
#include "rdb/crc64.h"

namespace neap::rdb {
namespace {

// The number of a stream's nodes comes first, so they can't be cut by their bytes.
constexpr std::uint64_t kEntriesPerNode = 32;
constexpr std::size_t kMostNodeBytes = kGiB;                                   // Redis's limit.
constexpr std::int64_t kLastFieldExpiryOfRedis = (std::int64_t{1} << 48) - 1;  // In the year 10889.

std::string_view HeaderOf(Writer::Version version) {
  if (version == Writer::Version::kValkey9) return "VALKEY080";
  return version == Writer::Version::kRedis74 ? "REDIS0012" : "REDIS0010";
}

void AppendBigEndian(std::string& out, std::uint64_t number) {
  AppendLittleEndian(out, __builtin_bswap64(number), 8);
}

std::string RawId(StreamId id) {
  std::string bytes;
  AppendBigEndian(bytes, id.milliseconds);
  AppendBigEndian(bytes, id.sequence);
  return bytes;
}

}  // namespace

Writer::Writer(Version version) : version_(version), out_(HeaderOf(version)) {}

Writer Writer::ForPayload() {
  Writer writer;
  writer.payload_ = true;
  writer.out_.clear();
  return writer;
}

void Writer::PutLength(std::uint64_t length) {
  if (length < 0x40) return out_.push_back(static_cast<char>(length));
  if (length < 0x4000) return AppendLittleEndian(out_, __builtin_bswap16(0x4000 | length), 2);
  out_.push_back('\x81');
  AppendBigEndian(out_, length);
}

void Writer::PutString(std::string_view bytes) {
  PutLength(bytes.size());
  out_ += bytes;
}

void Writer::PutId(StreamId id) {
  PutLength(id.milliseconds);
  PutLength(id.sequence);
}

void Writer::BeginKey(const Key& key, std::uint64_t count) {
  constexpr std::array kCodes = {Code::kString,    Code::kList, Code::kSet,
                                 Code::kSortedSet, Code::kHash, Code::kStream2};
  Begin(key, kCodes.at(static_cast<std::size_t>(key.type)), count);
}

Result<> Writer::BeginExpiringHash(Key key, std::uint64_t count) {
  if (version_ == Version::kCommon) {
    if (!payload_ && taken_)
      return Fail(ErrorKind::kInvalid, "the file was begun in a version whose fields can't expire");
    version_ = Version::kRedis74;
    if (!payload_) out_.replace(0, HeaderOf(version_).size(), HeaderOf(version_));
  }
  key.type = Type::kHash;
  Begin(key, version_ == Version::kValkey9 ? Code::kValkeyExpiringHash : Code::kExpiringHash,
        count);
  return {};
}

void Writer::Begin(const Key& key, Code code, std::uint64_t count) {
  NEAP_CHECK(given_ == count_ && groups_left_ == 0);
  NEAP_CHECK(key.type == Type::kString ? count == 1 : count > 0 || key.type == Type::kStream);
  type_ = key.type;
  code_ = code;
  count_ = count;
  given_ = 0;
  first_ = {};
  if (type_ == Type::kStream) groups_left_.reset();
  if (!payload_ && std::exchange(database_, key.database) != key.database) {
    Put(Code::kDatabase);
    PutLength(key.database);
  }
  if (!payload_ && key.expires_ms) {
    Put(Code::kExpiry);
    AppendLittleEndian(out_, *key.expires_ms, 8);
  }
  Put(code);
  if (!payload_) PutString(key.name);
  // So that each expiry stands for itself.
  if (code == Code::kExpiringHash) AppendLittleEndian(out_, 1, 8);
  if (type_ == Type::kStream) count = (count + kEntriesPerNode - 1) / kEntriesPerNode;
  if (type_ != Type::kString) PutLength(count);
}

void Writer::Add(const Item& item) {
  NEAP_CHECK(type_ != Type::kStream && given_++ < count_);
  const std::optional<std::int64_t> expires = item.field_expires_ms;
  if (code_ == Code::kExpiringHash) {
    PutLength(expires ? std::clamp<std::int64_t>(*expires, 1, kLastFieldExpiryOfRedis) : 0);
  } else {
    NEAP_CHECK(!expires || code_ == Code::kValkeyExpiringHash);
  }
  PutString(item.bytes);
  if (type_ == Type::kHash) PutString(item.field_value);
  if (code_ == Code::kValkeyExpiringHash) AppendLittleEndian(out_, expires.value_or(-1), 8);
  if (type_ == Type::kSortedSet)
    AppendLittleEndian(out_, std::bit_cast<std::uint64_t>(item.score), 8);
}

Result<> Writer::AddEntry(StreamId id, std::span<const std::string> words) {
  NEAP_CHECK(type_ == Type::kStream && given_ < count_ && !words.empty() && words.size() % 2 == 0);
  const auto add = [this](std::uint64_t number) { node_.Add(static_cast<std::int64_t>(number)); };
  if (given_ == 0) first_ = id;
  if (given_ % kEntriesPerNode == 0) {
    node_base_ = id;
    add(std::min(kEntriesPerNode, count_ - given_));
    for (int i = 0; i < 3; ++i) add(0);  // None is deleted, there are no usual names, and they end.
  }
  add(0);
  add(id.milliseconds - node_base_.milliseconds);
  add(id.sequence - node_base_.sequence);
  add(words.size() / 2);
  for (const std::string& word : words) {
    node_.Add(word);
    has_disputed_word_ = has_disputed_word_ || word.size() == 16'378 || word.size() == 2'097'146;
  }
  add(words.size() + 4);
  if (node_.size_bytes() > kMostNodeBytes) {
    return Fail(ErrorKind::kInvalid, "{} neighbouring entries of a stream have over {} bytes",
                kEntriesPerNode, kMostNodeBytes);
  }
  ++given_;
  if (given_ % kEntriesPerNode == 0 || given_ == count_) {
    PutString(RawId(node_base_));
    PutString(node_.Finish());
  }
  return {};
}

void Writer::AddSummary(const StreamSummary& summary) {
  NEAP_CHECK(given_ == count_ && !groups_left_);
  groups_left_ = summary.groups;
  PutLength(count_);
  for (const StreamId id : {summary.last, first_, summary.greatest_deleted}) PutId(id);
  PutLength(summary.added);
  PutLength(summary.groups);
}

void Writer::AddGroup(const Group& group) {
  NEAP_CHECK(groups_left_ > 0);
  --*groups_left_;
  PutString(group.name);
  PutId(group.last);
  PutLength(group.read.value_or(UINT64_MAX));
  std::vector<std::vector<StreamId>> owned(group.consumers.size());
  PutLength(group.pending.size());
  for (const Group::Pending& pending : group.pending) {
    NEAP_CHECK(pending.consumer && *pending.consumer < owned.size());
    owned[*pending.consumer].push_back(pending.id);
    out_ += RawId(pending.id);
    AppendLittleEndian(out_, pending.delivered_ms, 8);
    PutLength(pending.deliveries);
  }
  PutLength(group.consumers.size());
  for (std::size_t i = 0; i < owned.size(); ++i) {
    PutString(group.consumers[i].name);
    AppendLittleEndian(out_, group.consumers[i].seen_ms, 8);
    PutLength(owned[i].size());
    for (const StreamId id : owned[i]) out_ += RawId(id);
  }
}

void Writer::Finish() {
  NEAP_CHECK(given_ == count_ && groups_left_ == 0);
  payload_ ? AppendLittleEndian(out_, static_cast<std::uint64_t>(version_), 2) : Put(Code::kEnd);
  AppendLittleEndian(out_, Crc64(out_, crc_), 8);
}

std::string Writer::TakeBytes() {
  taken_ = true;
  crc_ = Crc64(out_, crc_);
  return std::exchange(out_, {});
}

}  // namespace neap::rdb
