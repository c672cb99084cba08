#include "files/recipe.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "files/file_store.h"
#include "rpc/server.h"
#include "sim/world.h"

namespace neap::files {
namespace {

constexpr DbId kDb{7};
constexpr std::size_t kSteps = 8;
constexpr std::size_t kStepBytes = 200 * kKiB;

// A primary has made a file from an input that its follower has too.
class RecipeTest : public testing::Test {
 protected:
  RecipeTest() {
    spdlog::set_level(spdlog::level::off);
    EXPECT_TRUE(world_.Run(primary_.Open()));
    EXPECT_TRUE(world_.Run(follower_.Open()));
    primary_.Serve(handlers_);
    EXPECT_TRUE(server_.Listen(primary_machine_.network(), "primary"));

    std::string bytes(kSteps * kStepBytes, '\0');
    for (char& byte : bytes) byte = static_cast<char>(world_.random().Next());
    input_ = Write(bytes);
    followers_input_ = world_.Run(follower_.Fetch(kDb, input_.info, {"primary"}, {})).value();
    for (std::size_t step = 0; step < kSteps; ++step) {
      PatchBuilder builder;
      builder.Append("new");
      builder.Borrow({.offset = step * kStepBytes}, kStepBytes - 5);
      const std::string made = "new" + bytes.substr(step * kStepBytes, kStepBytes - 5);
      steps_.emplace_back(builder.Take(), Checksum(made));
      made_ += made;
    }
    output_ = Write(made_);
  }

  WrittenFile Write(const std::string& bytes) {
    const auto writer = world_.Run(primary_.Create(kDb, {})).value();
    EXPECT_TRUE(world_.Run(writer->Append(Bytes(bytes))));
    return world_.Run(writer->Finish()).value();
  }

  std::shared_ptr<Recipe> Keep(Recipes& recipes, std::size_t steps = kSteps) {
    auto recipe = recipes.Begin(kDb, output_.info.id, {input_.info.id});
    for (std::size_t step = 0; step < steps; ++step) {
      recipe->Add(steps_[step].first, steps_[step].second);
    }
    return recipe;
  }

  // Returns how many steps' worth the follower had to be sent whole.
  std::size_t Ship() {
    std::uint64_t first_asked = made_.size();
    handlers_.On<ReadChunk>([&](rpc::Channel&, ReadChunk request) {
      first_asked = std::min(first_asked, request.offset);
      return output_.file->Read(request.offset, request.size_bytes, io::Lane::kBulk);
    });
    const Supply supply{.db = kDb, .peers = {"primary"}, .try_recipe = true};
    const FileRef file = world_.Run(follower_.FetchFrom(kDb, output_.info, supply, {})).value();
    EXPECT_TRUE(world_.Run(file->Read(0, made_.size(), io::Lane::kRead)).value().view() == made_);
    return (made_.size() - first_asked) / (made_.size() / kSteps);
  }

  sim::World world_;
  sim::Machine& primary_machine_ = world_.AddMachine("primary");
  sim::Machine& follower_machine_ = world_.AddMachine("follower");
  FileStore primary_{
      primary_machine_.runtime(), primary_machine_.disk(), primary_machine_.network(), {}};
  FileStore follower_{
      follower_machine_.runtime(), follower_machine_.disk(), follower_machine_.network(), {}};
  rpc::Handlers handlers_;
  rpc::Server server_{primary_machine_.runtime(), handlers_};
  WrittenFile input_;
  FileRef followers_input_;
  std::vector<std::pair<Patch, std::uint64_t>> steps_;
  std::string made_;
  WrittenFile output_;
};

TEST_F(RecipeTest, AFollowerMakesTheFileFromItsOwnInput) {
  const auto recipe = Keep(primary_.recipes());
  EXPECT_EQ(Ship(), 0);
}

TEST_F(RecipeTest, OneThatIsNoLongerHeldIsNotServed) {
  Keep(primary_.recipes());
  EXPECT_EQ(Ship(), kSteps);
}

TEST_F(RecipeTest, TheRestOfTheFileIsFetchedWhereItEnds) {
  const auto recipe = Keep(primary_.recipes(), 3);
  EXPECT_EQ(Ship(), kSteps - 3);
}

TEST_F(RecipeTest, AFollowerThatLacksTheInputFetchesTheFile) {
  const auto recipe = Keep(primary_.recipes());
  followers_input_.reset();
  world_.RunFor(1s);
  EXPECT_EQ(Ship(), kSteps);
}

TEST_F(RecipeTest, DamageInAFollowersInputNeverReachesTheFile) {
  const auto recipe = Keep(primary_.recipes());
  sim::Disk& disk = follower_machine_.disk();
  disk.FlipBit(disk.Paths().at(0), (5 * kStepBytes) + 10);
  EXPECT_EQ(Ship(), kSteps - 5);
}

TEST_F(RecipeTest, RecipesShareABudgetAndGiveItBack) {
  Recipes recipes(600);
  const auto count_steps = [&] {
    const auto recipe = Keep(recipes);
    std::uint64_t steps = 0;
    while (recipes.Serve({kDb, output_.info.id, steps})) ++steps;
    return steps;
  };
  const std::uint64_t steps = count_steps();
  EXPECT_TRUE(steps > 0 && steps < kSteps) << steps;
  EXPECT_EQ(count_steps(), steps);
}

}  // namespace
}  // namespace neap::files
