// collections/sorted_set.h: a tree whose keys are a score and then a member. A large one also has
// an index from each member to its score.
#pragma once

#include "collections/tree.h"

namespace neap::collections {

struct Scored {
  std::string_view member;
  double score = 0;
};

class SortedSet : private Tree {
 public:
  using Visitor = absl::FunctionRef<bool(const Scored&)>;

  using Tree::CheckMended;
  using Tree::existed;
  using Tree::large;
  using Tree::Load;
  using Tree::Save;
  using Tree::size;
  using Tree::Touch;
  using Tree::Tree;

  Task<Result<std::optional<double>>> ScoreOf(std::string_view member);
  // For a member that is put if it is absent. Mending then drops any listing that was left of it.
  Task<Result<std::optional<double>>> ScoreToReplace(std::string_view member);
  // How many come before this, which need not be there.
  Task<Result<std::uint64_t>> RankOf(Scored scored);
  // The same for one that is there, by what ScoreOf says.
  Task<Result<std::uint64_t>> RankOfMember(Scored scored);
  // How many members come before this one. That means something only if members rise with scores.
  Task<Result<std::uint64_t>> RankByMember(std::string_view member);
  // How many have a score up to this one.
  Task<Result<std::uint64_t>> RankAbove(double score);
  // It lasts as long as the set.
  Task<Result<Scored>> At(std::uint64_t rank);
  Task<Result<>> ForEach(Ranks ranks, Direction direction, Visitor visit);
  // As Table::Scan.
  Task<Result<std::uint64_t>> Scan(std::uint64_t cursor, std::uint64_t count, Visitor visit);

  // `old` is what ScoreToReplace says.
  Task<Result<>> Put(Scored scored, std::optional<double> old);
  Task<Result<>> Erase(Ranks ranks);

  // These are for a large one, after a salvage, in this order. Each does a little, and returns
  // whether that was all. The set may be saved and changed between calls.
  //
  // Forgets lost pages.
  Task<Result<bool>> Mend();
  // Puts the members that the tree lists back in the index, and erases the older of two listings.
  Task<Result<bool>> Reindex(std::string& last_key);
  // Lists again those that only the index has.
  Task<Result<bool>> Relist(std::uint64_t& cursor);
};

}  // namespace neap::collections
