#include "rpc/pieces.h"

#include <algorithm>

namespace neap::rpc {
namespace {

constexpr std::size_t kMostWindowBytes = 16 * kMiB;
// After a pause the link may have become narrower.
constexpr std::size_t kMostFirstWindowBytes = kMiB;
// A piece has queued if it takes this much more than one and a half times the quickest.
constexpr Duration kSlack = 10ms;

}  // namespace

void PieceSender::Add(std::vector<Bytes> frame, std::uint64_t answers) {
  if (frames_.empty() && under_way_.empty()) {
    quickest_ = Duration::max();
    window_bytes_ = std::min(window_bytes_, kMostFirstWindowBytes);
  }
  Frame added{{.frame = ++last_frame_, .answers = answers}};
  for (Bytes& part : frame) {
    added.next.left_bytes += part.size();
    if (!part.empty()) added.parts.push_back(std::move(part));
  }
  const std::uint64_t end = sent_bytes_ + added.next.left_bytes;
  frames_.emplace(end, std::move(added));
}

std::optional<Piece> PieceSender::Next(Uptime now) {
  if (frames_.empty() || under_way_bytes_ >= window_bytes_) return std::nullopt;
  Frame& frame = frames_.begin()->second;
  Bytes& part = frame.parts.front();
  const std::size_t size = std::min(part.size(), kPieceBytes);
  frame.next.left_bytes -= size;
  Piece piece = frame.next;
  piece.bytes = part.Share(part.view().substr(0, size));
  part = part.Share(part.view().substr(size));
  if (part.empty()) frame.parts.pop_front();
  if (frame.parts.empty()) frames_.erase(frames_.begin());

  sent_bytes_ += size;
  under_way_bytes_ += size;
  under_way_.push_back({now, size});
  return piece;
}

void PieceSender::OnTaken(Uptime now) {
  if (under_way_.empty()) return;
  const auto [sent, size] = under_way_.front();
  under_way_.pop_front();
  under_way_bytes_ -= size;
  quickest_ = std::min(quickest_, now - sent);
  // It doubles or halves in a round trip.
  const bool queued = now - sent > quickest_ + (quickest_ / 2) + kSlack;
  window_bytes_ = std::clamp(queued ? window_bytes_ - (size / 2) : window_bytes_ + size,
                             kLeastWindowBytes, kMostWindowBytes);
}

std::optional<Bytes> PieceJoiner::Add(const Piece& piece) {
  const auto [frame, first] = unfinished_.try_emplace(piece.frame);
  if (first) {
    frame->second.reserve(
        std::min<std::uint64_t>(piece.bytes.size() + piece.left_bytes, kReserveBytes));
  }
  frame->second.append(piece.bytes.view());
  if (piece.left_bytes > 0) return std::nullopt;
  return Bytes(std::move(unfinished_.extract(frame).mapped()));
}

}  // namespace neap::rpc
