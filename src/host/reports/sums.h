// host/reports/sums.h: adds up the figures of several folders or shards.
#pragma once

#include <boost/pfr/core.hpp>
#include <type_traits>
#include <utility>

#include "base/histogram.h"

namespace neap::host {

// For numbers, histograms, and records of those.
template <class T>
void AddTo(T& sum, const T& more) {
  if constexpr (std::is_arithmetic_v<T>) {
    sum += more;
  } else if constexpr (std::is_same_v<T, Histogram>) {
    sum.Add(more);
  } else {
    [&]<std::size_t... kField>(std::index_sequence<kField...>) {
      (AddTo(boost::pfr::get<kField>(sum), boost::pfr::get<kField>(more)), ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

}  // namespace neap::host
