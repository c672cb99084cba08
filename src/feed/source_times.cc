#include "feed/source_times.h"

#include "feed/source_link.h"

namespace neap::feed {
namespace {

// A key may outlive its end by this much.
constexpr Duration kAskPause = 200ms;

}  // namespace

SourceTimes::SourceTimes(io::Runtime& runtime, io::Network& network, catalog::SourceServer server)
    : runtime_(runtime), network_(network), server_(std::move(server)) {
  scope_.Spawn(Run());
}

std::vector<Age> SourceTimes::AgesOf(std::uint64_t offset, std::size_t size_bytes) {
  while (!samples_.empty() && samples_.front().offset <= offset) samples_.pop_front();
  std::vector<Age> ages;
  for (const Sample& sample : samples_) {
    ages.push_back({sample.offset, runtime_.Now() - sample.heard});
    if (sample.offset >= offset + size_bytes) break;
  }
  return ages;
}

Task<> SourceTimes::Run() {
  for (;; co_await io::Sleep(runtime_, kAskPause)) std::ignore = co_await AskUntilFailure();
}

Task<Result<>> SourceTimes::AskUntilFailure() {
  SourceLink link(runtime_, network_, server_);
  NEAP_CO_TRY(co_await link.LogIn());
  for (;; co_await io::Sleep(runtime_, kAskPause)) {
    NEAP_CO_LET(const SourceInfo info, co_await link.Describe());
    if (samples_.empty() || info.offset > samples_.back().offset)
      samples_.push_back({info.offset, runtime_.Now()});
  }
}

}  // namespace neap::feed
