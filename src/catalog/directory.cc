#include "catalog/directory.h"

#include <spdlog/spdlog.h>

#include "catalog/layout.h"
#include "catalog/mirror.h"

namespace neap::catalog {

Directory::Directory(io::Runtime& runtime, io::Consensus& consensus) {
  scope_.Spawn(Mirror(runtime, consensus, layout::kDirectory,
                      {.listing = [this] { OnListing(); },
                       .changed = [this](const auto& item) { OnChanged(item); },
                       .listed = [this] { OnListed(); }}));
}

Task<> Directory::WaitReady() {
  while (!ready_) co_await changed_.Wait();
}

const Node* Directory::Find(const NodeName& name) const {
  const auto found = nodes_.find(name);
  return found == nodes_.end() ? nullptr : &found->second;
}

const std::vector<Address>& Directory::workers() const {
  if (!workers_) {
    workers_.emplace();
    for (const auto& [name, node] : nodes_) {
      if (node.role == Role::kWorker) workers_->push_back(node.peer);
    }
  }
  return *workers_;
}

void Directory::OnListing() {
  for (const auto& [name, node] : nodes_) unlisted_.insert(name);
  settings_listed_ = false;
  controller_.clear();
}

void Directory::OnChanged(const io::Consensus::Item& item) {
  if (item.value) {
    if (const auto stored = Store(item.key, *item.value); !stored) {
      spdlog::error("{}", stored.error().message);
    }
  } else if (item.key.starts_with(layout::kNodes)) {
    nodes_.erase(item.key.substr(std::string_view(layout::kNodes).size()));
  }
  workers_.reset();
  changed_.NotifyAll();
}

Result<> Directory::Store(const std::string& key, const std::string& value) {
  if (key == layout::kSettings) {
    NEAP_LET(settings_, layout::FromValue<ClusterSettings>(key, value));
    settings_listed_ = true;
  } else if (key == layout::kController) {
    NEAP_LET(controller_, layout::FromValue<NodeName>(key, value));
  } else if (key.starts_with(layout::kNodes)) {
    NEAP_LET(const Node node, layout::FromValue<Node>(key, value));
    unlisted_.erase(node.name);
    nodes_[node.name] = node;
  }
  return {};
}

void Directory::OnListed() {
  // Setting up a cluster stores its settings, and a rebuild stores them after the nodes. Without
  // them, a missing node was lost with the catalog rather than removed from it.
  if (settings_listed_) {
    for (const NodeName& name : unlisted_) nodes_.erase(name);
  }
  unlisted_.clear();
  workers_.reset();
  ready_ = true;
  changed_.NotifyAll();
}

}  // namespace neap::catalog
