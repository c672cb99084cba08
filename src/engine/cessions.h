// engine/cessions.h: a parent's side of a split. See docs/splitting.md.
//
// One edit gives up the slots. Nothing can put their keys after that, and nothing drops them, so
// any later snapshot will do for the child to begin from. A second edit lets go of the keys, once
// the settings show that the child has committed.
#pragma once

#include "base/sync.h"
#include "engine/context.h"
#include "engine/editor.h"
#include "engine/flusher.h"
#include "engine/tree.h"

namespace neap::engine {

// Whether a manifest with the cession `made` will do for the child that wants this one. A child
// whose split was reopened may want fewer slots than it got, and then lets go of the rest.
[[nodiscard]] bool Satisfies(const std::optional<Cession>& made, const Cession& wanted);

class Cessions {
 public:
  // `writers` is held by whoever holds writers off.
  Cessions(const Context& context, Tree& tree, Editor& editor, Flusher& flusher, Semaphore& writers)
      : context_(context), tree_(tree), editor_(editor), flusher_(flusher), writers_(writers) {}

  // See Engine::Cede.
  Task<Result<Snapshot>> Cede(Cession cession);
  // At the start too.
  void OnSettings();

 private:
  Task<> KeepFlushesHurried();
  Task<> SlowWriters();
  [[nodiscard]] Result<> Check(const Cession& cession) const;
  Task<Result<>> Commit(Cession cession);
  [[nodiscard]] bool ChildIsSafe() const;
  Task<> End();

  const Context& context_;
  Tree& tree_;
  Editor& editor_;
  Flusher& flusher_;
  Semaphore& writers_;
  Semaphore ceding_{1};  // Several of the child's replicas may ask.
  Scope ending_;
};

}  // namespace neap::engine
