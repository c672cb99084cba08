#include "model/invent.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>
#include <unordered_map>
#include <utility>

#include "base/result.h"

namespace neap::model {
namespace {

// The standard library's distributions draw differently from one implementation to the next.
double Exponential(Random& random) { return -std::log(1 - random.Fraction()); }

double Normal(Random& random) {
  const double radius = std::sqrt(2 * Exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.Fraction());
}

}  // namespace

Database NamedDatabase(std::string name) {
  const schedule::Identity identity = schedule::IdentityOf(name);
  return {std::move(name), identity};
}

void AddFleet(Scenario& scenario, const FleetShape& shape, Random& random) {
  const std::size_t first_db = scenario.databases.size();
  const std::uint32_t originals = shape.databases - shape.clones;
  std::vector<double> weights(std::size_t{shape.databases} * shape.families);
  const std::size_t sources = std::max(shape.templates, 1U);
  const auto drawn = std::span(weights).first(std::size_t{originals} * shape.families);
  for (double& weight : drawn) weight = std::exp(shape.sigma * Normal(random));
  const double mean = std::reduce(drawn.begin(), drawn.end()) / static_cast<double>(drawn.size());
  std::ranges::fill(drawn.first(std::size_t{shape.templates} * shape.families), mean);
  for (std::size_t i = drawn.size(); i < weights.size(); ++i) {
    weights[i] = weights[i % (sources * shape.families)];
  }
  const double scale =
      static_cast<double>(shape.bytes) / std::accumulate(weights.begin(), weights.end(), 0.0);

  for (std::uint32_t i = 0; i < shape.databases; ++i) {
    Database& database = scenario.databases.emplace_back(NamedDatabase(fmt::format("db-{}", i)));
    database.interval = shape.intervals[i % shape.intervals.size()];
    if (i >= originals) database.identity = scenario.databases[first_db + i % sources].identity;
    for (std::uint32_t family = 0; family < shape.families; ++family) {
      const double bytes = weights[std::size_t{i} * shape.families + family] * scale;
      scenario.families.push_back({.db = static_cast<std::uint32_t>(first_db + i),
                                   .name = fmt::format("cf-{}", family),
                                   .bytes = static_cast<std::uint64_t>(std::ceil(bytes)),
                                   .age = shape.age + shape.age_spread * random.Fraction()});
    }
  }
}

void BandClones(Scenario& scenario) {
  std::vector<std::uint64_t> first_slice(scenario.databases.size());
  for (const Family& family : scenario.families) {
    first_slice[family.db] =
        std::max(first_slice[family.db], std::min(family.bytes, scenario.slice_bytes));
  }
  const double fleet_bytes = scenario.FleetBytes();
  std::unordered_map<std::uint64_t, std::size_t> copies;
  for (std::size_t db = 0; db < first_slice.size(); ++db) {
    schedule::Identity& identity = scenario.databases[db].identity;
    const double band = schedule::BandOf(copies[identity.phase_seed]++,
                                         static_cast<double>(first_slice[db]) / fleet_bytes);
    identity = schedule::IdentityOfClone(identity, scenario.databases[db].name, band);
  }
}

void AddScatteredBursts(Scenario& scenario, double at, double every, double share, Random& random) {
  for (std::uint32_t family = 0; family < scenario.families.size(); ++family) {
    double time = at;
    while ((time += every * Exponential(random)) < scenario.intervals) {
      scenario.events.emplace(time, Burst{family, share});
    }
  }
}

void AddWave(Scenario& scenario, double at, double tenants, double share, Random& random) {
  const std::uint64_t seed = random.Next();
  for (std::uint32_t family = 0; family < scenario.families.size(); ++family) {
    if (Random(seed + scenario.families[family].db).Chance(tenants)) {
      scenario.events.emplace(at, Burst{family, share});
    }
  }
}

}  // namespace neap::model
