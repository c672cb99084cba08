#include "redis/script/sandboxes.h"

#include <algorithm>

#include "redis/script/sandbox.h"

namespace neap::redis::script {
namespace {

constexpr std::size_t kMostIdle = 32;
constexpr std::size_t kMostIdleBytes = 16 * kMiB;
constexpr std::size_t kLargestIdleBytes = 4 * kMiB;

}  // namespace

Sandboxes::Sandboxes() = default;
Sandboxes::~Sandboxes() = default;

std::unique_ptr<Sandbox> Sandboxes::Take(DbId db) {
  const auto found = std::ranges::find(idle_, db, [](const auto& each) { return each.first; });
  if (found == idle_.end()) return std::make_unique<Sandbox>();
  std::unique_ptr<Sandbox> sandbox = std::move(found->second);
  idle_.erase(found);
  memory_bytes_ -= sandbox->memory_bytes();
  return sandbox;
}

void Sandboxes::Keep(DbId db, std::unique_ptr<Sandbox> sandbox) {
  if (sandbox->memory_bytes() > kLargestIdleBytes) return;
  memory_bytes_ += sandbox->memory_bytes();
  idle_.emplace_front(db, std::move(sandbox));
  for (; idle_.size() > kMostIdle || memory_bytes_ > kMostIdleBytes; idle_.pop_back()) {
    memory_bytes_ -= idle_.back().second->memory_bytes();
  }
}

}  // namespace neap::redis::script
