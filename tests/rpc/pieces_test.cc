#include "rpc/pieces.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neap::rpc {
namespace {

TEST(Pieces, EveryFrameArrivesWholeAndTheUnfinishedStayUnderTheLargest) {
  constexpr std::size_t kLargestBytes = 2 * kMiB;
  Random random(1);
  PieceSender sender;
  PieceJoiner joiner;
  std::map<std::uint64_t, std::string> frames;
  std::size_t unfinished_bytes = 0;
  for (std::uint64_t added = 0; added < 100 || !frames.empty();) {
    if (added < 100 && random.Chance(0.07)) {
      const std::string head(random.Below(3), 'h');
      const std::string body(1 + random.Below(kLargestBytes - 3), static_cast<char>(++added));
      frames[added] = head + body;
      sender.Add({Bytes(std::string(head)), Bytes(std::string(body))}, added);
    }
    const std::optional<Piece> piece = sender.Next({});
    if (!piece) continue;
    sender.OnTaken({});
    unfinished_bytes += piece->bytes.size();
    ASSERT_LE(unfinished_bytes, kLargestBytes);
    if (const std::optional<Bytes> frame = joiner.Add(*piece)) {
      ASSERT_TRUE(frame->view() == frames.at(piece->answers));
      frames.erase(piece->answers);
      unfinished_bytes -= frame->size();
    }
  }
}

TEST(Pieces, SmallFramesPassALargeOneButNotForEver) {
  PieceSender sender;
  sender.Add({Bytes(std::string(16 * kPieceBytes, 'l'))}, 1);
  int passed = 0;
  for (; passed < 100; ++passed, sender.OnTaken({})) {
    sender.Add({Bytes(std::string(kPieceBytes, 's'))}, 0);
    if (sender.Next({}).value_or(Piece{}).answers == 1) break;
  }
  EXPECT_EQ(passed, 15);
}

}  // namespace
}  // namespace neap::rpc
