#include "load/fleet.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include "load/tally.h"

namespace neap::load {
namespace {

TEST(Fleet, StripesShareOutTheKeysAndTheConnections) {
  const Shape shape{.tenants = 50, .families = 3, .bytes = 100 * kMiB, .connections = 200};
  const std::vector<Stripe> stripes = Stripes(shape);
  ASSERT_EQ(stripes.size(), 200);
  std::uint64_t keys = 0;
  std::vector<double> shares(shape.tenants);
  for (const Stripe& stripe : stripes) {
    EXPECT_EQ(stripe.first_key, keys);
    EXPECT_EQ(stripe.quiet, stripe.tenant >= 25);
    keys += stripe.keys;
    shares[stripe.tenant] += stripe.share;
  }
  EXPECT_NEAR(keys * shape.value_bytes, shape.bytes, stripes.size() * shape.value_bytes);
  EXPECT_NEAR(shares.front() / shares.back(), 50, 1e-6);
}

TEST(Fleet, AValueProvesItsKeyAndVersion) {
  const Shape shape{.value_bytes = 101};
  const std::string value = Value(shape, 5, 9);
  EXPECT_EQ(VersionOf(shape, 5, value), 9);
  EXPECT_EQ(VersionOf(shape, 6, value), std::nullopt);
  for (std::size_t at = 0; at < value.size(); ++at) {
    std::string changed = value;
    changed[at] ^= 1;
    EXPECT_EQ(VersionOf(shape, 5, changed), std::nullopt);
  }
}

TEST(Fleet, ValuesCompressByHalfAndTheirMarkersShow) {
  const Shape shape{.value_bytes = 200};
  std::string block;
  for (std::uint64_t key = 0; key < 80; ++key) block += Value(shape, key, 1);
  std::string packed(block.size(), '\0');
  packed.resize(LZ4_compress_default(block.data(), packed.data(), block.size(), packed.size()));
  EXPECT_NEAR(static_cast<double>(block.size()) / packed.size(), 2, 0.15);
  for (std::uint64_t key = 0; key < 80; ++key) {
    const Marker marker = MarkerOf(Value(shape, key, 1));
    EXPECT_NE(packed.find(reinterpret_cast<const char*>(&marker), 0, sizeof(marker)), packed.npos);
  }
}

TEST(Latencies, PercentilesAreExact) {
  Latencies latencies;
  for (int i = 200; i > 0; --i) latencies.Add({}, Duration(i));
  EXPECT_EQ(latencies.Percentile(0.5), 100us);
  EXPECT_EQ(latencies.Percentile(0.99), 198us);
  EXPECT_EQ(latencies.Percentile(1), 200us);
}

TEST(Latencies, AreSplitByTheSecondInWhichTheyWereDue) {
  Latencies latencies;
  for (const int due_ms : {3600, 1500, 2499}) latencies.Add(Uptime(due_ms * 1ms), Duration(due_ms));
  std::vector<Duration> longest;
  for (Latencies& second : latencies.EachSecond()) longest.push_back(second.Percentile(1));
  EXPECT_EQ(longest, (std::vector<Duration>{2499us, 0us, 3600us}));
}

}  // namespace
}  // namespace neap::load
