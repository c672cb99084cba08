// model/invent.h: draws the families and bursts that a scenario's short form describes.
#pragma once

#include <cstdint>
#include <string>

#include "base/random.h"
#include "model/scenario.h"

namespace neap::model {

// Both seeds follow from the name, so a scenario's phases are the same in every run.
[[nodiscard]] Database NamedDatabase(std::string name);

struct FleetShape {
  std::uint32_t databases = 0;
  std::uint32_t families = 0;  // In each database.
  std::uint32_t clones = 0;    // This many of the databases are clones of the first,
  std::uint32_t templates =
      0;  // or of this many at the start, whose families are of the mean size.
  std::uint64_t bytes = 0;
  double sigma = 0;  // Of the logarithm of a family's size.
  double age = 0;
  double age_spread = 0;                // Each family is older than `age` by up to this.
  std::vector<double> intervals = {1};  // Dealt round the databases.
};

void AddFleet(Scenario& scenario, const FleetShape& shape, Random& random);

// Gives each clone the band that `db clone` would have, in the order of the databases.
void BandClones(Scenario& scenario);

// From `at` on, each family has bursts at its own random times, `every` apart on average.
void AddScatteredBursts(Scenario& scenario, double at, double every, double share, Random& random);

// A burst in every family of a random share of the databases.
void AddWave(Scenario& scenario, double at, double tenants, double share, Random& random);

}  // namespace neap::model
