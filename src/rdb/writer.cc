#include "rdb/writer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/ids.h"

namespace neap::rdb {
namespace {

// The number of a stream's nodes comes first, so they can't be cut by their bytes.
constexpr std::uint64_t kEntriesPerNode = 32;
constexpr std::size_t kMostNodeBytes = kGiB;  // Redis's limit.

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

Writer::Writer(Fields fields)
    : fields_(fields), out_(fields == Fields::kLasting ? "REDIS0010" : "REDIS0012") {}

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
  NEAP_CHECK(given_ == count_ && groups_left_ == 0);
  NEAP_CHECK(key.type == Type::kString ? count == 1 : count > 0 || key.type == Type::kStream);
  type_ = key.type;
  count_ = count;
  given_ = 0;
  first_ = {};
  if (type_ == Type::kStream) groups_left_.reset();
  if (std::exchange(database_, key.database) != key.database) {
    Put(Code::kDatabase);
    PutLength(key.database);
  }
  if (key.expires_ms) {
    Put(Code::kExpiry);
    AppendLittleEndian(out_, *key.expires_ms, 8);
  }
  const bool expiring = type_ == Type::kHash && fields_ == Fields::kMayExpire;
  constexpr std::array kCodes = {Code::kString,    Code::kList, Code::kSet,
                                 Code::kSortedSet, Code::kHash, Code::kStream2};
  Put(expiring ? Code::kExpiringHash : kCodes.at(static_cast<std::size_t>(type_)));
  PutString(key.name);
  if (expiring) AppendLittleEndian(out_, 1, 8);  // So that each expiry stands for itself.
  if (type_ == Type::kStream) count = (count + kEntriesPerNode - 1) / kEntriesPerNode;
  if (type_ != Type::kString) PutLength(count);
}

void Writer::Add(const Item& item) {
  NEAP_CHECK(type_ != Type::kStream && given_++ < count_);
  if (type_ == Type::kHash && fields_ == Fields::kMayExpire) {
    PutLength(item.field_expires_ms ? std::max<std::int64_t>(*item.field_expires_ms, 1) : 0);
  } else {
    NEAP_CHECK(!item.field_expires_ms);
  }
  PutString(item.bytes);
  if (type_ == Type::kHash) PutString(item.field_value);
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
  for (const std::string& word : words) node_.Add(word);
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
  Put(Code::kEnd);
  Crc64 whole = crc_;
  whole.process_bytes(out_.data(), out_.size());
  AppendLittleEndian(out_, whole.checksum(), 8);
}

std::string Writer::TakeBytes() {
  crc_.process_bytes(out_.data(), out_.size());
  return std::exchange(out_, {});
}

}  // namespace neap::rdb
