#include "redis/pending_batch.h"

#include "base/codec.h"

namespace neap::redis {

namespace {

// Enough unless it has watched keys.
constexpr std::size_t kHeaderRoomBytes = 32;

// A Step is this, and then each of its arguments.
void BeginStep(Encoder encoder, FamilyIndex family, Args args) {
  encoder.Put(boost::pfr::tuple_size_v<Step>);
  encoder.Put(family);
  encoder.Put(args.size());
}

}  // namespace

std::string& PendingBatch::Open() {
  std::string& encoded = encoded_.Own();
  if (encoded.empty()) encoded.resize(start_ = kHeaderRoomBytes);
  return encoded;
}

PendingBatch::Encoded PendingBatch::Reader::Next() {
  const Entry& entry = batch_.steps_[next_++];
  const std::string_view bytes = rest_.substr(0, entry.size_bytes);
  rest_.remove_prefix(bytes.size());
  return {entry.access, entry.operations, bytes};
}

void PendingBatch::Add(const Encoded& step) {
  Open().append(step.bytes);
  steps_.push_back({step.access, static_cast<std::uint32_t>(step.bytes.size()), step.operations});
}

void PendingBatch::Add(Access access, FamilyIndex family, Args args) {
  std::string& encoded = Open();
  const std::size_t start = encoded.size();
  Encoder encoder(encoded);
  BeginStep(encoder, family, args);
  for (const std::string_view arg : args) encoder.Put(arg);
  steps_.push_back({access, static_cast<std::uint32_t>(encoded.size() - start)});
}

Task<> PendingBatch::AddGradually(Access access, FamilyIndex family, Args args,
                                  const Breather& breathe) {
  constexpr std::size_t kLengthBytes = 4;
  std::string& encoded = Open();
  const std::size_t start = encoded.size();
  co_await ReserveGradually(encoded, SizeBytes(args) + (args.size() * kLengthBytes), breathe);
  Encoder encoder(encoded);
  BeginStep(encoder, family, args);
  for (const std::string_view arg : args) {
    encoder.Put(arg.size());
    co_await AppendGradually(encoded, arg, breathe);
  }
  steps_.push_back({access, static_cast<std::uint32_t>(encoded.size() - start)});
}

void PendingBatch::AddReply(std::string_view resp) {
  Add(Access::kNone, 0, std::array{kReplyStep, resp});
}

void PendingBatch::AddBlock(const PendingBatch& block) {
  std::string queued = "+OK\r\n";
  for (std::size_t i = 0; i < block.size(); ++i) queued += "+QUEUED\r\n";
  AddReply(queued);
  steps_.back().operations = 0;
  const std::string count = std::to_string(block.size());
  Add(std::max(block.access(), Access::kRead), 0,
      std::array<std::string_view, 3>{kBlockStep, count, block.encoded_steps()});
  steps_.back().operations = static_cast<std::uint32_t>(block.size());
}

Batch PendingBatch::Seal(const Header& header) {
  Encoder(header_).Put(header);
  std::string& encoded = Open();
  if (header_.size() > start_) encoded.insert(0, header_.size() - start_, '\0');
  start_ = std::max(start_, header_.size());
  const std::size_t from = start_ - header_.size();
  header_.copy(&encoded[from], header_.size());
  Recycle(header_);
  Access most = Access::kNone;
  std::uint32_t operations = 0;
  std::size_t size_bytes = start_ - from;
  for (const Entry& entry : isolated() ? Foremost().first(1) : Foremost()) {
    most = std::max(most, entry.access);
    operations += entry.operations;
    size_bytes += entry.size_bytes;
  }
  Bytes commands = encoded_.Share(from);
  if (size_bytes < commands.size())
    commands = commands.Share(commands.view().substr(0, size_bytes));
  return {.commands = std::move(commands),
          .operations = operations,
          .writes = most >= Access::kShrink,
          .grows = most == Access::kGrow,
          .room_bytes = header.room_bytes};
}

void PendingBatch::Drop(std::size_t steps) {
  isolated_ -= std::min(isolated_, steps);
  confined_ -= std::min(confined_, steps);
  if (steps >= size()) {
    Recycle(steps_);
    encoded_.Reset();
    start_ = isolated_ = confined_ = 0;
    return;
  }
  for (const Entry& entry : std::span(steps_).first(steps)) start_ += entry.size_bytes;
  // What is dropped is on nobody's account, and what is left may be too large to move.
  if (start_ > kKeptBytes && start_ > size_bytes() / 8) {
    std::string& encoded = encoded_.Own();
    encoded = encoded.substr(std::exchange(start_, kHeaderRoomBytes) - kHeaderRoomBytes);
  }
  steps_.erase(steps_.begin(), steps_.begin() + static_cast<std::ptrdiff_t>(steps));
}

void PendingBatch::Refuse(Access level, std::string_view error, std::string& out) {
  std::string refusal;
  Writer(refusal, Protocol::kResp2).Error(error);
  const Bytes encoded = encoded_.Share(start_);
  const std::size_t foremost = Foremost().size();
  const std::vector<Entry> entries = std::move(steps_);
  Clear();

  Decoder decoder(encoded);
  for (const Entry& entry : std::span(entries).first(foremost)) {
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
  if (foremost == entries.size()) return;
  Open().append(decoder.rest());
  steps_.insert(steps_.end(), entries.begin() + static_cast<std::ptrdiff_t>(foremost),
                entries.end());
}

Access PendingBatch::access() const {
  Access most = Access::kNone;
  for (const Entry& entry : Foremost()) most = std::max(most, entry.access);
  return most;
}

}  // namespace neap::redis
