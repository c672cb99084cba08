// Tests as text: each line is a command, or, indented, the answer to the one above it.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <functional>
#include <string>

namespace neap {

// `play` is given every line that is not indented, and returns its answer, if it has one. With
// NEAP_REWRITE=1 the answers are written into the file instead of being checked.
inline void CheckTranscript(const std::string& path,
                            const std::function<std::string(const std::string&)>& play) {
  std::ifstream file(path);
  ASSERT_TRUE(file) << path;
  std::string expected;
  std::string actual;
  for (std::string line; std::getline(file, line);) {
    expected += line + "\n";
    if (line.starts_with(' ')) continue;
    actual += line + "\n";
    if (const std::string answer = play(line); !answer.empty()) actual += "    " + answer + "\n";
  }
  if (std::getenv("NEAP_REWRITE") != nullptr) {  // NOLINT(concurrency-mt-unsafe): one thread
    std::ofstream(path) << actual;
  } else {
    EXPECT_EQ(actual, expected);
  }
}

}  // namespace neap
