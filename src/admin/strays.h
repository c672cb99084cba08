// admin/strays.h: what the hosts' answers prove about a database that the catalog lacks.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/survey.h"

namespace neap::admin {

struct Verdict {
  // From the weakest claim to be put back, to the strongest.
  enum class Kind : std::uint8_t {
    kDropped,   // Its own record proves that, or the record of a later one of its name.
    kDisowned,  // A host that must know of it, if its record is the last, answers that it doesn't.
    kUnborn,    // Its record is from before its first commit, and later ones may be out of sight.
    kUnheard,   // Hosts that may know of a later record have not answered.
    kWhole,     // Its record is the last that was used.
  };

  Kind kind = Kind::kWhole;
  std::string why;  // A clause, unless it is whole.
};

// A sentence for whoever is told that a database can be erased, where no record proves its drop.
[[nodiscard]] std::string MayBeLive(const std::string& name);

// Judges the databases of one survey, which must outlive it.
class Strays {
 public:
  explicit Strays(const Survey& survey);

  [[nodiscard]] Verdict Judge(const DatabaseView& view) const;
  // Whether it is shown not to be a live database that a rebuild has yet to put back. If not, it is
  // frozen, and nothing may erase it.
  [[nodiscard]] bool SetAside(const DatabaseView& view) const;
  [[nodiscard]] std::span<const DatabaseView> Named(const std::string& name) const;

 private:
  [[nodiscard]] bool ParentAwaits(const catalog::Database& child) const;

  const Survey& survey_;
  std::vector<NodeName> unheard_;
  std::set<DbId> succeeded_;  // And first partitions that were dropped, and took the others along.
};

}  // namespace neap::admin
