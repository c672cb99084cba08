#include "redis/pending_batch.h"

#include "base/codec.h"

namespace neap::redis {

void PendingBatch::Add(Access access, FamilyIndex family, Args args) {
  std::string& encoded = encoded_.Own();
  const std::size_t start = encoded.size();
  scratch_.family = family;
  scratch_.args.assign(args.begin(), args.end());
  Encoder(encoded).Put(scratch_);
  Recycle(scratch_.args);
  steps_.push_back({access, static_cast<std::uint32_t>(encoded.size() - start)});
}

void PendingBatch::AddReply(std::string_view resp) {
  Add(Access::kNone, 0, std::array{kReplyStep, resp});
}

Batch PendingBatch::Seal(const Header& header) {
  Encoder(header_).Put(header);
  encoded_.Own().replace(0, std::exchange(header_bytes_, header_.size()), header_);
  Recycle(header_);
  const Access most = access();
  return {.commands = encoded_.Share(),
          .operations = static_cast<std::uint32_t>(size()),
          .writes = most >= Access::kShrink,
          .grows = most == Access::kGrow,
          .room_bytes = header.room_bytes};
}

void PendingBatch::Drop(std::size_t steps) {
  if (steps >= size()) {
    Recycle(steps_);
    encoded_.Reset();
    header_bytes_ = 0;
    return;
  }
  std::size_t bytes = 0;
  for (const Entry& entry : std::span(steps_).first(steps)) bytes += entry.size_bytes;
  encoded_.Own().erase(header_bytes_, bytes);
  steps_.erase(steps_.begin(), steps_.begin() + static_cast<std::ptrdiff_t>(steps));
}

void PendingBatch::Refuse(Access level, std::string_view error, std::string& out) {
  std::string refusal;
  Writer(refusal, Protocol::kResp2).Error(error);
  const Bytes encoded = encoded_.Share().Share(encoded_.view().substr(header_bytes_));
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
