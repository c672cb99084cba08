#include "redis/payload_reader.h"

#include "rdb/reader.h"
#include "redis/arguments.h"
#include "transfer/records.h"

namespace neap::redis {
namespace {

// A smaller payload is read in one go, which takes less than making a fiber does.
constexpr std::size_t kLeastFiberBytes = 4 * kKiB;
constexpr std::size_t kBytesAtOnce = 32 * kKiB;
constexpr std::size_t kItemBytes = 8;  // Beyond its own.
constexpr std::size_t kMostUnpackedBytes = 32 * kMiB;

}  // namespace

Failure BadPayload() { return Refusal("ERR Bad data format"); }

std::size_t PayloadReader::MemoryBytes(std::string_view payload) {
  return std::min(payload.size() * rdb::kMostExpansion, kMostUnpackedBytes);
}

// The fiber destroys nothing on its stack, so the reading is made to fail and return.
PayloadReader::~PayloadReader() {
  if (!fiber_ || done_) return;
  refusal_.emplace();
  fiber_->Resume();
}

collections::Type PayloadReader::type() const { return transfer::TypeFor(type_); }

Task<Result<std::span<const PayloadItem>>> PayloadReader::Next(Meter& meter) {
  items_.clear();
  while (!done_ && items_.empty()) {
    if (meter.MustRest()) co_await meter.Rest();
    if (!fiber_ && payload_.size() >= kLeastFiberBytes) fiber_.emplace(RunOnFiber, this);
    fiber_ ? fiber_->Resume() : Read();
    // Items are paid for as they are stored.
    if (items_.empty()) meter.Spend(spent_bytes_);
    spent_bytes_ = 0;
  }
  if (refusal_) co_return Failure(*refusal_);
  co_return items_;
}

void PayloadReader::RunOnFiber(void* self) {
  auto& reader = *static_cast<PayloadReader*>(self);
  reader.Read();
  for (;;) reader.fiber_->Suspend();  // NOLINT(bugprone-unchecked-optional-access)
}

void PayloadReader::Read() {
  const Result<> read = rdb::ReadPayload(payload_, *this, kMostUnpackedBytes);
  done_ = true;
  if (read || refusal_) return;
  refusal_ = read.error().kind == ErrorKind::kInvalid
                 ? Error{ErrorKind::kInvalid, "ERR " + read.error().message}
                 : BadPayload().value();
}

void PayloadReader::Put(std::string_view key, std::string_view value, double score,
                        std::optional<engine::Expiry> expiry) {
  if (refusal_) return;
  items_.push_back({std::string(key), std::string(value), score, expiry});
  const std::size_t bytes = key.size() + value.size() + kItemBytes;
  bytes_ += bytes;
  if (bytes_ > collections::kMaxWrittenBytes) refusal_ = collections::WritesTooMuch().value();
  Spend(bytes);
}

void PayloadReader::Spend(std::size_t bytes) {
  spent_bytes_ += bytes;
  if (fiber_ && !refusal_ && spent_bytes_ >= kBytesAtOnce) fiber_->Suspend();
}

Result<> PayloadReader::OnPassedOver(std::size_t words) {
  Spend(words * kItemBytes);
  return After({});
}

Result<> PayloadReader::After(const Result<>& step) { return refusal_ ? Failure(*refusal_) : step; }

Result<> PayloadReader::OnKey(const rdb::Key& key) {
  type_ = key.type;
  return {};
}

Result<> PayloadReader::OnItem(const rdb::Item& item) {
  NEAP_TRY(transfer::CheckItem(type_, item));
  Put(item.bytes, item.field_value, item.score, transfer::ExpiryFor(item.field_expires_ms));
  return After({});
}

Result<> PayloadReader::OnEntry(rdb::StreamId id, std::span<const std::string> words) {
  return After(transfer::PutEntry(id, words, [this](auto key, auto value) { Put(key, value); }));
}

Result<> PayloadReader::OnSummary(const rdb::StreamSummary& summary) {
  return After(transfer::PutSummary(summary, [this](auto key, auto value) { Put(key, value); }));
}

Result<> PayloadReader::OnGroup(const rdb::Group& group) {
  return After(transfer::PutGroup(group, [this](auto key, auto value) { Put(key, value); }));
}

Result<> PayloadReader::OnOmitted(std::string_view what) {
  return Fail(ErrorKind::kInvalid, "the value has {}, which Neap lacks", what);
}

}  // namespace neap::redis
