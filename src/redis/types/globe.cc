#include "redis/types/globe.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace neap::redis::globe {
namespace {

constexpr double kEast = 180;
constexpr double kNorth = 85.05112878;  // Where a square Mercator map ends.
constexpr double kPole = 90;
constexpr double kEarthMetres = 6372797.560856;
constexpr double kDegree = std::numbers::pi / 180;

constexpr int kBits = 26;
constexpr double kCells = 1 << kBits;
// Along each side of a cover. More would read fewer members, in more places.
constexpr std::int64_t kMostSquares = 4;

// The edge itself is in a cell of its own, one past the last.
std::int64_t CellOf(double degrees, double edge) {
  return static_cast<std::int64_t>(std::floor((degrees + edge) / (2 * edge) * kCells));
}

std::uint32_t EvenBits(std::uint64_t hash) {
  std::uint32_t cell = 0;
  for (int bit = 0; bit < 32; ++bit) cell |= ((hash >> (2 * bit)) & 1) << bit;
  return cell;
}

double MiddleOf(std::uint64_t hash, double edge) {
  const std::uint32_t cell = EvenBits(hash);
  const auto start = [edge](double number) { return -edge + (number / kCells * (2 * edge)); };
  return std::min((start(cell) + start(cell + 1.0)) / 2, edge);
}

std::uint64_t Interleave(std::uint64_t column, std::uint64_t row) {
  std::uint64_t hash = 0;
  for (int bit = kBits; bit >= 0; --bit)
    hash = (hash << 2) | (((column >> bit) & 1) << 1) | ((row >> bit) & 1);
  return hash;
}

double MetresNorthOrSouth(Place one, Place other) {
  return kEarthMetres * std::abs((one.latitude * kDegree) - (other.latitude * kDegree));
}

// Redis reads the centre's square of a coarse grid, and those around it. This is one axis of that.
// The edge has a square of its own, but a step to either side wraps around without it.
struct Strip {
  [[nodiscard]] std::int64_t count() const { return std::int64_t{1} << bits; }
  [[nodiscard]] std::int64_t middle() const { return CellOf(centre, edge) >> (kBits - bits); }
  [[nodiscard]] std::int64_t Beside(int step) const {
    return (middle() + step + count()) % count();
  }
  [[nodiscard]] double Start(std::int64_t square) const {
    return -edge + (static_cast<double>(square) / static_cast<double>(count()) * (2 * edge));
  }
  [[nodiscard]] bool TooNarrow() const {
    return Start(Beside(1) + 1) < centre + reach || Start(Beside(-1)) > centre - reach;
  }
  [[nodiscard]] bool Has(std::int64_t cell) const {
    const std::int64_t square = cell >> (kBits - bits);
    const bool coarse = bits < 2;
    return square == middle() ||
           (square == Beside(-1) && (coarse || Start(middle()) >= centre - reach)) ||
           (square == Beside(1) && (coarse || Start(middle() + 1) <= centre + reach));
  }

  double centre = 0;
  double reach = 0;
  double edge = 0;
  int bits = 0;
};

int BitsOfRedisGrid(double metres, double latitude) {
  constexpr double kHalfEquatorMetres = 20037726.37;
  if (metres == 0) return kBits;
  const double doublings = std::max(std::ceil(std::log2(kHalfEquatorMetres / metres)), 0.0);
  const int polar = int{std::abs(latitude) > 66} + int{std::abs(latitude) > 80};
  return static_cast<int>(std::clamp<double>(doublings - 1 - polar, 1, kBits));
}

}  // namespace

std::uint64_t HashOf(double score) {
  return static_cast<std::uint64_t>(std::clamp(score, 0.0, 0x1p62));
}

Place Place::Of(double score) {
  return {MiddleOf(HashOf(score) >> 1, kEast), MiddleOf(HashOf(score), kNorth)};
}

bool Place::on_map() const { return std::abs(longitude) <= kEast && std::abs(latitude) <= kNorth; }

std::uint64_t Place::Hash() const {
  return Interleave(CellOf(longitude, kEast), CellOf(latitude, kNorth));
}

