// files/recipe.h: the patches that made a new file, kept so that other replicas can make it too.
//
// They have the same inputs, so they need a small part of the bytes that fetching the file would
// take. A recipe is only in memory, and only a saving: without it the file is fetched.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "files/patch.h"
#include "rpc/channel.h"

namespace neap::files {

// Fails with kNotFound if the file has no recipe, or that has no such step.
struct ReadRecipe {
  static constexpr rpc::Type kType = 22;
  struct Reply {
    std::vector<FileId> inputs;
    Patch patch;
    std::uint64_t checksum = 0;  // Of what the patch makes.
  };

  DbId db{};
  FileId file{};
  std::uint64_t step = 0;
};

class Recipe;

// A host's recipes, within one budget. They may outlive it.
class Recipes {
 public:
  explicit Recipes(std::size_t budget_bytes);

  // The recipe is served for as long as it is held.
  [[nodiscard]] std::shared_ptr<Recipe> Begin(DbId db, FileId file, std::vector<FileId> inputs);
  [[nodiscard]] Result<ReadRecipe::Reply> Serve(const ReadRecipe& request) const;

 private:
  friend class Recipe;
  using Key = std::pair<DbId, FileId>;
  struct Shelf {
    std::size_t room_bytes = 0;
    std::map<Key, const Recipe*> recipes;
  };

  std::shared_ptr<Shelf> shelf_;
};

class Recipe {
 public:
  Recipe(std::shared_ptr<Recipes::Shelf> shelf, Recipes::Key key, std::vector<FileId> inputs);
  Recipe(const Recipe&) = delete;
  Recipe& operator=(const Recipe&) = delete;
  ~Recipe();

  // Once the budget is spent, or patches save too little, it takes no more. Those that it has still
  // make the start of the file.
  void Add(const Patch& patch, std::uint64_t checksum);

 private:
  friend class Recipes;
  struct Step {
    Patch patch;
    std::uint64_t checksum = 0;
  };

  std::shared_ptr<Recipes::Shelf> shelf_;
  Recipes::Key key_;
  std::vector<FileId> inputs_;
  std::vector<Step> steps_;
  std::size_t memory_bytes_ = 0;
  std::uint64_t made_bytes_ = 0;
  bool closed_ = false;
};

}  // namespace neap::files
