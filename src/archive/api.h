// archive/api.h: what operators' commands and the controller may ask a host about the archive.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/snapshot.h"
#include "catalog/records.h"
#include "purge/places.h"
#include "rpc/channel.h"

namespace neap::archive {

// What the archive has of one database.
struct Holding {
  static constexpr std::size_t kFieldsInV6 = 11;
  static constexpr bool kAdvisory = true;

  DbId id{};
  // By the database's time. It is Instant::max() if no object has any data.
  Instant purged_through = purge::kUnknown;
  std::uint64_t snapshots = 0;
  std::uint64_t objects = 0;  // At the last listing.
  // Times of day.
  std::optional<Instant> oldest;
  std::optional<Instant> newest;
  // For a first partition, the oldest and the newest moment of its whole database.
  std::optional<Instant> first_marked;
  std::optional<Instant> marked;
  std::optional<Instant> next_due;
  // From its primary: the age of the oldest change that can't be restored, or zero.
  std::optional<Duration> behind;
  std::string trouble;
  // Its primary has yet to learn what earlier ones stored, so it may be further behind.
  bool unsure = false;

  [[nodiscard]] bool empty() const { return purged_through == Instant::max() && snapshots == 0; }
};

// From memory, for the databases that the host leads and archives.
struct DescribeArchived {
  static constexpr rpc::Type kType = 150;
  using Reply = std::vector<Holding>;
};

// The host deletes what is due of these databases, and tells what the store then has of each.
struct SweepArchive {
  static constexpr rpc::Type kType = 151;
  using Reply = std::vector<Holding>;
  catalog::Archive archive;
  std::vector<catalog::Database> records;
};

// The databases that have objects in the store, but for the known ones.
struct FindStrays {
  static constexpr rpc::Type kType = 153;
  using Reply = std::vector<DbId>;
  catalog::Archive archive;
  std::vector<DbId> known;
};

// The host checks that it can use the store.
struct TryArchive {
  static constexpr rpc::Type kType = 152;
  using Reply = rpc::Done;
  catalog::Archive archive;
  bool put_label = false;
  bool write = false;  // It tries a reservation too.
};

// To a primary. It archives the present at once, of all partitions if it is the first, and gives a
// moment that stands for that. With `to`, it need only be possible to restore it to there.
struct CatchUp {
  static constexpr rpc::Type kType = 154;
  static constexpr std::size_t kFieldsInV6 = 2;
  static constexpr Duration kLongest = 5s;
  using Reply = Instant;
  DbId id{};
  std::optional<replication::Position> to;
  // From format 7. It waits this much longer while a slow store is all that it waits for.
  Duration longer{};
};

struct Scrubbed {
  std::uint64_t epoch = 0;
  Uptime asked;
  bool whole = false;          // All that its newest moment needs has been read back since then.
  std::uint64_t progress = 0;  // It rises with each object that is read, or uploaded to mend it.
  std::uint64_t flaws = 0;     // How often it has had to be mended.
  std::string loss;
  std::string trouble;
};

// From format 7, to a primary. It reads its partition back from the store, and uploads again what
// is missing or damaged. To wait for longer, give back the `epoch` and `asked` of the reply.
struct Scrub {
  static constexpr rpc::Type kType = 160;
  static constexpr Duration kLongest = 1s;
  using Reply = Scrubbed;
  DbId id{};
  std::uint64_t epoch = 0;
  Uptime asked;
};

// To a partition's primary. Whether it has anything that is later than its database's last mark.
struct CompareMark {
  static constexpr rpc::Type kType = 155;
  using Reply = bool;
  DbId id{};
  std::optional<replication::Position> marked;
};

// To a primary. From its answer on it logs no write, until `length` after it got this.
struct HoldWrites {
  static constexpr rpc::Type kType = 156;
  static constexpr Duration kLongest = 15s;
  using Reply = rpc::Done;
  DbId id{};
  std::uint64_t caller = 0;  // Random.
  Duration length{};
  std::uint64_t version = 0;  // The reply also waits until it has this version of its record.
};

struct Held {
  Instant moment{};
  replication::Position position;  // It may yet fail to commit.
  std::uint64_t slots = 0;
};

// It fails if the hold has lapsed.
struct ReleaseWrites {
  static constexpr rpc::Type kType = 157;
  using Reply = Held;
  DbId id{};
  std::uint64_t caller = 0;
};

// As host::Import. The host also calls back for each segment, and adds its writes to the image.
struct ImportWithLog {
  static constexpr rpc::Type kType = 158;
  using Reply = rpc::Done;
  DbId id{};
  replication::Image image;
  std::uint64_t segments = 0;
};

struct ReadSegment {
  static constexpr rpc::Type kType = 159;
  using Reply = Segment;
  std::uint64_t number = 0;
};

}  // namespace neap::archive
