// A model of etcd's Raft, whose members stop, freeze, go back, join and move, in random orders.
// They start by a rule that the test gives.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cli/serve/etcd_start_rule.h"

namespace neap::cli {

inline constexpr const char* kLoss = "a committed entry was lost";
inline constexpr const char* kTwoLeaders = "a term that had left entries was won again";
inline constexpr const char* kWrongApply = "a leader told a member to apply what it lacks";
inline constexpr const char* kStuck = "it never recovered";
inline constexpr const char* kStuckInAChange =
    "it never recovered from a change of members that had not reached enough of them";

struct EtcdScenario {
  std::size_t first_members = 3;
  std::size_t members = 3;  // In the configs. The others are yet to join.
  bool moves = false;       // Members are given other machines, and the files may not be copied.

  // Any other values for the rest are mistakes, for the model to find.
  std::function<Turn(std::vector<Standing>, std::size_t)> decide_turn = DecideTurn;
  decltype(&FindFlaw) find_flaw = FindFlaw;
  bool says_that_it_starts = true;
  bool raises_term_with_no_quorum = true;
  bool raises_term_beside_quorum = true;
};

struct EtcdOutcome {
  std::string broken;             // What went wrong, if anything did.
  int starts_on_old_folders = 0;  // With no quorum.
  int changes_of_members = 0;
};

[[nodiscard]] EtcdOutcome RunEtcdModel(const EtcdScenario& scenario, std::uint64_t seed);

}  // namespace neap::cli
