// transfer/sorter.h: puts more entries in order than fit in memory.
//
// Each full batch is sorted on another thread and spilled to the scratch. Ranges of keys can then
// be merged side by side, each in memory for one chunk of every batch.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <future>
#include <optional>
#include <vector>

#include "table/entry.h"
#include "transfer/scratch.h"

namespace neap::transfer {

struct SortOptions {
  std::size_t threads = 0;  // Beside the caller's.
  std::size_t batch_bytes = 32 * kMiB;
};

class Sorter {
 public:
  using Place = std::pair<std::uint8_t, std::string>;  // A family and a key.
  // The entry lasts only for the call. Equal keys come one after the other.
  using Visitor = absl::FunctionRef<Result<>(std::uint8_t family, const table::Entry&)>;

  Sorter(Scratch& scratch, SortOptions options) : scratch_(scratch), options_(options) {}

  // Of an entry it keeps the key, the value, the expiry and whether it is typed.
  void Add(std::uint8_t family, const table::Entry& entry);
  // The first failure of the scratch so far.
  [[nodiscard]] const Result<>& health() const { return health_; }

  // Visits all, and leaves it empty.
  Result<> Drain(Visitor visit);

  // Instead of Drain. Returns where each of up to `most` ranges of about the same size starts.
  Result<std::vector<Place>> Divide(std::size_t most);
  // After Divide, on any number of threads.
  Result<> Merge(const Place& start, const std::optional<Place>& end, Visitor visit) const;

 private:
  struct Chunk {
    Place first;  // A long key is cut short.
    Extent extent;
  };
  using Batch = std::vector<Chunk>;
  // A batch's memory is used again, since new pages cost more than the sorting does.
  struct Spilled {
    Result<Batch> batch;
    std::string memory;
  };
  class Cursor;

  [[nodiscard]] Result<Batch> Store(std::string_view records) const;
  void Spill();
  void AwaitSpills(std::size_t left);

  Scratch& scratch_;
  SortOptions options_;
  Result<> health_;
  std::string records_;
  std::vector<Batch> batches_;
  std::deque<std::future<Spilled>> spills_;
};

}  // namespace neap::transfer
