// engine/forecast.h: what a transaction's caller knows of the keys that it will read.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace neap::engine {

// It is only a hint.
class Forecast {
 public:
  struct Key {
    FamilyIndex family = 0;
    std::string_view key;
  };

  // `key` is about to be read from the disk. This gives it and some that will follow, or none. They
  // stay valid for as long as it does.
  virtual std::vector<Key> From(std::string_view key, std::size_t most) = 0;

 protected:
  ~Forecast() = default;
};

}  // namespace neap::engine
