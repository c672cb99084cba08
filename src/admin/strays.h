// admin/strays.h: what the hosts' answers prove about a database that the catalog lacks.
#pragma once

#include <map>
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
  // With `accept_loss`, what only silent hosts may know does not keep a rewind undecided, and one
  // that is in doubt counts as done if its copy is named in `revive`.
  explicit Strays(const Survey& survey, bool accept_loss = false,
                  std::span<const std::string> revive = {});

  [[nodiscard]] Verdict Judge(const DatabaseView& view) const;
  // Whether it is shown not to be a live database that a rebuild has yet to put back. If not, it is
  // frozen, and nothing may erase it.
  [[nodiscard]] bool SetAside(const DatabaseView& view) const;
  [[nodiscard]] std::span<const DatabaseView> Named(const std::string& name) const;
  // Of the copy of a rewind that has yet to get its name, where the catalog has lost the original.
  [[nodiscard]] bool HasWonItsClaim(const catalog::Database& copy) const {
    return won_.contains(copy.id);
  }

 private:
  enum class Decided : std::uint8_t { kNo, kYes, kInDoubt };

  [[nodiscard]] Decided WasDecided(const DatabaseView& copy, bool all_heard) const;
  [[nodiscard]] bool HasLostAPartition(const catalog::Database& first) const;
  [[nodiscard]] bool ParentAwaits(const catalog::Database& child) const;

  const Survey& survey_;
  std::vector<NodeName> unheard_;
  std::set<DbId> succeeded_;  // And first partitions that were dropped, and took the others along.
  std::set<DbId> won_;
  std::map<DbId, std::string> in_doubt_;  // Both sides of such rewinds, with why.
};

}  // namespace neap::admin
