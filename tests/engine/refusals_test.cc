// A transaction's own refusal is told only if what it read belongs to one moment.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

class Refusals : public testing::Test {
 protected:
  // Refuses unless "head" and "page" agree. During its first run, these keys are set to "new".
  Result<> CompareWhileOthersWrite(const std::vector<std::string>& keys) {
    const auto body = [&](Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(const auto head, co_await transaction.Get(0, "head"));
      if (++runs_ == 1) {
        for (const std::string& key : keys) NEAP_CO_TRY(co_await rig_.Put(db_, key, "new"));
      }
      NEAP_CO_LET(const auto page, co_await transaction.Get(0, "page"));
      if (head->bytes != page->bytes) co_return Fail(ErrorKind::kInvalid, "they differ");
      transaction.Put(0, "done", "yes", {});
      co_return {};
    };
    return rig_.world.Run(rig_.Serve(db_, {.writes = true}, body));
  }
  void Put(const std::string& key, const std::string& value) {
    ASSERT_TRUE(rig_.world.Run(rig_.Put(db_, key, value)));
  }

  Rig rig_{{}};
  Stored& db_ = rig_.Create({});
  int runs_ = 0;
};

TEST_F(Refusals, OneThatRestsOnTwoMomentsIsRunAgain) {
  Put("head", "old");
  Put("page", "old");
  EXPECT_TRUE(CompareWhileOthersWrite({"head", "page"}));
  EXPECT_EQ(runs_, 2);
  EXPECT_EQ(rig_.Get(db_, "done").value(), "yes");
}

TEST_F(Refusals, ATrueOneIsToldAtOnce) {
  Put("head", "old");
  Put("page", "other");
  EXPECT_FALSE(CompareWhileOthersWrite({"unrelated"}));
  EXPECT_EQ(runs_, 1);
}

}  // namespace
}  // namespace neap::engine
