// redis/pending_batch.h: the steps that a session has yet to get answers for.
#pragma once

#include <string>
#include <vector>

#include "base/gradual.h"
#include "redis/backend.h"
#include "redis/batch_format.h"
#include "redis/buffer.h"
#include "redis/signature.h"

namespace neap::redis {

class PendingBatch {
 public:
  void Add(Access access, FamilyIndex family, Args args);
  // The same, for large arguments.
  Task<> AddGradually(Access access, FamilyIndex family, Args args, const Breather& breathe);
  void AddReply(std::string_view resp);

  // The batch as it is now. Any change is cheaper once that has been destroyed.
  [[nodiscard]] Batch Seal(const Header& header);
  // The steps that it has now will be sealed one at a time.
  void Isolate() { isolated_ = size(); }
  [[nodiscard]] bool isolated() const { return isolated_ > 0; }
  // Forgets the first steps, which have been answered.
  void Drop(std::size_t steps);
  void Clear() { Drop(size()); }
  // Answers each step of `level` or more with `error`. Moves the replies that no longer wait for
  // an earlier step to `out`.
  void Refuse(Access level, std::string_view error, std::string& out);

  [[nodiscard]] bool empty() const { return steps_.empty(); }
  [[nodiscard]] std::size_t size() const { return steps_.size(); }
  [[nodiscard]] std::size_t size_bytes() const { return encoded_.view().size() - start_; }
  // The most that any step needs.
  [[nodiscard]] Access access() const;

 private:
  struct Entry {
    Access access = Access::kNone;
    std::uint32_t size_bytes = 0;
  };

  // Where the next step is to be appended.
  std::string& Open();

  std::vector<Entry> steps_;
  SharedBuffer encoded_;  // Room for a header, so that sealing moves nothing, and then the steps.
  std::size_t start_ = 0;
  std::size_t isolated_ = 0;
  std::string header_;  // Only scratch.
};

}  // namespace neap::redis
