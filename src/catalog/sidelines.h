// catalog/sidelines.h: the hosts that have stepped aside for being slow, of which there may be few.
//
// Each costs its databases a copy. If much of the fleet is slow, that price is too high. But no
// database has two copies in one zone of three, so the hosts of one zone may share a place.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/consensus.h"
#include "io/runtime.h"

namespace neap::catalog {

class Sidelines {
 public:
  // A place is free again after this long, as when its host has died.
  static constexpr Duration kTerm = 1min;

  // A tenth of the hosts, rounded up.
  [[nodiscard]] static std::size_t PlacesFor(std::size_t hosts) { return (hosts + 9) / 10; }

  // Of every host. One that has no zone has an empty one.
  using Zones = std::map<NodeName, std::string>;
  // Whether under half of all hosts are there.
  [[nodiscard]] static bool IsMinority(const std::string& zone, const Zones& zones);
  // Each needs its own, except in the zone that has most of them, if that is a minority.
  [[nodiscard]] static std::size_t PlacesNeeded(const std::vector<NodeName>& aside,
                                                const Zones& zones);

  Sidelines(io::Runtime& runtime, io::Consensus& consensus, NodeName host)
      : runtime_(runtime), consensus_(consensus), host_(std::move(host)) {}

  // Takes a place, or renews it if that is due. False if others have them all. A host that is
  // `resting` is only waiting out its probation, and loses its place to one that is slow now.
  Task<Result<bool>> Take(std::size_t places, Zones zones = {}, bool resting = false);
  Task<Result<>> Leave();

 private:
  io::Runtime& runtime_;
  io::Consensus& consensus_;
  const NodeName host_;
};

}  // namespace neap::catalog
