// Connects fuzzer.h to libFuzzer.
#include <spdlog/spdlog.h>

#include <cstdint>

#include "tools/check/fuzz/fuzzer.h"

extern "C" {

std::size_t LLVMFuzzerMutate(char* data, std::size_t size, std::size_t max_size);

int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  spdlog::set_level(spdlog::level::off);
  return 0;
}

int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  neap::Fuzz({data, size});
  return 0;
}

// Starts again from a seed now and then, so that no corpus has to be stored.
std::size_t LLVMFuzzerCustomMutator(char* data, std::size_t size, std::size_t max_size,
                                    unsigned chance) {
  static const std::vector<std::string> seeds = neap::Seeds();
  constexpr unsigned kOneIn = 16;
  if (size <= 1 || chance % kOneIn == 0) {
    size = seeds[chance / kOneIn % seeds.size()].copy(data, max_size);
  }
  return LLVMFuzzerMutate(data, size, max_size);
}

}  // extern "C"
