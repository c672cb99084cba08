// Purges and drops that overwrite one database's records, in segments that others share.
#include <gmock/gmock.h>

#include <boost/endian/arithmetic.hpp>

#include "base/checksum.h"
#include "tests/log/logged_host.h"

namespace neap::log {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

constexpr DbId kSmall{1};
constexpr DbId kLarge{2};

// The small database's records lie among the large one's, in several segments.
void Interleave(LoggedHost& host) {
  for (int i = 0; i < 6; ++i) {
    host.Append(kLarge, std::string(100, 'x'));
    host.Append(kSmall, "secret");
    host.Append(kLarge, std::string(100, 'x'));
    host.Append(kSmall, "secret");
    host.Commit(kLarge, std::string(100 * kKiB, 'x'));
  }
  host.Flush(kSmall, 24h);
}

class ScouringTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(host.Open());
    Interleave(host);
  }

  void ExpectOthersUntouched() {
    EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
    EXPECT_THAT(host.disk.Paths(), Not(Contains(CheckpointPath(kLarge))));
    EXPECT_TRUE(host.world.Run(host.log->VerifySegments()));
    const Records before = host.records[kLarge];
    ASSERT_TRUE(host.Reboot());
    EXPECT_EQ(host.records[kLarge], before);
    EXPECT_FALSE(host.lost_any || !host.lost.empty());
    EXPECT_EQ(host.log->OldestData(kSmall), std::nullopt);
  }

  LoggedHost host;
};

TEST_F(ScouringTest, APurgeCheckpointsNoOtherDatabase) {
  ASSERT_TRUE(host.world.Run(host.log->Scour(kSmall)));
  ExpectOthersUntouched();
}

TEST_F(ScouringTest, NorDoesADropAndTheDatabaseCanStartAgain) {
  ASSERT_TRUE(host.world.Run(host.log->Erase(kSmall)));
  EXPECT_THAT(host.disk.Paths(), Not(Contains(CheckpointPath(kSmall))));
  ExpectOthersUntouched();
  EXPECT_FALSE(host.records.contains(kSmall));

  host.Commit(kSmall, "again");
  ASSERT_TRUE(host.Reboot());
  EXPECT_THAT(host.records[kSmall], ElementsAre("again"));
  EXPECT_THAT(host.lost, IsEmpty());
}

TEST_F(ScouringTest, BothCopiesOfTheLastBatchBeforeARestartAreWiped) {
  host.Commit(kSmall, "secret");
  ASSERT_TRUE(host.Reboot());
  host.Flush(kSmall, 24h);
  ASSERT_TRUE(host.world.Run(host.log->Scour(kSmall)));
  ExpectOthersUntouched();
}

TEST_F(ScouringTest, ADatabaseThatIsMostOfTheLogGetsARound) {
  host.Flush(kLarge, 24h);
  ASSERT_TRUE(host.world.Run(host.log->Scour(kLarge)));
  EXPECT_THAT(host.disk.Paths(), Not(Contains(SegmentPath(1))));
  EXPECT_THAT(host.disk.Search("xxx"), IsEmpty());
}

TEST_F(ScouringTest, WipedRecordsDoNotHideALostCheckpoint) {
  ASSERT_TRUE(host.world.Run(host.log->Scour(kSmall)));
  host.Commit(kSmall, "later");
  host.disk.RemoveAll(CheckpointPath(kSmall));
  ASSERT_TRUE(host.Reboot());
  EXPECT_THAT(host.lost, ElementsAre(kSmall));
}

TEST_F(ScouringTest, ADamagedRecordCostsOnlyItsOwnDatabase) {
  const std::string path = host.disk.Search("secret").at(0);
  host.disk.FlipBit(path, host.disk.Contents(path).find("secret"));
  const Records before = host.records[kLarge];
  ASSERT_TRUE(host.Reboot());
  EXPECT_THAT(host.lost, ElementsAre(kSmall));
  EXPECT_FALSE(host.lost_any);
  EXPECT_EQ(host.records[kLarge], before);
}

TEST(Scouring, PowerMayFailAtEveryStep) {
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    SCOPED_TRACE(seed);
    LoggedHost host(seed);
    ASSERT_TRUE(host.Open());
    Interleave(host);
    const Records before = host.records[kLarge];
    const auto crash_at = host.disk.changes() + (seed / 8);
    host.machine.Spawn([](Task<Result<>> task) -> Task<> {
      std::ignore = co_await task;
    }(seed % 2 == 0 ? host.log->Erase(kSmall) : host.log->Scour(kSmall)));
    std::ignore = host.world.RunUntil([&] { return host.disk.changes() >= crash_at; }, 1s);
    // Zeros that were only cached outlast the first, and not the second.
    host.machine.Kill();
    ASSERT_TRUE(seed % 4 < 2 ? host.Open() : host.Reboot());
    const bool claimed = !host.log->OldestData(kSmall);
    ASSERT_TRUE(host.Reboot());

    ASSERT_EQ(host.records[kLarge], before);
    ASSERT_THAT(host.records[kSmall], IsEmpty());
    ASSERT_FALSE(host.lost_any || !host.lost.empty());
    if (!claimed) ASSERT_TRUE(host.world.Run(host.log->Scour(kSmall)));
    ASSERT_THAT(host.disk.Search("secret"), IsEmpty());
  }
}

// The same batches, as version 0.1 wrote them. See docs/formats/log.md.
std::string InFormat1(const std::string& segment) {
  struct WholeRecord {
    DbId db{};
    Lsn previous = 0;
    std::optional<Instant> data_from;
    std::string_view bytes;
  };
  const auto word = [](boost::endian::little_uint64_t number) {
    return std::string(reinterpret_cast<const char*>(number.data()), sizeof(number));
  };
  constexpr std::uint64_t kSalt = 0x1234'5678'9abc'def0;
  std::string file = SegmentHeader(Format::kV1, kSalt);
  const SegmentContents contents = ParseSegment(Bytes(std::string(segment))).value();
  for (const Batch& batch : contents.batches) {
    std::string records;
    for (const Record& record : batch.records)
      records += Encode(WholeRecord{record.db, record.previous, record.data_from, record.bytes});
    const std::string checked = word(records.size()) + word(batch.first_lsn) +
                                word(batch.written.time_since_epoch().count()) +
                                word(batch.keep_at_most.count()) + records;
    file += word(kSalt) + word(Checksum(checked, kSalt ^ file.size())) + checked;
  }
  return file;
}

TEST_F(ScouringTest, SegmentsOfFormatOneAreReplayedAndThenPurgedByARound) {
  const Records large = host.records[kLarge];
  host.machine.LosePower();
  sim::Disk::Image image = host.disk.TakeImage();
  for (auto& [path, contents] : image.files) {
    if (ParseSegment(Bytes(std::string(contents)))) contents = InFormat1(contents);
  }
  host.disk.Restore(image);
  ASSERT_TRUE(host.Open());
  EXPECT_EQ(host.records[kLarge], large);
  ASSERT_THAT(host.disk.Search("secret"), Not(IsEmpty()));

  ASSERT_TRUE(host.world.Run(host.log->Scour(kSmall)));
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  EXPECT_THAT(host.disk.Search("xxx"), ElementsAre(CheckpointPath(kLarge)));
  ASSERT_TRUE(host.Reboot());
  EXPECT_EQ(host.records[kLarge], large);
  EXPECT_FALSE(host.lost_any || !host.lost.empty());
}

}  // namespace
}  // namespace neap::log
