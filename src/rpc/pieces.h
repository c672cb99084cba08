// rpc/pieces.h: large messages go over a channel a piece at a time, so that others can go between.
//
// Nothing can pass what has been handed to the network, whose buffers may hold seconds of data. So
// the receiver acknowledges each piece, and only so many are under way as cause no queue. No I/O.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace neap::rpc {

inline constexpr std::size_t kPieceBytes = 64 * kKiB;
// Memory is taken on a peer's word up to here, and beyond it only as bytes arrive.
inline constexpr std::size_t kReserveBytes = 8 * kMiB;

struct Piece {
  std::uint64_t frame = 0;       // Its sender numbers them.
  std::uint64_t left_bytes = 0;  // Of the frame, after this piece.
  std::uint64_t answers = 0;     // The call that the frame replies to, if any.
  Bytes bytes;
};

class PieceSender {
 public:
  void Add(std::vector<Bytes> frame, std::uint64_t answers);
  // Absent if there is none, or enough are under way.
  [[nodiscard]] std::optional<Piece> Next(Uptime now);
  // The oldest that was under way has arrived.
  void OnTaken(Uptime now);
  [[nodiscard]] bool idle() const { return frames_.empty() && under_way_.empty(); }

 private:
  static constexpr std::size_t kLeastWindowBytes = 4 * kPieceBytes;

  struct Frame {
    Piece next;  // But for its bytes.
    std::deque<Bytes> parts;
  };
  struct Sent {
    Uptime at;
    std::size_t size_bytes = 0;
  };

  // By what `sent_bytes_` would be at its end, if it had gone alone. So a small frame passes a
  // large one, but not for ever, and the receiver's unfinished frames add up to less than the
  // largest.
  std::multimap<std::uint64_t, Frame> frames_;
  std::uint64_t last_frame_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::deque<Sent> under_way_;
  std::size_t under_way_bytes_ = 0;
  std::size_t window_bytes_ = kLeastWindowBytes;
  Duration quickest_ = Duration::max();  // Since nothing was last under way.
};

class PieceJoiner {
 public:
  // Gives the frame, if that was its last piece.
  [[nodiscard]] std::optional<Bytes> Add(const Piece& piece);
  [[nodiscard]] bool idle() const { return unfinished_.empty(); }

 private:
  std::map<std::uint64_t, std::string> unfinished_;
};

}  // namespace neap::rpc
