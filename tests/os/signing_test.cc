#include "os/signing.h"

#include <absl/strings/str_replace.h>

#include "tests/os/fixture.h"

namespace neap::os {
namespace {

struct SigningTest : OsTest {
  Result<std::string> Verify(const std::string& text) const {
    return VerifyText(credentials / kAuthorityFile, text);
  }

  fs::path credentials = CredentialsOf("ours");
  std::string message = Must(SignText(credentials, "One line.\n\n  And another.\n"));
};

TEST_F(SigningTest, TakesAMessageAsEditorsSaveIt) {
  const std::string windows = "\xEF\xBB\xBF" + absl::StrReplaceAll(message, {{"\n", "\r\n"}});
  for (const std::string& saved : {message, windows, message + "\n\n"}) {
    EXPECT_EQ(Must(Verify(saved)), "One line.\n\n  And another.\n");
  }
}

TEST_F(SigningTest, RefusesWordsThatWereAddedAnywhere) {
  for (std::size_t at = 0; at != std::string::npos; at = message.find('\n', at + 1)) {
    for (const char* claim : {"Backups: erased\n", " and backups too"}) {
      const std::size_t place = at == 0 || claim[0] == ' ' ? at : at + 1;
      const std::string changed = std::string(message).insert(place, claim);
      EXPECT_FALSE(Verify(changed)) << changed;
    }
  }
}

}  // namespace
}  // namespace neap::os
