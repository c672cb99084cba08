// redis/script/fiber.h: a stack of its own, for code that must wait but is no coroutine.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <boost/context/stack_context.hpp>
#include <cstddef>

namespace neap::redis::script {

// It may be destroyed while it is suspended. Nothing on its stack is destroyed then, which is why
// this does not use boost::context::fiber: that throws through the C code on the stack.
class Fiber {
 public:
  // `body` must never return.
  Fiber(void (*body)(void*), void* argument);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Runs it until it suspends.
  void Resume();
  // These two are for the body.
  void Suspend();
  [[nodiscard]] std::size_t used_bytes() const;

 private:
  // One of the two stacks. All but `context` is for the sanitizers.
  struct Side {
    boost::context::detail::fcontext_t context = nullptr;
    const void* bottom = nullptr;
    std::size_t size = 0;
    void* sanitizer_state = nullptr;
  };

  static void Enter(boost::context::detail::transfer_t from);
  void Switch(Side& from, Side& to);

  void (*body_)(void*);
  void* argument_;
  boost::context::stack_context stack_;
  Side inside_;
  Side outside_;
};

}  // namespace neap::redis::script
