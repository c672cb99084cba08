#include "catalog/directory.h"

#include <spdlog/spdlog.h>

#include "catalog/layout.h"
#include "catalog/mirror.h"

namespace neap::catalog {

Directory::Directory(io::Runtime& runtime, io::Consensus& consensus)
    : Directory(runtime, consensus, [&runtime](Format format) {
        runtime.set_format(std::max(runtime.format(), format));
      }) {}

Directory::Directory(io::Runtime& runtime, io::Consensus& consensus,
                     std::function<void(Format)> raise)
    : raise_(std::move(raise)) {
  scope_.Spawn(Mirror(runtime, consensus, layout::kDirectory,
                      {.listing = [this] { controller_.clear(); },
                       .changed = [this](const auto& item) { OnChanged(item); },
                       .listed =
                           [this] {
                             ++listings_;
                             changed_.NotifyAll();
                           }}));
}

Task<> Directory::WaitReady() {
  while (!ready()) co_await changed_.Wait();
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

void Directory::OnChanged(const io::Consensus::Item& item) {
  if (!item.value) return;
  if (const Result<> stored = Store(item.key, *item.value); !stored) {
    spdlog::error("{}", stored.error().message);
  }
  changed_.NotifyAll();
}

Result<> Directory::Store(const std::string& key, const std::string& value) {
  if (key == layout::kSettings) {
    NEAP_LET(settings_, layout::FromValue<ClusterSettings>(key, value));
  } else if (key == layout::kFormat) {
    NEAP_LET(const auto format, layout::FromValue<Format>(key, value));
    format_ = std::max(format_, format);
    NEAP_TRY(CheckReadable(format_));
    raise_(format_);
  } else if (key == layout::kPoolResumed) {
    NEAP_LET(pool_resumed_, layout::FromValue<Instant>(key, value));
  } else if (key == layout::kController) {
    NEAP_LET(controller_, layout::FromValue<NodeName>(key, value));
  } else if (key.starts_with(layout::kNodes)) {
    NEAP_LET(const auto node, layout::FromValue<std::optional<Node>>(key, value));
    const NodeName name = key.substr(std::string_view(layout::kNodes).size());
    if (node) {
      nodes_[name] = *node;
    } else {
      nodes_.erase(name);
      removed_.insert(name);
    }
    workers_.reset();
  }
  return {};
}

}  // namespace neap::catalog
