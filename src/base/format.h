// base/format.h: one number that says what a cluster's nodes may store and send.
//
// A node reads every format up to kNewestFormat. It writes only the cluster's, which rises when an
// operator finishes an upgrade. So until then any node can go back to the release before.
#pragma once

#include <cstdint>

namespace neap {

enum class Format : std::uint8_t { kV1 = 1, kV2 = 2, kV3 = 3, kV4 = 4, kV5 = 5, kV6 = 6, kV7 = 7 };

// A cluster runs at a format between these two. Data in an earlier one is still read, but its
// cluster must be upgraded while it is stopped.
inline constexpr Format kOldestLiveFormat = Format::kV5;
inline constexpr Format kNewestFormat = Format::kV7;

constexpr int NumberOf(Format format) { return static_cast<int>(format); }

}  // namespace neap
