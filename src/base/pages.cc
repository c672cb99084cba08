#include "base/pages.h"

#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <vector>

#include "base/check.h"

namespace neap {
namespace {

constexpr std::size_t kMostSpares = 32;

char* Allocate(std::size_t alignment, std::size_t size_bytes) {
  void* const memory = std::aligned_alloc(alignment, (size_bytes / alignment + 1) * alignment);
  NEAP_CHECK(memory != nullptr);
  return static_cast<char*>(memory);
}

class HugePages {
 public:
  char* Take() {
    {
      const std::scoped_lock lock(mutex_);
      ++taken_;
      if (!spares_.empty()) {
        char* const page = spares_.back();
        spares_.pop_back();
        return page;
      }
    }
    return Map();
  }

  void Return(char* page) {
    std::vector<char*> unwanted;
    {
      const std::scoped_lock lock(mutex_);
      (spares_.size() < kMostSpares ? spares_ : unwanted).push_back(page);
      if (--taken_ == 0) unwanted.insert(unwanted.end(), spares_.begin(), spares_.end());
      if (taken_ == 0) spares_.clear();
    }
    for (char* const one : unwanted) munmap(one, kHugePageBytes);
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
  std::size_t taken_ = 0;
  std::vector<char*> spares_;
};

}  // namespace

std::shared_ptr<char> AllocatePages(std::size_t size_bytes) {
  if (size_bytes <= kHugePageBytes / 4 || size_bytes > kHugePageBytes) {
    return {Allocate(kPageBytes, size_bytes), std::free};
  }
  // Never destroyed, since a thread may return a page while the process exits.
  static auto* const pages = new HugePages;
  return {pages->Take(), [](char* page) { pages->Return(page); }};
}

}  // namespace neap
