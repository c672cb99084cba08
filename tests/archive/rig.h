// A simulated cluster whose hosts and operator reach one bucket.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "admin/archive_restore.h"
#include "admin/archiving.h"
#include "archive/cipher.h"
#include "sim/object_store.h"
#include "tests/admin/rig.h"

namespace neap::archive {

// It must outlive the machines.
struct Buckets {
  sim::Bucket bucket;
  sim::Bucket other_bucket;
  sim::ObjectStore::Conditions conditions;  // Of the stores that are opened from now on.
};

class Rig : public Buckets, public admin::Rig {
 public:
  static constexpr Duration kKeep = 30s;
  static constexpr Duration kEvery = 2s;
  static inline const std::string kKey = std::string(kKeyBytes, 'k');

  Rig() {
    for (std::size_t host = 0; host < kHosts; ++host) machine(host).Kill();
    for (std::size_t host = 0; host < kHosts; ++host) Restart(host);
    world().RunFor(5s);
    NEAP_CHECK(Settle());
  }

  OpenStore StoresOf(sim::Machine& on) {
    return [this, &on](const catalog::ArchiveStore& to) {
      auto store = std::make_shared<sim::ObjectStore>(
          on.runtime(), to.url == "s3://bucket" ? bucket : other_bucket);
      store->conditions() = conditions;
      return store;
    };
  }
  void Restart(std::size_t host) {
    host::Options options = OptionsOf(host);
    options.open_store = StoresOf(machine(host));
    options.memory_bytes = 64 * kMiB;
    Start(host, std::move(options));
  }

  Result<catalog::ClusterSettings> TurnOn(std::string url = "s3://bucket", std::string key = kKey) {
    return world().Run(admin::SetArchive(
        admin(), {catalog::ArchiveStore{std::move(url)}, std::move(key), kKeep, kEvery}));
  }
  void RewriteSeldom() {
    Must(admin::ChangeDatabase(admin(), "acme", {{.interval = 1000h, .slice_bytes = kGiB}}));
  }
  // Returns a time at which the archive has it.
  Instant FillAndArchive(std::string_view tag) {
    Fill(3, kKeys, tag);
    world().RunFor(2 * kEvery);
    return world().WallTime();
  }

  Result<admin::Restored> Restore(std::optional<Instant> at = {}) {
    return world().Run(admin::RestoreFromArchive(admin(), StoresOf(desk()),
                                                 {fmt::format("copy{}", ++copies_), "acme", at}));
  }
  std::string WhyNotRestored(std::optional<Instant> at = {}) {
    const Result<admin::Restored> restored = Restore(at);
    EXPECT_FALSE(world().Run(admin().catalog().Find(fmt::format("copy{}", copies_))));
    return restored ? "it was restored" : restored.error().message;
  }
  void ExpectRestores(std::optional<Instant> at, std::string_view tag) {
    const Result<admin::Restored> restored = Restore(at);
    ASSERT_TRUE(restored) << restored.error().message;
    EXPECT_LE(restored->moment, at.value_or(world().WallTime()));
    Use(restored->copy.record.name);
    ExpectFilled(3, kKeys, tag);
    Use("acme");
    Must(admin::DropPartitions(admin(), {restored->copy.record}));
    Must(admin::EraseDroppedFromArchive(admin(), restored->copy.record.name));
  }

  // Whether any object has these bytes, once it is decrypted.
  [[nodiscard]] bool Archived(std::string_view bytes) const {
    return std::ranges::any_of(bucket.objects, [&](const auto& object) {
      if (object.second.size() == io::ObjectStore::kReservationBytes) return false;
      return Decrypt(kKey, object.first, object.second.view()).value().view().find(bytes) !=
             std::string_view::npos;
    });
  }
  // Those of acme whose names begin so. With a kind, reservations are left out.
  [[nodiscard]] std::vector<std::string> Objects(std::string_view kind = "") const {
    std::vector<std::string> names;
    for (const auto& [name, bytes] : bucket.objects) {
      if (!kind.empty() && bytes.size() == io::ObjectStore::kReservationBytes) continue;
      if (name.find(fmt::format("/0000000000000001/{}", kind)) != std::string::npos)
        names.push_back(name);
    }
    return names;
  }
  // What a receipt for acme would say was not reached.
  std::string Unreached() {
    const purge::Elsewhere elsewhere = Must(admin::LookElsewhere(admin(), Record()));
    return fmt::to_string(fmt::join(elsewhere.Clauses(), "; "));
  }
  Lag TotalLag() {
    Lag total;
    for (std::size_t host = 0; host < kHosts; ++host) {
      total.behind += Report(host).archive.behind;
      total.late += Report(host).archive.late;
      total.uploaded_bytes += Report(host).archive.uploaded_bytes;
    }
    return total;
  }

 private:
  int copies_ = 0;
};

}  // namespace neap::archive
