#include "os/log_sink.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <string>
#include <thread>
#include <utility>

namespace neap::os {

struct LogSink::Queue {
  void Drain(int descriptor) {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return closed || !waiting.empty(); });
      if (closed) return;
      const std::string lines = std::exchange(waiting, {});
      writing = true;
      lock.unlock();
      std::string_view rest = lines;
      for (ssize_t count = 1; !rest.empty() && count > 0;) {
        // A line at a time, so that those of nodes that share a pipe do not get mixed.
        count = write(descriptor, rest.data(), std::min(rest.find('\n'), rest.size() - 1) + 1);
        rest.remove_prefix(std::max<ssize_t>(count, 0));
      }
      dropped_lines += std::ranges::count(rest, '\n');
      lock.lock();
      writing = false;
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::string waiting;
  bool writing = false;
  bool closed = false;
  std::atomic<std::uint64_t> dropped_lines = 0;
};

LogSink::LogSink(int descriptor) : queue_(std::make_shared<Queue>()) {
  // A thread inherits its maker's mask, and signals are for the loop to take.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  std::thread(&Queue::Drain, queue_, descriptor).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

LogSink::~LogSink() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->closed = true;
  queue_->changed.notify_all();
}

std::uint64_t LogSink::dropped_lines() const { return queue_->dropped_lines; }

void LogSink::sink_it_(const spdlog::details::log_msg& line) {
  spdlog::memory_buf_t text;
  if (untold_drops_ > 0) {
    const std::string notice =
        fmt::format("dropped {} lines of this log, which was not being read", untold_drops_);
    formatter_->format({line.logger_name, spdlog::level::warn, notice}, text);
  }
  formatter_->format(line, text);

  const std::scoped_lock lock(queue_->mutex);
  if (queue_->waiting.size() >= kMostWaitingBytes) {
    ++queue_->dropped_lines;
    ++untold_drops_;
    return;
  }
  untold_drops_ = 0;
  queue_->waiting.append(text.data(), text.size());
  queue_->changed.notify_all();
}

void LogSink::flush_() {
  std::unique_lock lock(queue_->mutex);
  queue_->changed.wait_for(lock, kFlushLimit,
                           [this] { return queue_->waiting.empty() && !queue_->writing; });
}

}  // namespace neap::os
