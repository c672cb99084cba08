#include "redis/payload_reader.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace neap::redis {
namespace {

class AlwaysResting final : public Meter {
 public:
  [[nodiscard]] bool MustRest() override { return true; }
  Task<> Rest() override {
    ++rests;
    co_return;
  }

  std::size_t rests = 0;
};

// One node, whose entries have the usual field and have all been deleted.
std::string StreamOfDeletedEntries(std::size_t count) {
  const auto small = [](std::initializer_list<char> numbers) {
    std::string elements;
    for (const char number : numbers) elements += {number, 1};
    return elements;
  };
  const auto bytes = [](std::size_t number, std::initializer_list<int> shifts) {
    std::string text;
    for (const int shift : shifts) text += static_cast<char>(number >> shift);
    return text;
  };
  std::string pack = small({0, 0, 1}) + "\x81" + "f\x02" + small({0});
  while (count-- > 0) pack += small({3, 0, 0, 1, 4});
  pack = bytes(pack.size() + 7, {0, 8, 16, 24}) + "\xff\xff" + pack + "\xff";
  const std::string first_id = bytes(1, {56, 48, 40, 32, 24, 16, 8, 0}) + std::string(8, '\0');
  const std::string summary = {0, 1, 0, 0};
  return "\x0f\x01\x10" + first_id + "\x80" + bytes(pack.size(), {24, 16, 8, 0}) + pack + summary +
         bytes(10, {0, 8}) + std::string(8, '\0');
}

// Bug 30.87.
TEST(PayloadReader, RestsWhileItReadsWhatGivesNothing) {
  const std::string payload = StreamOfDeletedEntries(100'000);
  PayloadReader reader(payload);
  AlwaysResting meter;
  sim::World world(1);
  const auto items = world.Run(reader.Next(meter));
  ASSERT_TRUE(items) << items.error().message;
  EXPECT_EQ(items->size(), 1);  // The stream's summary.
  EXPECT_GE(meter.rests, 100);
}

}  // namespace
}  // namespace neap::redis
