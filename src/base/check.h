// base/check.h: invariants, checked in every build. Never use these on input.
#pragma once

#include <string_view>

namespace neap {

[[noreturn]] void CheckFailed(std::string_view condition, std::string_view file, int line);

}  // namespace neap

#define NEAP_CHECK(...)                          \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() \
                                        : ::neap::CheckFailed(#__VA_ARGS__, __FILE__, __LINE__))
