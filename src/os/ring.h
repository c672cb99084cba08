// os/ring.h: one loop's io_uring, through which it has many reads in flight with no other thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "os/runtime.h"

struct io_uring;

namespace neap::os {

// Only its runtime's thread may use it.
class Ring {
 public:
  struct Read {
    int descriptor = -1;
    std::uint64_t offset = 0;
    std::span<char> buffer;
    // Given the number of bytes, or minus errno. It must own the descriptor and the buffer.
    std::function<void(int)> done;
  };

  // Null if the kernel refuses, as it does in many containers.
  static std::unique_ptr<Ring> Open(Runtime& runtime);

  Ring(Runtime& runtime, std::unique_ptr<io_uring> ring);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  // Waits for the reads that have started, and calls nothing back.
  ~Ring();

  // The reads of one turn go to the kernel together, at its end.
  void Add(Read read);
  // The kernel let it be set up, but has refused to take reads. Those fail, and so do later ones.
  [[nodiscard]] bool refused() const { return refused_; }

 private:
  void SubmitSoon();
  void Submit();
  void FailUntaken();
  void Reap();

  std::unique_ptr<io_uring> ring_;
  std::deque<Read> waiting_;
  std::vector<Read> started_;  // By the number that the kernel gives back.
  std::vector<std::size_t> free_;
  std::deque<std::size_t> untaken_;  // Of those that have started, until the kernel has them.
  bool refused_ = false;
  io::Timer submitting_;
  Watch watch_;
};

}  // namespace neap::os
