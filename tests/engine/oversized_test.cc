// A command that forgets to check a size must not stop the host.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

TEST(Oversized, AKeyOrAValueFailsItsWholeTransaction) {
  Rig rig({});
  const Stored& db = rig.Create({});
  const std::string large(kMaxValueBytes + 1, 'x');
  for (const bool as_key : {true, false}) {
    const Result<> written = rig.Write(db, [&](Transaction& transaction) {
      transaction.Put(0, "small", "v", std::nullopt);
      transaction.Put(0, as_key ? large : "k", as_key ? "v" : large, std::nullopt);
    });
    ASSERT_FALSE(written);
    EXPECT_EQ(written.error().kind, ErrorKind::kInvalid);
    EXPECT_EQ(rig.Get(db, "small").value(), std::nullopt);
  }
}

}  // namespace
}  // namespace neap::engine
