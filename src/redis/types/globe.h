// redis/types/globe.h: places on the Earth, and the scores that stand for them in a sorted set.
//
// The map is a grid of 2^26 by 2^26 cells. A cell's hash has the bits of its row and its column in
// turn, so that each larger square of the grid is one range of scores.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>

namespace neap::redis::globe {

// In degrees.
struct Place {
  // The middle of the cell.
  [[nodiscard]] static Place Of(double score);

  [[nodiscard]] bool on_map() const;
  [[nodiscard]] std::uint64_t Hash() const;
  // The usual geohash, whose map reaches the poles.
  [[nodiscard]] std::string Letters() const;
  [[nodiscard]] double MetresTo(Place other) const;

  double longitude = 0;
  double latitude = 0;
};

// Any score is taken for some cell's.
[[nodiscard]] std::uint64_t HashOf(double score);

// A circle, or a box if it has a height. Lengths are in metres.
struct Area {
  // From the centre. Absent if the place is outside.
  [[nodiscard]] std::optional<double> MetresTo(Place place) const;
  // A few ranges of hashes that hold every place inside. Each lacks its end.
  [[nodiscard]] std::set<std::pair<std::uint64_t, std::uint64_t>> Cover() const;

  // Whether Redis would find a place that is inside. It misses some if they, or the centre, are
  // exactly on the map's east or north edge.
  [[nodiscard]] bool Reaches(std::uint64_t hash) const;

  Place centre;
  double half_width = 0;
  std::optional<double> half_height;
};

}  // namespace neap::redis::globe
