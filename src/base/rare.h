// base/rare.h: counts how often each rare path ran, so a simulation can show that it got there.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

namespace neap {

// Every path that the program marks with Rare(), including those that never ran.
std::map<std::string_view, std::atomic<std::uint64_t>>& RarePaths();

template <std::size_t Size>
struct RareName {
  consteval RareName(const char (&name)[Size]) {  // NOLINT: converts from a literal
    for (std::size_t i = 0; i < Size; ++i) text[i] = name[i];
  }
  char text[Size]{};  // NOLINT: a template argument
};

template <RareName Name>
inline std::atomic<std::uint64_t>& rare_count = RarePaths()[Name.text];

// Rare<"log: torn tail">();
template <RareName Name>
void Rare() {
  rare_count<Name>.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace neap
