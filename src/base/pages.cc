#include "base/pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/check.h"

namespace neap {
namespace {

constexpr std::size_t kMostSpares = 16;
// A page is resident as a whole, however little of it is wanted. Each job has a few reads under
// way, so past this many pages only a buffer that nearly fills one gets one.
constexpr std::size_t kMostWasteful = 32;

class HugePages {
 public:
  // Null if a buffer of that size is not worth one.
  char* Take(std::size_t size_bytes) {
    if (size_bytes <= kHugePageBytes / 4 || size_bytes > kHugePageBytes) return nullptr;
    std::unique_lock lock(mutex_);
    if (taken_ >= kMostWasteful && size_bytes < kHugePageBytes / 4 * 3) return nullptr;
    ++taken_;
    if (spares_.empty()) {
      lock.unlock();
      return Map();
    }
    char* const page = spares_.back();
    spares_.pop_back();
    unused_ = std::min(unused_, spares_.size());
    return page;
  }

  void Return(char* page) {
    std::unique_lock lock(mutex_);
    --taken_;
    if (spares_.size() < kMostSpares) return spares_.push_back(page);
    lock.unlock();
    munmap(page, kHugePageBytes);
  }

  void ReleaseUnused() {
    std::unique_lock lock(mutex_);
    const auto end = spares_.begin() + static_cast<std::ptrdiff_t>(unused_);
    const std::vector<char*> unwanted(spares_.begin(), end);
    spares_.erase(spares_.begin(), end);
    unused_ = spares_.size();
    lock.unlock();
    for (char* const page : unwanted) munmap(page, kHugePageBytes);
  }

 private:
  // Only recent kernels align a mapping of this size by themselves.
  static char* Map() {
    void* const mapped = mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    NEAP_CHECK(mapped != MAP_FAILED);
    const std::size_t lead_bytes = -reinterpret_cast<std::uintptr_t>(mapped) % kHugePageBytes;
    char* const page = static_cast<char*>(mapped) + lead_bytes;
    if (lead_bytes > 0) munmap(mapped, lead_bytes);
    munmap(page + kHugePageBytes, kHugePageBytes - lead_bytes);
    madvise(page, kHugePageBytes, MADV_HUGEPAGE);
    return page;
  }

  std::mutex mutex_;
  std::vector<char*> spares_;
  std::size_t taken_ = 0;
  std::size_t unused_ = 0;  // So many at the front have lain there since the last release.
};

// Never destroyed, since a thread may return a page while the process exits.
HugePages& Pool() {
  static auto* const pages = new HugePages;
  return *pages;
}

}  // namespace

std::shared_ptr<char> AllocatePages(std::size_t size_bytes) {
  if (char* const huge = Pool().Take(size_bytes))
    return {huge, [](char* page) { Pool().Return(page); }};
  auto block = std::make_shared_for_overwrite<char[]>(size_bytes + kPageBytes);  // NOLINT(*-arrays)
  char* const start = block.get() + (-reinterpret_cast<std::uintptr_t>(block.get()) % kPageBytes);
  return {std::move(block), start};
}

void ReleaseUnusedPages() { Pool().ReleaseUnused(); }

}  // namespace neap