std::string Place::Letters() const {
  constexpr std::string_view kAlphabet = "0123456789bcdefghjkmnpqrstuvwxyz";
  const std::uint64_t hash = Interleave(CellOf(longitude, kEast), CellOf(latitude, kPole));
  std::string letters;
  for (int shift = (2 * kBits) - 5; shift >= 0; shift -= 5)
    letters.push_back(kAlphabet[(hash >> shift) % kAlphabet.size()]);
  return letters + '0';
}

double Place::MetresTo(Place other) const {
  const double east = std::sin(((other.longitude * kDegree) - (longitude * kDegree)) / 2);
  const double north = std::sin(((other.latitude * kDegree) - (latitude * kDegree)) / 2);
  const double narrowing = std::cos(latitude * kDegree) * std::cos(other.latitude * kDegree);
  const double haversine = (north * north) + (narrowing * east * east);
  return 2 * kEarthMetres * std::asin(std::sqrt(std::min(haversine, 1.0)));
}

std::optional<double> Area::MetresTo(Place place) const {
  const double metres = centre.MetresTo(place);
  const bool inside = half_height
                          ? MetresNorthOrSouth(place, centre) <= *half_height &&
                                place.MetresTo({centre.longitude, place.latitude}) <= half_width
                          : metres <= half_width;
  return inside ? std::optional(metres) : std::nullopt;
}

bool Area::Reaches(std::uint64_t hash) const {
  if (hash >> (2 * kBits) == 0 && centre.longitude < kEast && centre.latitude < kNorth) return true;
  const double up = half_height.value_or(half_width) / kEarthMetres / kDegree;
  const double poleward = centre.latitude + (centre.latitude < 0 ? -up : up);
  const double across = half_width / kEarthMetres / std::cos(poleward * kDegree) / kDegree;
  const int bits =
      BitsOfRedisGrid(std::hypot(half_width, half_height.value_or(0)), centre.latitude);
  Strip columns{centre.longitude, across, kEast, bits};
  Strip rows{centre.latitude, up, kNorth, bits};
  if (bits > 1 && (columns.TooNarrow() || rows.TooNarrow())) columns.bits = rows.bits = bits - 1;
  return columns.Has(EvenBits(hash >> 1)) && rows.Has(EvenBits(hash));
}

std::set<std::pair<std::uint64_t, std::uint64_t>> Area::Cover() const {
  const double up = half_height.value_or(half_width) / kEarthMetres / kDegree;
  const double south = std::max(centre.latitude - up, -kNorth);
  const double north = std::min(centre.latitude + up, kNorth);
  // A degree of longitude is shortest at the edge that is nearest to a pole.
  const double sine = std::sin(std::min(half_width / kEarthMetres, std::numbers::pi) / 2) /
                      std::cos(std::max(-south, north) * kDegree);
  const double across = 2 * std::asin(std::min(sine, 1.0)) / kDegree;

  // One more cell on each side allows for rounding.
  const std::int64_t left = CellOf(centre.longitude - across, kEast) - 1;
  const std::int64_t right = CellOf(centre.longitude + across, kEast) + 1;
  const std::int64_t bottom = std::max<std::int64_t>(CellOf(south, kNorth) - 1, 0);
  const std::int64_t top = CellOf(north, kNorth) + 1;
  int shift = 0;
  while (std::max(right - left, top - bottom) >> shift >= kMostSquares - 1) ++shift;

  std::set<std::pair<std::uint64_t, std::uint64_t>> cover;
  const auto add = [&](std::uint64_t column, std::uint64_t row) {
    const std::uint64_t first = Interleave(column << shift, row << shift);
    cover.emplace(first, first + (std::uint64_t{1} << (2 * shift)));
  };
  const std::uint64_t columns = std::uint64_t{1} << (kBits - shift);
  for (std::int64_t row = bottom >> shift; row <= top >> shift; ++row) {
    for (std::int64_t unwrapped = left >> shift; unwrapped <= right >> shift; ++unwrapped) {
      const std::uint64_t column = static_cast<std::uint64_t>(unwrapped) % columns;
      add(column, row);
      if (column == 0) add(columns, row);
    }
  }
  return cover;
}

}  // namespace neap::redis::globe
