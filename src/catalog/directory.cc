#include "catalog/directory.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "catalog/layout.h"
#include "catalog/machines.h"
#include "catalog/mirror.h"

namespace neap::catalog {

Task<Result<io::Consensus::Listing>> ListSome(io::Consensus& consensus,
                                              std::vector<std::string> keys) {
  NEAP_CO_LET(auto listing, co_await consensus.List(layout::kEdition));
  listing.items.resize(1);
  std::vector<Task<Result<io::Consensus::Value>>> reads;  // They reach etcd as one call.
  reads.reserve(keys.size());
  for (const std::string& key : keys) reads.push_back(consensus.Get(key));
  auto values = co_await WhenAll(std::move(reads));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    NEAP_CO_LET(auto value, std::move(values[i]));
    listing.items.push_back({std::move(keys[i]), std::move(value)});
  }
  co_return listing;
}

Directory::Directory(io::Runtime& runtime, io::Consensus& consensus, const NodeName& self)
    : Directory(runtime, consensus, Hooks{.list = [&consensus, self] {
                  return ListSome(consensus,
                                  {layout::kFormat, layout::kSettings, layout::NodeKey(self)});
                }}) {}

Directory::Directory(io::Runtime& runtime, io::Consensus& consensus, Hooks hooks)
    : runtime_(runtime),
      consensus_(consensus),
      hooks_(std::move(hooks)),
      own_(std::make_shared<Contents>()) {
  scope_.Spawn(Mirror(runtime, consensus, layout::kDirectory,
                      {.list = hooks_.list,
                       .listing = [this] { own_->controller.clear(); },
                       .changed = [this](const auto& item) { OnChanged(item); },
                       .listed =
                           [this] {
                             ++own_->listings;
                             changed_.NotifyAll();
                           }}));
}

void Directory::Replace(Copy copy) {
  NEAP_CHECK(!own_);
  seen_ = std::move(copy);
  workers_.reset();
  changed_.NotifyAll();
}

Task<> Directory::WaitReady() {
  while (!ready()) co_await changed_.Wait();
}

Task<Result<>> Directory::Outgrown() {
  for (;; co_await changed_.Wait()) NEAP_CO_TRY(CheckReadable(seen_->format));
}

const Node* Directory::Find(const NodeName& name) const {
  const auto found = seen_->nodes.find(name);
  return found == seen_->nodes.end() ? nullptr : &found->second;
}

bool Directory::on_one_machine() const {
  return WhollyOnOneMachine(seen_->nodes, consensus_, runtime_.format());
}

const std::vector<Address>& Directory::workers() const {
  if (!workers_) {
    workers_.emplace();
    for (const auto& [name, node] : seen_->nodes) {
      if (node.role == Role::kWorker && !node.draining) workers_->push_back(node.peer);
    }
  }
  return *workers_;
}

void Directory::OnChanged(const io::Consensus::Item& item) {
  if (!item.value) return;
  if (hooks_.changed) hooks_.changed(item);
  if (const Result<> stored = Store(item.key, *item.value); !stored) {
    spdlog::error("{}", stored.error().message);
  }
  changed_.NotifyAll();
}

Result<> Directory::Store(const std::string& key, const std::string& value) {
  if (key == layout::kSettings) {
    NEAP_LET(own_->settings, layout::FromValue<ClusterSettings>(key, value));
  } else if (key == layout::kFormat) {
    NEAP_LET(const auto format, layout::FromValue<Format>(key, value));
    own_->format = std::max(own_->format, format);
    NEAP_TRY(CheckReadable(own_->format));
    hooks_.raise ? hooks_.raise(own_->format)
                 : runtime_.set_format(std::max(runtime_.format(), own_->format));
  } else if (key == layout::kPoolResumed) {
    NEAP_LET(own_->pool_resumed, layout::FromValue<Instant>(key, value));
  } else if (key == layout::kController) {
    NEAP_LET(own_->controller, layout::FromValue<NodeName>(key, value));
  } else if (key.starts_with(layout::kNodes)) {
    NEAP_LET(const auto node, layout::FromValue<std::optional<Node>>(key, value));
    const NodeName name = key.substr(std::string_view(layout::kNodes).size());
    if (node && !node->removed) {
      own_->nodes[name] = *node;
    } else {
      own_->nodes.erase(name);
      own_->removed.insert(name);
    }
    workers_.reset();
  }
  return {};
}

}  // namespace neap::catalog
