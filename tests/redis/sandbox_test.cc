#include "redis/script/sandbox.h"

#include <gtest/gtest.h>
#include <malloc.h>

namespace neap::redis::script {
namespace {

class Allowance final : public Meter {
 public:
  explicit Allowance(std::size_t bytes) : left_(bytes) {}

  bool Take(std::size_t bytes) override {
    if (bytes > left_) return false;
    left_ -= bytes;
    return true;
  }
  void Give(std::size_t bytes) override { left_ += bytes; }

 private:
  std::size_t left_;
};

int Compile(lua_State* lua) {
  const std::string& text = *static_cast<std::string*>(Sandbox::Of(lua).job());
  luaL_loadbuffer(lua, text.data(), text.size(), "text");
  return 0;
}

// A sanitizer has an allocator of its own, and then its leak checker is the judge.
std::size_t AllocatedBytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST(Sandbox, FreesAllThatAScriptHadWhenItWasStoppedWhileCompiling) {
  std::string text = "return '" + std::string(1'000'000, 'x') + "'";
  const std::size_t before = AllocatedBytes();
  for (std::size_t bytes = 0; bytes < 2 * kMiB; bytes += 32 * kKiB) {
    Allowance meter(bytes);
    Sandbox sandbox;
    ASSERT_FALSE(sandbox.Run(meter, 1, Compile, &text).RunAtOnce().value());
  }
  EXPECT_LT(AllocatedBytes(), before + kMiB);
}

}  // namespace
}  // namespace neap::redis::script
