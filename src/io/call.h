// io/call.h: waiting for work that another loop does.
//
//   const std::size_t count = co_await io::Call(here, there, [shard] { return shard->Count(); });
//   NEAP_CO_TRY(co_await io::Call(here, there, [log, id] { return log->Erase(id); }));
#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/task.h"
#include "io/loop.h"

namespace neap::io {

namespace internal {

template <class T>
struct Awaited {
  using Type = T;
  static constexpr bool kTask = false;
};

template <class T>
struct Awaited<Task<T>> {
  using Type = T;
  static constexpr bool kTask = true;
};

// Both loops hold it, but each field is only one's, and is empty by the time that either lets go.
template <class T>
struct CallState {
  struct Caller {
    std::optional<neap::internal::Returned<T>> returned;
    Signal answered;
  };
  Caller* caller = nullptr;  // Null once it has been cancelled.
  Scope* callee = nullptr;   // Null unless the work is under way.
  Signal ended;              // The callee's.
};

template <class T, class Work>
Task<> Answer(Loop& here, Loop& caller, std::shared_ptr<CallState<T>> state, Work work) {
  using Made = Awaited<std::invoke_result_t<Work&>>;
  neap::internal::Returned<T> returned;
  if constexpr (Made::kTask && std::is_void_v<T>) {
    co_await work();
  } else if constexpr (Made::kTask) {
    returned.return_value(co_await work());
  } else if constexpr (std::is_void_v<T>) {
    work();
  } else {
    returned.return_value(work());
  }
  state->ended.NotifyAll();
  here.Post(caller, [state = std::move(state), returned = std::move(returned)]() mutable {
    if (state->caller == nullptr) return;
    state->caller->returned.emplace(std::move(returned));
    state->caller->answered.NotifyAll();
  });
}

template <class T, class Work>
Task<> Attend(Loop& here, Loop& caller, std::shared_ptr<CallState<T>> state, Work work) {
  struct Attending {
    ~Attending() { state.callee = nullptr; }
    CallState<T>& state;
  };
  Scope scope;
  state->callee = &scope;
  const Attending attending{*state};
  scope.Spawn(Answer(here, caller, state, std::move(work)));
  co_await state->ended.Wait();
}

}  // namespace internal

// Runs `work()` on `there`, awaits it if it is a task, and returns the result. The work begins in
// its place among the posts from `here`, and the answer comes in its place among those back. It
// must own, by value, all that it uses of the caller's, and is destroyed on `there`.
//
// Cancelling the caller cancels the work, once word of that has arrived. So the work always begins,
// and may have finished. A stuck loop never answers: give the call a timeout if that matters.
template <class Work, class T = internal::Awaited<std::invoke_result_t<Work&>>::Type>
Task<T> Call(Loop& here, Loop& there, Work work) {
  using State = internal::CallState<T>;
  struct Waiting : State::Caller {
    Waiting(Loop& from, Loop& to) : here(from), there(to) { state->caller = this; }
    Waiting(const Waiting&) = delete;
    Waiting& operator=(const Waiting&) = delete;
    ~Waiting() {
      state->caller = nullptr;
      if (this->returned) return;
      here.Post(there, [state = std::move(state)] {
        if (state->callee != nullptr) state->callee->Cancel();
        state->ended.NotifyAll();
      });
    }
    Loop& here;
    Loop& there;
    std::shared_ptr<State> state = std::make_shared<State>();
  };
  Waiting waiting(here, there);
  here.Post(there, [&here, &there, state = waiting.state, work = std::move(work)]() mutable {
    there.guests().Spawn(internal::Attend(there, here, std::move(state), std::move(work)));
  });
  while (!waiting.returned) co_await waiting.answered.Wait();
  co_return waiting.returned->Take();
}

}  // namespace neap::io
