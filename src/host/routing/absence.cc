#include "host/routing/absence.h"

#include "catalog/layout.h"
#include "catalog/wholeness.h"
#include "host/api.h"

namespace neap::host {
namespace {

namespace layout = catalog::layout;
using catalog::Wholeness;

constexpr Duration kAskLimit = 500ms;
constexpr Duration kAskPause = 500ms;
constexpr std::size_t kHostsAtOnce = 64;

}  // namespace

void Absence::Prepare() {
  if (!std::exchange(prepared_, true) && !replicas_.AnyMember()) scope_.Spawn(FindProof());
}

Task<> Absence::FindProof() {
  const Semaphore::Permit turn = co_await finding_.Acquire();
  proof_ = (co_await consensus_.FirstKey(layout::kDatabases)).value_or("");
}

Task<Result<bool>> Absence::IsProved(std::string name) {
  std::ignore = co_await finding_.Acquire();
  if (context_.catalog.consensus().frozen()) co_return false;
  const std::optional<DbId> held = replicas_.AnyMember();
  if (held) proof_ = layout::DatabaseKey(*held);
  if (!proof_.empty()) {
    const bool seen = !held || !replicas_.unseen().contains(*held);
    std::vector<Task<Result<io::Consensus::Value>>> reads;
    reads.push_back(consensus_.Get(proof_));
    reads.push_back(consensus_.Get(layout::kLife));
    const auto values = co_await WhenAll(std::move(reads));
    NEAP_CO_LET(const auto proof, values[0]);
    NEAP_CO_LET(const auto life, values[1]);
    // A record is never removed, so the catalog was lost or wound back.
    if (held && !proof) co_return false;
    // The short way, for a catalog on which no rebuild has ever begun.
    if (seen && proof && !life) co_return true;
  }
  NEAP_CO_LET(const Wholeness wholeness, co_await catalog::ReadWholeness(consensus_, proof_));
  if (wholeness == Wholeness::kBlank) co_return co_await NoHostHasAnything();
  if (wholeness != Wholeness::kWhole) co_return false;
  // In this order, since a rebuild may meanwhile put the database back and release its name.
  for (const std::string& key : {layout::kReserved + name, layout::NameKey(name)}) {
    NEAP_CO_LET(const auto value, co_await consensus_.Get(key));
    if (value) co_return false;
  }
  co_return true;
}

Task<bool> Absence::NoHostHasAnything() {
  const Semaphore::Permit turn = co_await asking_.Acquire();
  if (context_.runtime.Now() < ask_after_) co_return none_has_anything_;
  std::vector<NodeName> hosts;
  for (const auto& [name, node] : context_.directory.nodes()) {
    if (node.role == catalog::Role::kHost) hosts.push_back(name);
  }
  // A host that has come to a lost catalog with an empty folder knows only those that started
  // since.
  none_has_anything_ = hosts.size() >= context_.directory.settings().ReplicasOfNew();
  if (none_has_anything_) {
    const Result<> none = co_await ForEach(
        hosts.size(), kHostsAtOnce, [&](std::size_t i) { return CheckHasNothing(hosts[i]); });
    none_has_anything_ = none.has_value();
  }
  ask_after_ = context_.runtime.Now() + kAskPause;
  co_return none_has_anything_;
}

Task<Result<>> Absence::CheckHasNothing(NodeName host) {
  NEAP_CO_LET(const HostReport report, co_await context_.Call(host, DescribeHost{}, kAskLimit));
  if (report.replicas == 0 && !report.has_unread_folder) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "{} may have a database", host);
}

}  // namespace neap::host
