#include "replication/entries.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace neap::replication {
namespace {

void ExpectSame(const Entries& entries, const std::deque<Entry>& model) {
  ASSERT_EQ(entries.size(), model.size());
  std::size_t memory_bytes = 0;
  for (std::size_t i = 0; i < model.size(); ++i) {
    ASSERT_EQ(entries[i].epoch, model[i].epoch);
    if (i % 61 == 0) ASSERT_EQ(entries.BytesFrom(i), entries.memory_bytes() - memory_bytes);
    memory_bytes += MemoryBytes(model[i]);
  }
  ASSERT_EQ(entries.memory_bytes(), memory_bytes);
  ASSERT_EQ(entries.BytesFrom(model.size()), 0);
}

TEST(Entries, BehaveAsADequeDoesAndCopiesStayAsTheyWere) {
  Random random(1);
  Entries entries;
  std::deque<Entry> model;
  for (int step = 0; step < 1000; ++step) {
    const Entries copy = entries;
    const std::deque<Entry> before = model;
    const std::size_t some = random.Below(model.size() + 1);
    if (random.Chance(0.6)) {
      for (std::size_t left = random.Below(3 * Entries::kChunkEntries); left > 0; --left) {
        entries.Append(model.emplace_back(
            Entry{.epoch = random.Next(), .body = Bytes(std::string(random.Below(9), 'x'))}));
      }
    } else if (random.Chance(0.5)) {
      entries.Truncate(some);
      model.resize(some);
    } else {
      entries.DropFront(some);
      model.erase(model.begin(), model.begin() + static_cast<std::ptrdiff_t>(some));
    }
    ASSERT_NO_FATAL_FAILURE(ExpectSame(entries, model));
    ASSERT_NO_FATAL_FAILURE(ExpectSame(copy, before));
  }
}

TEST(Entries, NothingThatWasDroppedIsKeptAlive) {
  const auto value = std::make_shared<const std::string>("value");
  Entries entries;
  entries.Append({.body = Bytes(value, *value)});
  for (std::size_t i = 0; i < Entries::kChunkEntries; ++i) entries.Append({});
  entries.DropFront(1);
  EXPECT_EQ(value.use_count(), 1);
}

}  // namespace
}  // namespace neap::replication
