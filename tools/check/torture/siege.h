// tools/check/torture/siege.h: what a cluster owes its tenants through one fault that lasts, while
// no operator lifts a finger. They are served, have three copies again, and are purged on time.
#pragma once

#include <optional>

#include "torture/markers.h"
#include "torture/nemesis.h"
#include "torture/probes.h"

namespace neap::torture {

class Siege {
 public:
  // Long enough to give a disk up, to replace its copies, and for an interval to pass.
  static constexpr Duration kLength = 60s;
  // A disk may take 10 s to count as stuck, and a request that began meanwhile 4 s to fail.
  static constexpr Duration kLongestOutage = 15s;

  // The fault has just begun. With no `load`, nothing is sent until Close.
  Siege(Cluster& cluster, Markers& markers, Plight plight, std::optional<Probes::Kind> load);

  // Call it often.
  [[nodiscard]] Result<> Check();
  // After kLength. It begins to write, whatever the load was.
  [[nodiscard]] Result<> Close();
  [[nodiscard]] Result<> CheckWrites() const;

 private:
  // How far one database's markers have been looked for.
  struct Purges {
    std::uint64_t epoch = 0;
    Duration outage{};  // Until its last failover.
    Instant through{};
    Instant struck_through{};  // On the host that has the fault.
    Result<> verdict;
  };

  [[nodiscard]] bool CutOff(const Node& host) const;
  [[nodiscard]] bool Sound(const Node& host, const sim::Disk& disk) const;
  [[nodiscard]] bool HasSpareHost() const;
  [[nodiscard]] bool OwesCopies() const;
  [[nodiscard]] Result<> CheckCopies(const catalog::Database& record) const;
  [[nodiscard]] Result<> CheckPurges(DbId database, Purges& purges) const;
  [[nodiscard]] Result<> CheckStaysUp();
  [[nodiscard]] Result<> CheckServed(const Probes& probes, std::string_view what,
                                     Uptime since) const;

  Cluster& cluster_;
  Markers& markers_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Plight plight_;
  Uptime began_ = runtime_.Now();
  int exits_ = plight_.host == nullptr ? 0 : plight_.host->exits;
  std::optional<Uptime> restarting_last_;  // The host that has the fault.
  std::map<DbId, Purges> purges_;
  std::optional<Probes> reads_;
  std::optional<Probes> writes_;
  std::map<DbId, Uptime> last_whole_;
};

}  // namespace neap::torture
