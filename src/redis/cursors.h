// redis/cursors.h: the keys that SCAN's cursors stand for.
//
// Clients need a cursor to be a number, and a scan resumes by key, so the host keeps the key. A
// cursor that it has forgotten is an error, never a guess.
#pragma once

#include <boost/multi_index/key.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "io/runtime.h"
#include "redis/batch_format.h"
#include "tenancy/shares.h"

namespace neap::redis {

class Cursors {
 public:
  static constexpr std::size_t kMaxBytes = 64 * kMiB;
  static constexpr std::size_t kMaxTenantBytes = kMiB;
  static constexpr Duration kLifetime = 1h;

  Cursors(io::Runtime& runtime, tenancy::Shares& shares) : runtime_(runtime), shares_(shares) {}

  // Random, so that one from another host or from before a restart is not taken for one of ours.
  [[nodiscard]] std::uint64_t Draw();
  // A cursor belongs to `db`, and not to its name, which may go to another database.
  void Save(const std::string& name, Bookmark bookmark, DbId db);
  // The key to go on from. The cursor still works afterwards, for a client that has to retry.
  [[nodiscard]] std::optional<std::string> Use(DbId db, FamilyIndex family, std::uint64_t cursor);

 private:
  struct Entry {
    [[nodiscard]] std::uint64_t cursor() const { return bookmark.cursor; }
    [[nodiscard]] std::size_t bytes() const;

    DbId db{};
    Bookmark bookmark;
    Uptime saved;
    bool unused = true;
  };
  enum Index : std::uint8_t { kByAge, kByCursor, kByWorth };
  // Used cursors are forgotten first, so that a fast scan doesn't push out a slow one's place.
  using Entries = boost::multi_index_container<
      Entry, boost::multi_index::indexed_by<
                 boost::multi_index::sequenced<>,
                 boost::multi_index::ordered_unique<boost::multi_index::key<&Entry::cursor>>,
                 boost::multi_index::ordered_non_unique<
                     boost::multi_index::key<&Entry::db, &Entry::unused>>>>;

  void Forget(const Entry& entry);

  io::Runtime& runtime_;
  tenancy::Shares& shares_;
  Entries entries_;
  std::map<DbId, tenancy::Claim> claims_;
  std::size_t bytes_ = 0;
};

}  // namespace neap::redis
