#include "control/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "catalog/layout.h"

namespace neap::control {
namespace {

// The n-th host in line checks on the controller every n turns, so the whole fleet sends it few
// pings, and the first live host in line is the one that takes over.
constexpr Duration kTurn = 1s;
// A new controller is busy for a time that grows with the fleet. If that got it replaced, so would
// the next be, and none would last long enough to replace a lost host.
constexpr Duration kPatiencePerNode = 25ms;
constexpr std::size_t kWitnesses = 4;
// However many hosts ask, it tries the catalog no more often while that answers.
constexpr Duration kCatalogCheckGap = 5s;

Task<Result<Usage>> Ready(Task<Usage> usage) { co_return co_await usage; }

Task<Result<rpc::Done>> Pong(Result<> fit) {
  NEAP_CO_TRY(fit);
  co_return rpc::Done{};
}

std::vector<NodeName> HostsOtherThan(const catalog::Directory& directory, const NodeName& self) {
  std::vector<NodeName> hosts;
  for (const auto& [name, node] : directory.nodes()) {
    if (node.role == catalog::Role::kHost && name != self) hosts.push_back(name);
  }
  return hosts;
}

}  // namespace

Controller::Controller(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
                       catalog::Directory& directory, NodeName self)
    : runtime_(runtime),
      catalog_(catalog),
      directory_(directory),
      self_(std::move(self)),
      dialer_(runtime, network) {
  scope_.Spawn(Run());
}

void Controller::Serve(rpc::Handlers& handlers, std::function<Task<Usage>()> usage,
                       std::function<Result<>()> fit) {
  handlers.On<Ping>([fit = std::move(fit)](rpc::Channel&, Ping) { return Pong(fit()); });
  handlers.On<GetUsage>(
      [usage = std::move(usage)](rpc::Channel&, GetUsage) { return Ready(usage()); });
}

void Controller::Attend(rpc::Handlers& handlers) {
  handlers.On<IsSilent>([this](rpc::Channel&, IsSilent asked) -> Task<Result<bool>> {
    co_return lookout_.Silent(asked.node);
  });
  handlers.On<WhereIs>([this](rpc::Channel&, WhereIs asked) -> Task<Result<WhereIs::Reply>> {
    co_return steward_ ? steward_->HostsOf(asked.name) : WhereIs::Reply{};
  });
  handlers.On<IsCutOff>([this](rpc::Channel&, IsCutOff asked) -> Task<Result<bool>> {
    if (runtime_.Now() >= catalog_check_due_ && !co_await ReachesCatalog()) co_return true;
    if (!steward_ || !steward_->MostHostsAreSilent()) co_return false;
    co_return !co_await Answers(std::move(asked.asker));
  });
  handlers.On<HostIsHot>([this](rpc::Channel&, HostIsHot hot) -> Task<Result<rpc::Done>> {
    if (steward_) steward_->OnHot(hot.host);
    co_return rpc::Done{};
  });
  handlers.On<Tip>([this](rpc::Channel&, Tip tip) -> Task<Result<rpc::Done>> {
    if (steward_) steward_->OnTip(tip.host);
    co_return rpc::Done{};
  });
}

Task<> Controller::Run() {
  while (true) {
    if (directory_.Find(self_) == nullptr) {
      co_await directory_.changed().Wait();
    } else if (directory_.controller() == self_) {
      co_await HoldOffice();
    } else {
      co_await StandBy();
    }
  }
}

Task<> Controller::HoldOffice() {
  spdlog::info("{} now does placement and repair", self_);
  steward_.emplace(runtime_, dialer_, catalog_, directory_, on_dropped_);
  while (directory_.controller() == self_ && directory_.Find(self_) != nullptr) {
    co_await directory_.changed().Wait();
  }
  steward_.reset();
  successor_ = directory_.controller();
}

std::size_t Controller::CountUnreachable() const {
  return steward_ ? steward_->map().CountUnreachable() : 0;
}

Task<> Controller::StandBy() {
  const NodeName holder = directory_.controller();
  const Uptime due = runtime_.Now() + PlaceInLine() * kTurn;
  while (runtime_.Now() < due) {
    co_await io::WaitAtMost(runtime_, due - runtime_.Now(), directory_.changed());
    if (directory_.controller() != holder) co_return;
  }
  const Uptime given_up = runtime_.Now() + std::ssize(directory_.nodes()) * kPatiencePerNode;
  for (int pings = 0; pings < 2 || (!holder.empty() && runtime_.Now() < given_up); ++pings) {
    if (pings >= 2) co_await io::Sleep(runtime_, kTurn);
    if (directory_.controller() != holder || co_await Works(holder)) co_return;
  }
  // A host that is itself cut off must not take the office from one that is not.
  const std::optional<NodeName> witness = co_await FindWitness();
  if (!witness) co_return;
  if (!holder.empty()) Rare<"control: controller replaced">();
  // Two hosts that miss only each other would take turns, and neither would last for a repair.
  const bool rivals = !holder.empty() && holder == successor_;
  (void)co_await catalog_.ReplaceController(holder, rivals ? *witness : self_);
}

// The line runs in order of name, starting after the controller's.
std::size_t Controller::PlaceInLine() const {
  const auto turn = [&](const NodeName& host) {
    return std::pair<bool, std::string_view>(host <= directory_.controller(), host);
  };
  return std::ranges::count_if(directory_.nodes(), [&](const auto& entry) {
    return entry.second.role == catalog::Role::kHost && turn(entry.first) <= turn(self_);
  });
}

Task<bool> Controller::Answers(NodeName host) {
  const catalog::Node* node = directory_.Find(host);
  if (node == nullptr) co_return false;
  co_return (co_await dialer_.Call(rpc::Peer{node->peer, host}, Ping{}, kPingLimit)).has_value();
}

Task<bool> Controller::Works(NodeName holder) {
  if (!co_await Answers(holder)) co_return false;
  const catalog::Node* node = directory_.Find(holder);
  if (node == nullptr) co_return true;
  const Result<bool> cut_off =
      co_await dialer_.Call(rpc::Peer{node->peer, holder}, IsCutOff{self_}, IsCutOff::kLimit);
  co_return !cut_off.value_or(false) || !co_await ReachesCatalog();
}

Task<bool> Controller::ReachesCatalog() {
  if (!co_await catalog_.consensus().Get(catalog::layout::kController)) co_return false;
  catalog_check_due_ = runtime_.Now() + kCatalogCheckGap;
  co_return true;
}

// If half or more of a small sample of hosts can be reached, this one included, returns one of
// those: another, if there is any.
Task<std::optional<NodeName>> Controller::FindWitness() {
  std::vector<NodeName> others = HostsOtherThan(directory_, self_);
  std::vector<NodeName> asked;
  std::vector<Task<bool>> pings;
  while (!others.empty() && pings.size() < kWitnesses) {
    std::swap(others[runtime_.random().Below(others.size())], others.back());
    pings.push_back(Answers(asked.emplace_back(others.back())));
    others.pop_back();
  }
  const std::vector<bool> answers = co_await WhenAll(std::move(pings));
  if (2 * (std::count(answers.begin(), answers.end(), true) + 1) < std::ssize(answers) + 1) {
    co_return std::nullopt;
  }
  const auto answered = std::ranges::find(answers, true);
  co_return answered == answers.end() ? self_ : asked[answered - answers.begin()];
}

}  // namespace neap::control
