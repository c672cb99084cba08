// base/task.h: coroutines for one thread.
//
// A Task runs when it is awaited or given to a Scope. Destroying it cancels it: its locals are
// destroyed where it last suspended, and it never runs again. So an object that keeps its Scope as
// its last member can be destroyed at any time, as a crash would, and its tasks may use `this`.
//
// Take a spawned task's arguments by value, and never spawn a lambda that has captures.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <cstddef>
#include <exception>
#include <optional>
#include <utility>

namespace neap {

namespace internal {

// A request passes through a score of coroutines. Their frames are reused last in, first out, and
// so stay in the CPU's cache. The allocator would hand out the cold holes among long-lived data.
struct Frame {
  static void* operator new(std::size_t size);  // NOLINT(*-new-delete-overloads): it is sized
  static void operator delete(void* frame, std::size_t size);
};

template <class T>
struct Returned {
  void return_value(T result) { value.emplace(std::move(result)); }
  T Take() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<T> value;
};

template <>
struct Returned<void> {
  void return_void() {}
  void Take() {}
};

// A node that leaves its list when it is destroyed.
using Linked =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class T>
using LinkedList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

struct Spawned;

}  // namespace internal

template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::Frame, internal::Returned<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().Take(); }

  // For a caller that can't wait. Absent if the task would have to.
  auto RunAtOnce() && {
    await_suspend(std::noop_coroutine()).resume();
    return std::move(handle_.promise().value);
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Where tasks wait for something to change: `while (!done) co_await changed.Wait();`
// Notifying only queues them for RunReady(), so no task runs inside the notifier.
class Signal {
 public:
  struct Waiter : internal::Linked, std::suspend_always {
    explicit Waiter(Signal& awaited) : signal(awaited) {}
    void await_suspend(std::coroutine_handle<> suspended);

    Signal& signal;
    std::coroutine_handle<> handle;
    internal::Spawned* task = nullptr;
  };

  [[nodiscard]] Waiter Wait() { return Waiter(*this); }
  void NotifyAll();

 private:
  friend void RunReady();
  friend class Scope;

  internal::LinkedList<Waiter> waiters_;
};

namespace internal {

struct Spawned : Linked {
  std::coroutine_handle<> handle;
};

}  // namespace internal

// Owns tasks that run on their own, and cancels them when it is destroyed.
class Scope {
 public:
  Scope() = default;
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope() { Cancel(); }

  // The task starts in the next RunReady(), after those spawned before it.
  void Spawn(Task<> task);
  // Not to be called from one of this scope's own tasks.
  void Cancel();
  [[nodiscard]] bool empty() const { return tasks_.empty(); }

 private:
  internal::LinkedList<internal::Spawned> tasks_;
};

// Runs this thread's spawned and notified tasks until all of them wait. An event loop calls it
// after each event. Inside a task it does nothing.
void RunReady();

}  // namespace neap
