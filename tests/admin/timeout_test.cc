// Every command ends soon after its timeout, whatever is wrong with the cluster.
#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "admin/settings.h"
#include "admin/survivor.h"
#include "admin/upgrade.h"
#include "admin/verify.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

constexpr Duration kTimeout = 3s;
// A command may ask silent hosts once before it starts to wait, and once after.
constexpr Duration kSlack = 3 * kQuickCall;

template <class Function>
struct Named {
  const char* name;
  Function function;
};
using Command = Named<Task<bool> (*)(Cluster&, io::Disk& backup)>;
using Trouble = Named<void (*)(Rig&)>;

template <class T>
Task<bool> Succeeds(Task<Result<T>> task) {
  co_return (co_await task).has_value();
}

Task<bool> Create(Cluster& cluster, std::optional<std::string> from) {
  std::vector<Created> created;
  co_return co_await Succeeds(
      CreateDatabases(cluster, {.names = {"new"}, .from = std::move(from)}, created));
}

Task<bool> AcceptLossOnTheFirstHost(Cluster& cluster) {
  const DatabaseView shown{.record = {.id = Rig::kDb}, .replicas = {{"host-0", {}}}};
  co_return co_await Succeeds(AcceptLoss(cluster, shown, "host-0"));
}

constexpr std::array kCommands = std::to_array<Command>({
    {"create", [](Cluster& c, io::Disk&) { return Create(c, std::nullopt); }},
    {"create --from", [](Cluster& c, io::Disk&) { return Create(c, "acme"); }},
    {"clone", [](Cluster& c, io::Disk&) { return Succeeds(CloneDatabase(c, "acme", "new")); }},
    {"set", [](Cluster& c, io::Disk&) { return Succeeds(ChangeDatabase(c, "acme", {{1h}})); }},
    {"set --replicas",
     [](Cluster& c, io::Disk&) { return Succeeds(ChangeDatabase(c, "acme", {.replicas = 4})); }},
    {"move", [](Cluster& c, io::Disk&) { return Succeeds(MoveDatabase(c, "acme", "host-1")); }},
    {"move away",
     [](Cluster& c, io::Disk&) { return Succeeds(MoveDatabase(c, "acme", "host-4")); }},
    {"verify", [](Cluster& c, io::Disk&) { return Succeeds(VerifyDatabase(c, "acme")); }},
    {"purge", [](Cluster& c, io::Disk&) { return Succeeds(PurgeDatabase(c, "acme", false)); }},
    {"purge --wait",
     [](Cluster& c, io::Disk&) { return Succeeds(PurgeDatabase(c, "acme", true)); }},
    {"drop", [](Cluster& c, io::Disk&) { return Succeeds(DropDatabase(c, Rig::kDb)); }},
    {"accept-loss", [](Cluster& c, io::Disk&) { return AcceptLossOnTheFirstHost(c); }},
    {"backup", [](Cluster& c, io::Disk& to) { return Succeeds(BackUp(c, "acme", to)); }},
    {"restore", [](Cluster& c, io::Disk& from) { return Succeeds(Restore(c, "new", from, {})); }},
    {"drain", [](Cluster& c, io::Disk&) { return Succeeds(Drain(c, "host-1")); }},
    {"undrain", [](Cluster& c, io::Disk&) { return Succeeds(Undrain(c, "host-1")); }},
    {"remove", [](Cluster& c, io::Disk&) { return Succeeds(RemoveNode(c, "host-1")); }},
    {"rebuild", [](Cluster& c, io::Disk&) { return Succeeds(RebuildCatalog(c, false)); }},
    {"upgrade", [](Cluster& c, io::Disk&) { return Succeeds(FinishUpgrade(c)); }},
});

template <std::size_t First, std::size_t End>
void Freeze(Rig& rig) {
  for (std::size_t host = First; host < End; ++host) rig.machine(host).runtime().Pause();
}

constexpr std::array kTroubles = std::to_array<Trouble>({
    {"TwoHostsDead", [](Rig& rig) { rig.machine(1).Kill(), rig.machine(2).Kill(); }},
    {"TwoHostsFrozen", Freeze<1, 3>},
    {"AllHostsFrozen", Freeze<0, Rig::kHosts>},
    {"EtcdDown", [](Rig& rig) { rig.world().consensus().SetDown(true); }},
    {"PoolDead", [](Rig& rig) { rig.worker().Kill(); }},
    {"DisksStalled",
     [](Rig& rig) {
       for (std::size_t host = 0; host < Rig::kHosts; ++host) rig.machine(host).disk().Stall(1h);
     }},
});

class Timeout : public testing::TestWithParam<Trouble> {};

TEST_P(Timeout, EveryCommandKeepsIt) {
  for (const auto& [name, command] : kCommands) {
    Rig rig;
    rig.Fill(0, 20, "value");
    auto& backup = rig.desk().disk();
    rig.Must(BackUp(rig.admin(), "acme", backup));
    rig.Fill(0, 20, "newer");
    rig.Reconnect({.patience = kTimeout});
    GetParam().function(rig);

    const Duration began = rig.world().elapsed();
    rig.world().Run(command(rig.admin(), backup));
    EXPECT_LE(ToSeconds(rig.world().elapsed() - began), ToSeconds(kTimeout + kSlack)) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(With, Timeout, testing::ValuesIn(kTroubles),
                         [](const auto& each) { return each.param.name; });

TEST(TimeoutMessage, NamesWhatItWasWaitingFor) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.Reconnect({.patience = 1s});
  Freeze<2, 3>(rig);
  const Result<Purge> purge = rig.world().Run(PurgeDatabase(rig.admin(), "acme", true));
  ASSERT_FALSE(purge);
  EXPECT_THAT(purge.error().message, testing::HasSubstr("host-2 is away"));
}

}  // namespace
}  // namespace neap::admin
