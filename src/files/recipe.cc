#include "files/recipe.h"

#include <utility>

#include "base/rare.h"

namespace neap::files {
namespace {

// A file may well begin with a stretch that is all new.
constexpr std::size_t kGraceBytes = 4 * kMiB;

// It would otherwise keep all of the message that it came in.
Bytes CopyOf(const Bytes& bytes) { return Bytes(std::string(bytes.view())); }

}  // namespace

Recipes::Recipes(std::size_t budget_bytes) : shelf_(std::make_shared<Shelf>(Shelf{budget_bytes})) {}

std::shared_ptr<Recipe> Recipes::Begin(DbId db, FileId file, std::vector<FileId> inputs) {
  return std::make_shared<Recipe>(shelf_, Key(db, file), std::move(inputs));
}

Result<ReadRecipe::Reply> Recipes::Serve(const ReadRecipe& request) const {
  const auto found = shelf_->recipes.find({request.db, request.file});
  if (found == shelf_->recipes.end() || request.step >= found->second->steps_.size()) {
    return Fail(ErrorKind::kNotFound, "it has no recipe for that");
  }
  const auto& [patch, checksum] = found->second->steps_[request.step];
  return ReadRecipe::Reply{found->second->inputs_, patch, checksum};
}

Recipe::Recipe(std::shared_ptr<Recipes::Shelf> shelf, Recipes::Key key, std::vector<FileId> inputs)
    : shelf_(std::move(shelf)), key_(std::move(key)), inputs_(std::move(inputs)) {
  shelf_->recipes.emplace(key_, this);
}

Recipe::~Recipe() {
  shelf_->recipes.erase(key_);
  shelf_->room_bytes += memory_bytes_;
}

void Recipe::Add(const Patch& patch, std::uint64_t checksum) {
  if (closed_) return;
  const std::size_t bytes =
      sizeof(Step) + patch.sent_bytes() + (patch.excerpts.size() * sizeof(Excerpt));
  made_bytes_ += patch.size_bytes;
  if (bytes > shelf_->room_bytes || memory_bytes_ + bytes > kGraceBytes + (made_bytes_ / 2)) {
    Rare<"files: a recipe was cut short">();
    closed_ = true;
    return;
  }
  shelf_->room_bytes -= bytes;
  memory_bytes_ += bytes;
  steps_.push_back(
      {{patch.size_bytes, CopyOf(patch.fresh), CopyOf(patch.steps), patch.excerpts}, checksum});
}

}  // namespace neap::files
