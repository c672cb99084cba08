#include "os/ring.h"

#include <liburing.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <system_error>
#include <utility>

#include "base/check.h"

namespace neap::os {
namespace {

constexpr unsigned kMostStarted = 256;
// If the kernel is short of memory.
constexpr Duration kRetryDelay = 1ms;

}  // namespace

std::unique_ptr<Ring> Ring::Open(Runtime& runtime) {
  auto ring = std::make_unique<io_uring>();
  // The flag spares a busy loop an interrupt for each read. Linux has had it since 5.19.
  int outcome = io_uring_queue_init(kMostStarted, ring.get(), IORING_SETUP_COOP_TASKRUN);
  if (outcome == -EINVAL) outcome = io_uring_queue_init(kMostStarted, ring.get(), 0);
  return outcome == 0 ? std::make_unique<Ring>(runtime, std::move(ring)) : nullptr;
}

Ring::Ring(Runtime& runtime, std::unique_ptr<io_uring> ring)
    : ring_(std::move(ring)),
      started_(kMostStarted),
      free_(kMostStarted),
      submitting_(runtime),
      watch_(runtime, ring_->ring_fd, [this](std::uint32_t /*events*/) { Reap(); }) {
  std::iota(free_.begin(), free_.end(), 0);
  watch_.Want(EPOLLIN);
  watch_.MarkUrgent();
}

Ring::~Ring() {
  watch_.Want(0);
  for (std::size_t left = kMostStarted - free_.size() - io_uring_sq_ready(ring_.get()); left > 0;) {
    io_uring_cqe* completion = nullptr;
    const int outcome = io_uring_wait_cqe(ring_.get(), &completion);
    if (outcome == -EINTR) continue;
    NEAP_CHECK(outcome == 0);
    io_uring_cqe_seen(ring_.get(), completion);
    --left;
  }
  io_uring_queue_exit(ring_.get());
}

void Ring::Add(Read read) {
  waiting_.push_back(std::move(read));
  SubmitSoon();
}

void Ring::SubmitSoon() {
  if (!waiting_.empty() && !submitting_.pending()) submitting_.SetLast([this] { Submit(); });
}

void Ring::Submit() {
  if (refused()) return FailUntaken();
  for (; !waiting_.empty() && !free_.empty(); waiting_.pop_front(), free_.pop_back()) {
    const Read& read = started_[free_.back()] = std::move(waiting_.front());
    io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
    NEAP_CHECK(entry != nullptr);
    io_uring_prep_read(entry, read.descriptor, read.buffer.data(), read.buffer.size(), read.offset);
    io_uring_sqe_set_data64(entry, free_.back());
    untaken_.push_back(free_.back());
  }
  const int outcome = io_uring_submit(ring_.get());
  while (untaken_.size() > io_uring_sq_ready(ring_.get())) untaken_.pop_front();
  if (untaken_.empty()) return;
  if (outcome >= 0 || outcome == -EAGAIN || outcome == -EBUSY || outcome == -EINTR ||
      outcome == -ENOMEM) {
    return submitting_.Set(kRetryDelay, [this] { Submit(); });
  }
  spdlog::warn("threads will do the reading, since io_uring is refused: {}",
               std::system_category().message(-outcome));
  refused_ = true;
  FailUntaken();
}

// Their entries stay in the ring, but nothing submits those again.
void Ring::FailUntaken() {
  for (const std::size_t number : std::exchange(untaken_, {}))
    waiting_.push_back(std::exchange(started_[number], {}));
  for (const Read& read : std::exchange(waiting_, {})) read.done(-ECANCELED);
}

void Ring::Reap() {
  for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(ring_.get(), &completion) == 0;) {
    const std::size_t number = io_uring_cqe_get_data64(completion);
    const int outcome = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    free_.push_back(number);
    std::exchange(started_[number], {}).done(outcome);
  }
  SubmitSoon();
}

}  // namespace neap::os
