// redis/payload_reader.h: reads what RESTORE is given a few items at a time, so that a large value
// does not hold the loop.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/meter.h"
#include "collections/keys.h"
#include "rdb/contents.h"
#include "redis/script/fiber.h"

namespace neap::redis {

// A string or a list's element is all key. A stream's items are those of its tree.
struct PayloadItem {
  std::string key;
  std::string value;
  double score = 0;
  std::optional<engine::Expiry> expiry;  // Of a hash's field.
};

[[nodiscard]] Failure BadPayload();

class PayloadReader final : rdb::Sink {
 public:
  // The payload is sound, and outlives it.
  explicit PayloadReader(std::string_view payload) : payload_(payload) {}
  ~PayloadReader() override;

  // About the most that it holds.
  [[nodiscard]] static std::size_t MemoryBytes(std::string_view payload);

  // They last until the next call, and are none at the end. An error is a reply for the client.
  Task<Result<std::span<const PayloadItem>>> Next(Meter& meter);
  // After the first call.
  [[nodiscard]] collections::Type type() const;

 private:
  Result<> OnKey(const rdb::Key& key) override;
  Result<> OnItem(const rdb::Item& item) override;
  Result<> OnEntry(rdb::StreamId id, std::span<const std::string> words) override;
  Result<> OnSummary(const rdb::StreamSummary& summary) override;
  Result<> OnGroup(const rdb::Group& group) override;
  Result<> OnPassedOver(std::size_t words) override;
  Result<> OnOmitted(std::string_view what) override;

  static void RunOnFiber(void* self);
  void Read();
  void Put(std::string_view key, std::string_view value, double score = 0,
           std::optional<engine::Expiry> expiry = {});
  // Notes work done, and lets Next have a turn once there has been enough.
  void Spend(std::size_t bytes);
  // Whether to go on, after a step with this result.
  Result<> After(const Result<>& step);

  std::string_view payload_;
  rdb::Type type_{};
  std::vector<PayloadItem> items_;
  std::size_t bytes_ = 0;
  std::size_t spent_bytes_ = 0;  // Since Next last had a turn.
  std::optional<Error> refusal_;
  bool done_ = false;
  std::optional<script::Fiber> fiber_;
};

}  // namespace neap::redis
