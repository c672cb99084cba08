#include "redis/pending_batch.h"

#include "base/codec.h"

namespace neap::redis {

void PendingBatch::Add(Access access, FamilyIndex family, Args args) {
  const std::size_t start = encoded_.size();
  scratch_.family = family;
  scratch_.args.assign(args.begin(), args.end());
  Encoder(encoded_).Put(scratch_);
  Recycle(scratch_.args);
  steps_.push_back({access, static_cast<std::uint32_t>(encoded_.size() - start)});
}

void PendingBatch::AddReply(std::string_view resp) {
  Add(Access::kNone, 0, std::array{kReplyStep, resp});
}

Batch PendingBatch::Seal(const Header& header) {
  sealed_.Reset();
  Encoder(sealed_.text()).Put(header);
  sealed_.text().append(encoded_);
  const Access most = access();
  return {.commands = sealed_.Share(),
          .operations = static_cast<std::uint32_t>(size()),
          .writes = most >= Access::kShrink,
          .grows = most == Access::kGrow};
}

void PendingBatch::Drop(std::size_t steps) {
  sealed_.Reset();
  if (steps >= size()) {
    Recycle(steps_);
    Recycle(encoded_);
    return;
  }
  std::size_t bytes = 0;
  for (const Entry& entry : std::span(steps_).first(steps)) bytes += entry.size_bytes;
  encoded_.erase(0, bytes);
  steps_.erase(steps_.begin(), steps_.begin() + static_cast<std::ptrdiff_t>(steps));
}

void PendingBatch::Refuse(Access level, std::string_view error, std::string& out) {
  std::string refusal;
  Writer(refusal, Protocol::kResp2).Error(error);
  const Bytes encoded(std::move(encoded_));
  const std::vector<Entry> entries = std::move(steps_);
  Clear();

  Decoder decoder(encoded);
  for (const Entry& entry : entries) {
    const auto step = decoder.Take<Step>();
    if (entry.access != Access::kNone && entry.access < level) {
      Add(entry.access, step.family, step.args);
      continue;
    }
    const std::string_view reply = entry.access == Access::kNone ? step.args[1] : refusal;
    if (empty()) {
      out.append(reply);
    } else {
      AddReply(reply);
    }
  }
}

Access PendingBatch::access() const {
  Access most = Access::kNone;
  for (const Entry& entry : steps_) most = std::max(most, entry.access);
  return most;
}

}  // namespace neap::redis
