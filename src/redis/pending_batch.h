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
  struct Encoded {
    Access access = Access::kNone;
    std::uint32_t operations = 1;
    std::string_view bytes;
  };
  // Goes through the steps of a batch, which must not change meanwhile.
  class Reader {
   public:
    explicit Reader(const PendingBatch& batch) : batch_(batch), rest_(batch.encoded_steps()) {}
    Encoded Next();

   private:
    const PendingBatch& batch_;
    std::string_view rest_;
    std::size_t next_ = 0;
  };

  void Add(const Encoded& step);
  void Add(Access access, FamilyIndex family, Args args);
  // The same, for large arguments.
  Task<> AddGradually(Access access, FamilyIndex family, Args args, const Breather& breathe);
  void AddReply(std::string_view resp);
  // Adds MULTI, those steps and EXEC.
  void AddBlock(const PendingBatch& block);

  // The batch as it is now. Any change is cheaper once that has been destroyed.
  [[nodiscard]] Batch Seal(const Header& header);
  // The steps that it has now will be sealed one at a time.
  void Isolate() { isolated_ = Foremost().size(); }
  [[nodiscard]] bool isolated() const { return isolated_ > 0; }
  // Until its first `steps` are gone, Seal, Isolate, Refuse and access() know of no others.
  void Confine(std::size_t steps) { confined_ = steps; }
  [[nodiscard]] bool confined() const { return confined_ > 0; }
  // Forgets the first steps, which have been answered.
  void Drop(std::size_t steps);
  void Clear() { Drop(size()); }
  // Answers each step of `level` or more with `error`. Moves the replies that no longer wait for
  // an earlier step to `out`.
  void Refuse(Access level, std::string_view error, std::string& out);

  [[nodiscard]] bool empty() const { return steps_.empty(); }
  [[nodiscard]] std::size_t size() const { return steps_.size(); }
  [[nodiscard]] std::size_t size_bytes() const { return encoded_.view().size() - start_; }
  [[nodiscard]] std::string_view encoded_steps() const { return encoded_.view().substr(start_); }
  // The most that any step needs.
  [[nodiscard]] Access access() const;

 private:
  struct Entry {
    Access access = Access::kNone;
    std::uint32_t size_bytes = 0;
    std::uint32_t operations = 1;
  };

  // Where the next step is to be appended.
  std::string& Open();
  [[nodiscard]] std::span<const Entry> Foremost() const {
    return std::span(steps_).first(confined() ? confined_ : size());
  }

  std::vector<Entry> steps_;
  SharedBuffer encoded_;  // Room for a header, so that sealing moves nothing, and then the steps.
  std::size_t start_ = 0;
  std::size_t isolated_ = 0;
  std::size_t confined_ = 0;
  std::string header_;  // Only scratch.
};

}  // namespace neap::redis
