// base/result.h: errors as values. An error's kind tells the caller what to do about it.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace neap {

// Sent between nodes: add kinds at the end.
enum class ErrorKind : std::uint8_t {
  kInvalid,      // The request is wrong. Fix it.
  kNotFound,     // What it names does not exist.
  kUnavailable,  // Not done, and never will be. Safe to try again, perhaps elsewhere.
  kUnknown,      // No answer came. It may have been done, or may yet be.
  kDamaged,      // Stored or received bytes are wrong. Get another copy.
  kSystem,       // The operating system refused: a full or failing disk, a port in use.
  kTooNew,       // A later release wrote it. It is not damaged: leave it alone.
};

struct Error {
  ErrorKind kind = ErrorKind::kInvalid;
  std::string message;
};

template <class T = void>
using Result = tl::expected<T, Error>;

using Failure = tl::unexpected<Error>;

template <class... Args>
[[nodiscard]] Failure Fail(ErrorKind kind, fmt::format_string<Args...> format, Args&&... args) {
  return Failure(Error{kind, fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace neap

// NEAP_TRY(result) returns its error, if any. NEAP_LET(auto x, result) also names its value.
// Coroutines use the CO forms.
#define NEAP_TRY(...) NEAP_TRY_(return, NEAP_UNIQUE_(__COUNTER__), __VA_ARGS__)
#define NEAP_CO_TRY(...) NEAP_TRY_(co_return, NEAP_UNIQUE_(__COUNTER__), __VA_ARGS__)
#define NEAP_LET(target, ...) NEAP_LET_(return, NEAP_UNIQUE_(__COUNTER__), target, __VA_ARGS__)
#define NEAP_CO_LET(target, ...) \
  NEAP_LET_(co_return, NEAP_UNIQUE_(__COUNTER__), target, __VA_ARGS__)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define NEAP_UNIQUE_(n) NEAP_JOIN_(neap_result_, n)
#define NEAP_JOIN_(a, b) a##b
#define NEAP_TRY_(leave, name, ...)                                                       \
  do {                                                                                    \
    if (auto name = (__VA_ARGS__); !name) leave ::neap::Failure(std::move(name.error())); \
  } while (false)
#define NEAP_LET_(leave, name, target, ...)                  \
  auto name = (__VA_ARGS__);                                 \
  if (!name) leave ::neap::Failure(std::move(name.error())); \
  target = std::move(*name)
// NOLINTEND(bugprone-macro-parentheses)
