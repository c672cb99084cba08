#include "cli/serve/allocator.h"

#ifdef NEAP_MIMALLOC  // Sanitizers bring an allocator of their own.

#include <mimalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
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

void* Allocate(std::size_t size) { return size < kLargeBytes ? mi_new(size) : Spares().Take(size); }

void Free(void* block) {
  const std::size_t size = mi_usable_size(block);
  size < kLargeBytes ? mi_free(block) : Spares().Give(block, size);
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
void* operator new[](std::size_t size) { return neap::cli::Allocate(size); }
void operator delete(void* block) noexcept { neap::cli::Free(block); }
void operator delete[](void* block) noexcept { neap::cli::Free(block); }
void operator delete[](void* block, std::size_t /*size*/) noexcept { neap::cli::Free(block); }
void operator delete(void* block, std::size_t size) noexcept {
  size < neap::cli::kLargeBytes ? mi_free(block) : neap::cli::Free(block);
}

#else

neap::Task<> neap::cli::GiveBackFreedMemory(io::Runtime& /*runtime*/) { co_return; }

#endif
