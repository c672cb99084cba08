// redis/cursors.h: the keys that SCAN's cursors stand for.
//
// Clients need a cursor to be a number, and a scan resumes by key, so hosts keep the key, and
// only in memory. The primary has it for clients of other hosts, and the client's own host has it
// in case the primary changes. A cursor that both have forgotten is an error, never a guess.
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

  Cursors(io::Runtime& runtime, tenancy::Shares& shares, std::string_view host = {});

  // Random, so that one from another host or from before a restart is not taken for one of ours.
  [[nodiscard]] std::uint64_t Draw();
  // A few of its bits come from its host's name.
  [[nodiscard]] static bool MayHaveDrawn(std::string_view host, std::uint64_t cursor);
  // A cursor belongs to an id, and not to a name, which may go to another database.
  // A partitioned database's go by the id of the whole.
  void Save(DbId tenant, Bookmark bookmark);
  // The cursor still works afterwards, for a client that has to retry.
  [[nodiscard]] std::optional<Bookmark> Use(DbId tenant, FamilyIndex family, std::uint64_t cursor);

 private:
  struct Entry {
    [[nodiscard]] std::uint64_t cursor() const { return bookmark.cursor; }
    [[nodiscard]] std::size_t bytes() const;

    DbId tenant{};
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
                     boost::multi_index::key<&Entry::tenant, &Entry::unused>>>>;

  void Forget(const Entry& entry);

  io::Runtime& runtime_;
  tenancy::Shares& shares_;
  std::uint64_t host_tag_;
  Entries entries_;
  std::map<DbId, tenancy::Claim> claims_;
  std::size_t bytes_ = 0;
};

}  // namespace neap::redis
