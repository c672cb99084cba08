#include "redis/script/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <boost/context/protected_fixedsize_stack.hpp>

#include "base/ids.h"

namespace neap::redis::script {
namespace {

namespace context = boost::context::detail;

// Lua nests 200 calls of C functions at most, and some have 9 KiB of locals. Only the part that is
// used takes memory.
constexpr std::size_t kStackBytes = 4 * kMiB;

constexpr bool kAddresses = __has_feature(address_sanitizer);
constexpr bool kThreads = __has_feature(thread_sanitizer);

}  // namespace

Fiber::Fiber(void (*body)(void*), void* argument)
    : body_(body),
      argument_(argument),
      stack_(boost::context::protected_fixedsize_stack(kStackBytes).allocate()),
      inside_{context::make_fcontext(stack_.sp, stack_.size, Enter),
              static_cast<char*>(stack_.sp) - stack_.size, stack_.size} {
  if constexpr (kThreads) inside_.sanitizer_state = __tsan_create_fiber(0);
}

Fiber::~Fiber() {
  if constexpr (kThreads) __tsan_destroy_fiber(inside_.sanitizer_state);
  if constexpr (kAddresses) __asan_unpoison_memory_region(inside_.bottom, inside_.size);
  boost::context::protected_fixedsize_stack(kStackBytes).deallocate(stack_);
}

void Fiber::Enter(context::transfer_t from) {
  Fiber& fiber = *static_cast<Fiber*>(from.data);
  Side& outside = fiber.outside_;
  outside.context = from.fctx;
  if constexpr (kAddresses)
    __sanitizer_finish_switch_fiber(nullptr, &outside.bottom, &outside.size);
  fiber.body_(fiber.argument_);
}

void Fiber::Resume() {
  if constexpr (kThreads) outside_.sanitizer_state = __tsan_get_current_fiber();
  Switch(outside_, inside_);
}

void Fiber::Suspend() { Switch(inside_, outside_); }

void Fiber::Switch(Side& from, Side& to) {
  if constexpr (kAddresses)
    __sanitizer_start_switch_fiber(&from.sanitizer_state, to.bottom, to.size);
  if constexpr (kThreads) __tsan_switch_to_fiber(to.sanitizer_state, 0);
  to.context = context::jump_fcontext(to.context, this).fctx;
  if constexpr (kAddresses)
    __sanitizer_finish_switch_fiber(from.sanitizer_state, &to.bottom, &to.size);
}

std::size_t Fiber::used_bytes() const {
  return static_cast<char*>(stack_.sp) - static_cast<char*>(__builtin_frame_address(0));
}

}  // namespace neap::redis::script
