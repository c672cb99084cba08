#include "base/spare_buffers.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/ids.h"

namespace neap {
namespace {

// Returns how much room they had.
std::size_t TakeAll() {
  std::size_t bytes = 0;
  for (int i = 0; i < 100; ++i) bytes += TakeSpareBuffer().capacity() - std::string().capacity();
  return bytes;
}

TEST(SpareBuffers, OneIsUsedAgainOnlyOnceNobodyReadsIt) {
  TakeAll();
  Bytes shared = ShareSpareBuffer(std::string(kKiB, 'a'));
  const char* const place = shared.data();
  Bytes part = shared.Share(shared.view().substr(1, 2));
  shared = {};
  EXPECT_EQ(TakeAll(), 0);
  EXPECT_EQ(part.view(), "aa");
  part = {};
  const std::string again = TakeSpareBuffer();
  EXPECT_EQ(again, "");
  EXPECT_EQ(again.data(), place);
}

TEST(SpareBuffers, AThreadKeepsOnlySoMuch) {
  for (const std::size_t size : {kKiB, 300 * kKiB, kMiB, 3 * kMiB}) {
    for (int i = 0; i < 20; ++i) GiveSpareBuffer(std::string(size, 'a'));
    EXPECT_LE(TakeAll(), std::min(8 * size, 2 * kMiB));
  }
}

TEST(SpareBuffers, OneMayBeLetGoAsAThreadEnds) {
  std::thread([] {
    thread_local Bytes held;
    held = {};
    GiveSpareBuffer(std::string(kKiB, 'a'));
    held = ShareSpareBuffer(TakeSpareBuffer());
  }).join();
}

}  // namespace
}  // namespace neap
