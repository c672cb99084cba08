// Preloaded into a cluster to set its wall clocks ahead, so that a week's rewrite comes due now.
// The file named by NEAP_BENCH_CLOCK holds the seconds to add, as eight bytes, and may change at
// any time. It adds next to nothing to a call, since latency is being measured.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

using Seconds = std::atomic<std::int64_t>;

const Seconds& MapSeconds() {
  const char* const path = std::getenv("NEAP_BENCH_CLOCK");
  const int file = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  const void* const mapped = mmap(nullptr, sizeof(Seconds), PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) std::abort();
  return *static_cast<const Seconds*>(mapped);
}

}  // namespace

// NOLINTNEXTLINE(readability-*): the name and parameters are the C library's.
extern "C" int clock_gettime(clockid_t clock, timespec* now) {
  static const auto real =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const Seconds& later = MapSeconds();
  const int result = real(clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += later;
  return result;
}
