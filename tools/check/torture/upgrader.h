// tools/check/torture/upgrader.h: keeps a trial that begins at an earlier format there, perhaps for
// good. Until it raises the format, no node may store or send what that release could not read.
#pragma once

#include "torture/cluster.h"

namespace neap::torture {

class Upgrader {
 public:
  explicit Upgrader(Cluster& cluster);

  [[nodiscard]] Result<> Check() const;

 private:
  Task<> FinishAfter(Duration delay);

  Cluster& cluster_;
  const std::uint64_t later_fields_;  // That earlier trials in this process encoded.
  Scope scope_;
};

}  // namespace neap::torture
