// engine/changes.h: the writes that are logged while a listing is under way.
//
// A listing reads page after page, each at a later moment. Laying these over what it found brings
// all of it to the moment of the last page, and so no writer has to wait for it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/meter.h"
#include "engine/listing.h"
#include "engine/memtable.h"
#include "engine/writes.h"

namespace neap::engine {

class Changes : public internal::Linked {
 public:
  using List = internal::LinkedList<Changes>;
  using Alive = absl::FunctionRef<bool(const std::optional<table::Expiry>&)>;

  Changes(FamilyIndex family, const Query& query, Meter& meter)
      : family_(family), query_(query), meter_(meter) {}

  // The memtable has just taken them.
  void OnWrites(const Bytes& writes, const Memtable& memtable);
  [[nodiscard]] bool any() const { return any_; }

  // Takes in what had been logged at the call, as far as it touches the keys before `reached`.
  // Later pages see the rest for themselves.
  Task<Result<>> Absorb(std::optional<std::string> reached);
  // What `listing` would have been at the last Absorb. It may then be short of the query's limit.
  Task<Result<Listing>> Apply(Listing listing, Alive alive);

 private:
  struct Change {
    std::string value;
    std::optional<table::Expiry> expiry;
    bool tombstone = false;
  };

  // Returns the memory that it took.
  std::size_t Note(const Write& write, const table::KeyRange& listed);

  FamilyIndex family_;
  const Query& query_;
  Meter& meter_;
  std::vector<Bytes> logged_;  // Patches are followed by puts of what they made.
  std::map<std::string_view, std::size_t> patched_;  // Where those puts are.
  bool any_ = false;
  std::map<std::string, Change, std::less<>> keys_;  // Each is newer than any range that covers it.
  table::RangeSet deleted_;
};

}  // namespace neap::engine
