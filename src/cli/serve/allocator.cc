#include "cli/serve/allocator.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

std::size_t neap::cli::UsedMemoryBytes() {
  static const int kFile = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(kFile, text.data(), text.size() - 1, 0) <= 0) return 0;
  char* next = text.data();
  std::array<std::size_t, 3> pages{};  // Mapped, resident, and of those the files'.
  for (std::size_t& count : pages) count = std::strtoull(next, &next, 10);
  return (pages[1] - pages[2]) * sysconf(_SC_PAGESIZE);
}

#ifdef NEAP_MIMALLOC  // Sanitizers bring an allocator of their own.

#include <mimalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "base/ids.h"
#include "base/pages.h"

namespace neap::cli {
namespace {

// Smaller blocks share their pages with others.
constexpr std::size_t kLargeBytes = (128 * kKiB) + 1;

class SpareBlocks {
 public:
  void* Take(std::size_t size) {
    const auto fits = [size](const Block& block) {
      return size <= block.size && block.size <= size + (size / 4) + kLargeBytes;
    };
    std::unique_lock lock(mutex_);
    const auto found = std::find_if(blocks_.rbegin(), blocks_.rend(), fits);
    if (found == blocks_.rend()) {
      lock.unlock();
      return mi_new(size);
    }
    void* const start = found->start;
    bytes_ -= found->size;
    blocks_.erase(std::next(found).base());
    return start;
  }

  void Give(void* start, std::size_t size) {
    std::unique_lock lock(mutex_);
    blocks_.push_back({start, size, Clock::now() + kKeptFor});
    bytes_ += size;
    if (blocks_.size() == 1 || bytes_ > kUsualBytes) grown_.notify_one();
    while (bytes_ > kMostBytes) DropOldest(lock);
  }

  // Dropping pages takes a millisecond for every few MiB, which a loop had better not spend.
  [[noreturn]] void Trim() {
    for (std::unique_lock lock(mutex_);;) {
      if (blocks_.empty()) {
        grown_.wait(lock);
      } else if (const auto until = blocks_.front().until;
                 bytes_ <= kUsualBytes && Clock::now() < until) {
        grown_.wait_for(lock, until - Clock::now());
      } else {
        DropOldest(lock);
      }
    }
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Block {
    void* start;
    std::size_t size;
    Clock::time_point until;
  };

  // Fresh memory costs more to touch than to fill, so there is room for two of the largest values.
  static constexpr std::size_t kUsualBytes = 40 * kMiB;
  static constexpr std::size_t kMostBytes = 3 * kUsualBytes;
  static constexpr Duration kKeptFor = 1s;

  void DropOldest(std::unique_lock<std::mutex>& lock) {
    const auto [start, size, until] = blocks_.front();
    blocks_.pop_front();
    bytes_ -= size;
    lock.unlock();
    const std::size_t lead = -reinterpret_cast<std::uintptr_t>(start) % kPageBytes;
    madvise(static_cast<char*>(start) + lead, (size - lead) / kPageBytes * kPageBytes,
            MADV_DONTNEED);
    mi_free(start);
    lock.lock();
  }

  std::mutex mutex_;
  std::condition_variable grown_;
  std::deque<Block> blocks_;  // Oldest first.
  std::size_t bytes_ = 0;
};

// Never destroyed, since a thread may free a block while the process exits.
SpareBlocks& Spares() {
  static auto* const spares = new SpareBlocks;
  return *spares;
}

// The small blocks that one thread freed last. They are still in its processor's cache, where
// mimalloc would first hand out the rest of their page. They come to 400 KiB at most, which a
// thread that ends does not give back.
class WarmBlocks {
 public:
  static constexpr std::size_t kLargestBytes = kKiB;

  // Every block that may be given must have been allocated with this size.
  static std::size_t Rounded(std::size_t size) {
    return size > kLargestBytes ? size : kPileOf[Words(size)] * sizeof(Block);
  }

  void* Take(std::size_t size) {
    Pile& pile = piles_[kPileOf[Words(size)]];
    if (pile.top == nullptr) return mi_new(Rounded(size));
    --pile.count;
    return std::exchange(pile.top, pile.top->below);
  }

  void Give(void* block, std::size_t size) {
    Pile& pile = piles_[kPileOf[Words(size)]];
    if (pile.count == kMostInPile) return mi_free(block);
    ++pile.count;
    pile.top = new (block) Block{pile.top};
  }

 private:
  struct Block {
    Block* below;
  };
  struct Pile {
    Block* top = nullptr;
    std::size_t count = 0;
  };

  static constexpr std::size_t kMostInPile = 64;
  static constexpr std::size_t kSizes = (kLargestBytes / sizeof(Block)) + 1;
  static std::size_t Words(std::size_t size) { return (size + sizeof(Block) - 1) / sizeof(Block); }
  // Sizes in words, rounded up as mimalloc does: four steps to each doubling.
  static constexpr auto kPileOf = [] {
    std::array<std::uint8_t, kSizes> rounded{1, 1};
    for (std::size_t words = 2; words < kSizes; ++words) {
      const std::size_t step = std::max<std::size_t>(std::bit_floor(words - 1) / 4, 2);
      rounded[words] = (words + step - 1) / step * step;
    }
    return rounded;
  }();

  std::array<Pile, kSizes> piles_{};
};

constinit thread_local WarmBlocks warm;  // NOLINT(*-avoid-non-const-global-variables)

void* Allocate(std::size_t size) {
  if (size <= WarmBlocks::kLargestBytes) return warm.Take(size);
  return size < kLargeBytes ? mi_new(size) : Spares().Take(size);
}

void Free(void* block, std::size_t size) {
  if (block == nullptr) return;
  if (size <= WarmBlocks::kLargestBytes) return warm.Give(block, size);
  size < kLargeBytes ? mi_free(block) : Spares().Give(block, mi_usable_size(block));
}

void Free(void* block) {
  const std::size_t size = mi_usable_size(block);
  size == WarmBlocks::Rounded(size) ? Free(block, size) : mi_free(block);
}

}  // namespace

Task<> GiveBackFreedMemory(io::Runtime& runtime) {
  std::thread([] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), "trim");
    Spares().Trim();
  }).detach();
  constexpr Duration kPause = 1s;
  while (true) {
    co_await io::Sleep(runtime, kPause);
    // It also goes through all of the calling thread's heap, which on the loop would be a pause.
    runtime.Compute(
        [] {
          mi_collect(/*force=*/false);
          ReleaseUnusedPages();
        },
        [] {});
  }
}

}  // namespace neap::cli

void* operator new(std::size_t size) { return neap::cli::Allocate(size); }
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(neap::cli::WarmBlocks::Rounded(size));
}
void* operator new[](std::size_t size) { return neap::cli::Allocate(size); }
void operator delete(void* block) noexcept { neap::cli::Free(block); }
void operator delete[](void* block) noexcept { neap::cli::Free(block); }
void operator delete[](void* block, std::size_t /*size*/) noexcept { neap::cli::Free(block); }
void operator delete(void* block, std::size_t size) noexcept { neap::cli::Free(block, size); }

#else

neap::Task<> neap::cli::GiveBackFreedMemory(io::Runtime& /*runtime*/) { co_return; }

#endif
