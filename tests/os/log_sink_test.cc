#include "os/log_sink.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "os/descriptor.h"

namespace neap::os {
namespace {

TEST(LogSink, DropsAndCountsWhatNobodyReadsAndThenSaysSo) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  const auto sink = std::make_shared<LogSink>(writer.get());
  spdlog::logger logger("test", sink);
  logger.set_pattern("%v");

  const std::string line(999, 'x');
  constexpr std::size_t kLines = 5000;
  for (std::size_t i = 0; i < kLines; ++i) logger.info(line);
  const std::uint64_t dropped = sink->dropped_lines();
  EXPECT_GT(dropped, kLines / 2);

  std::string text;
  const auto read_until = [&](const auto& done) {
    for (std::array<char, 4096> piece{}; !done();) {
      text.append(piece.data(), read(reader.get(), piece.data(), piece.size()));
    }
  };
  read_until([&] {
    return std::cmp_equal(std::ranges::count(text, 'x'), (kLines - dropped) * line.size());
  });
  logger.info("the end");
  read_until([&] { return text.ends_with("the end\n"); });
  // There are two notices if the thread made room halfway.
  std::uint64_t told = 0;
  constexpr std::string_view kNotice = "\ndropped ";
  for (std::size_t at = 0; (at = text.find(kNotice, at)) != std::string::npos; ++at) {
    told += std::stoull(text.substr(at + kNotice.size(), 20));
  }
  EXPECT_EQ(told, dropped);
  logger.flush();
}

}  // namespace
}  // namespace neap::os
