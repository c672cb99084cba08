// engine/trace_weight.h: how much of a database's files is traces, which its quota leaves out.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/tree.h"

namespace neap::engine {

class TraceWeight {
 public:
  TraceWeight(const Context& context, const Tree& tree) : context_(context), tree_(tree) {}

  // In the files that have been weighed, to within a block of each.
  [[nodiscard]] std::uint64_t bytes() const;
  // Weighs the files, if they have changed. One that can't be read counts as having none.
  Task<> Update();

 private:
  struct Share {
    std::weak_ptr<RunFile> run;
    std::uint64_t bytes = 0;
  };

  const Context& context_;
  const Tree& tree_;
  std::vector<Share> shares_;
  std::optional<std::uint64_t> edits_;  // The manifest's, as the last weighing began.
};

}  // namespace neap::engine
