#include "host/finding/directory_copy.h"

#include <set>

#include "base/checksum.h"
#include "base/rare.h"
#include "catalog/directory.h"
#include "catalog/layout.h"
#include "catalog/wholeness.h"
#include "files/common.h"

namespace neap::host {
namespace {

namespace layout = catalog::layout;
using Item = io::Consensus::Item;

constexpr const char* kPath = "directory";
// Before a key, for a later version than the catalog's. A rebuild that did not hear from this host
// put the earlier one back, and the next rebuild needs this one.
constexpr const char* kOverruled = "overruled/";
constexpr Duration kSavePause = 5s;
// A disk that has stalled must not keep the host from learning of its peers, or telling of them.
constexpr Duration kDiskLimit = 1s;
constexpr Duration kRereadLimit = 10s;

struct Sealed {
  std::uint64_t checksum = 0;
  Bytes items;
};

Task<Result<std::vector<Item>>> Read(io::Disk& disk) {
  std::vector<std::string> paths{kPath};
  Result<std::string> read = std::move((co_await disk.ReadFiles(std::move(paths))).front());
  if (!read && read.error().kind == ErrorKind::kNotFound) co_return std::vector<Item>{};
  NEAP_CO_LET(std::string file, std::move(read));
  NEAP_CO_LET(const auto sealed, Decode<Sealed>(Bytes(std::move(file))));
  if (Checksum(sealed.items.view()) != sealed.checksum) {
    co_return Fail(ErrorKind::kDamaged, "the copy of the directory is damaged");
  }
  co_return Decode<std::vector<Item>>(sealed.items);
}

std::optional<catalog::Node> NodeIn(std::string_view value) {
  return layout::FromValue<std::optional<catalog::Node>>("", value).value_or(std::nullopt);
}

catalog::ClusterSettings SettingsIn(std::string_view value) {
  return layout::FromValue<catalog::ClusterSettings>("", value).value_or(
      catalog::ClusterSettings{});
}

bool IsRecalled(const std::string& key) {
  return key == layout::kSettings || key.starts_with(layout::kNodes);
}

std::uint64_t VersionOf(const std::string& key, std::string_view value) {
  if (value.empty()) return 0;
  if (key == layout::kSettings) return SettingsIn(value).version;
  return key.starts_with(layout::kNodes) ? NodeIn(value).value_or(catalog::Node{}).version : 0;
}

std::set<NodeName> Draining(const std::map<std::string, std::string>& values) {
  std::set<NodeName> names;
  for (const auto& [key, value] : values) {
    if (!key.starts_with(layout::kNodes)) continue;
    const std::optional<catalog::Node> node = NodeIn(value);
    if (node && node->role == catalog::Role::kHost && node->draining) names.insert(node->name);
  }
  return names;
}

}  // namespace

Task<> DirectoryCopy::Load() {
  auto items = co_await io::WithTimeout(runtime_, kDiskLimit, Read(disk_));
  read_ = items.map([this](std::vector<Item>& read) {
    for (Item& item : read) values_[std::move(item.key)] = std::move(item.value).value_or("");
  });
  tried_.Set(true);
}

// Until it succeeds, or the catalog is whole, so that no rebuild can need the copy.
Task<> DirectoryCopy::Reread() {
  co_await tried_.Get();
  while (!read_) {
    if (const auto items = co_await io::WithTimeout(runtime_, kRereadLimit, Read(disk_))) {
      for (const auto& [key, value] : *items) Merge(key, value.value_or(""));
      break;
    }
    if (co_await catalog::ReadWholeness(consensus_) == catalog::Wholeness::kWhole) break;
    Rare<"host: a rebuild may need its unread copy of the directory">();
    co_await io::Sleep(runtime_, kDiskLimit);
  }
  read_ = {};
}

// Takes from a copy that was read late what List would have kept of it.
void DirectoryCopy::Merge(const std::string& stored_key, const std::string& value) {
  const std::string key = stored_key.substr(
      stored_key.starts_with(kOverruled) ? std::string_view(kOverruled).size() : 0);
  if (!IsRecalled(key)) return;
  if (!values_.try_emplace(key, value).second &&
      VersionOf(key, value) > VersionOf(key, Latest(key)))
    values_[kOverruled + key] = value;
}

Task<Result<io::Consensus::Listing>> DirectoryCopy::List() {
  if (!std::exchange(loaded_, true)) co_await Load();
  if (const auto edition = values_.find(layout::kEdition); edition != values_.end()) {
    const Item known{edition->first, edition->second};
    NEAP_CO_LET(auto listing, co_await catalog::ListSome(consensus_, {layout::kController}));
    if (listing.items.front().value == known.value) {
      Rare<"host: its copy of the directory was current">();
      for (const auto& [key, value] : values_) listing.items.push_back({key, value});
      co_return listing;
    }
  }
  NEAP_CO_LET(auto listing, co_await consensus_.List(layout::kDirectory));
  // A catalog that was lost is rebuilt from what the hosts remember, and nothing else has these.
  std::set<std::string> listed;
  for (const Item& item : listing.items) listed.insert(item.key);
  for (const auto& [key, value] : values_) {
    if (IsRecalled(key) && !listed.contains(key)) listing.items.push_back({key, value});
  }
  if (listing.items.size() > listed.size()) drains_ = Draining(values_);
  // All at once, lest a part of it be saved under its edition.
  std::map<std::string, std::string> before = std::exchange(values_, {});
  for (const auto& [key, value] : before) {
    if (key.starts_with(kOverruled)) values_[key] = value;
  }
  for (const Item& item : listing.items) {
    if (item.value) KeepIfOverruled(item.key, before[item.key], *item.value);
    OnChanged(item);
  }
  co_return listing;
}

void DirectoryCopy::KeepIfOverruled(const std::string& key, const std::string& before,
                                    const std::string& after) {
  if (before.empty() || before == after) return;
  const auto kept = values_.extract(kOverruled + key);
  const std::string& latest = kept ? kept.mapped() : before;
  if (VersionOf(key, latest) > VersionOf(key, after)) values_[kOverruled + key] = latest;
}

std::string DirectoryCopy::Latest(const std::string& key) const {
  auto found = values_.find(kOverruled + key);
  if (found == values_.end()) found = values_.find(key);
  return found == values_.end() ? "" : found->second;
}

std::optional<catalog::Node> DirectoryCopy::Recall(const NodeName& node) const {
  return NodeIn(Latest(layout::NodeKey(node)));
}

ClusterReport DirectoryCopy::Recall() const {
  ClusterReport report{.settings = SettingsIn(Latest(layout::kSettings)),
                       .format = runtime_.format()};
  report.unsaved = saved_orders_ < orders_;
  for (const auto& [key, value] : values_) {
    if (!key.starts_with(layout::kNodes)) continue;
    const NodeName name = key.substr(std::string_view(layout::kNodes).size());
    catalog::Node node = Recall(name).value_or(catalog::Node{.name = name, .removed = true});
    node.draining |= node.version == 0 && drains_.contains(name);
    report.nodes.push_back(std::move(node));
  }
  return report;
}

void DirectoryCopy::OnChanged(const Item& item) {
  if (item.key == layout::kController || !item.value || values_[item.key] == item.value) return;
  const std::string before = std::exchange(values_[item.key], *item.value);
  KeepIfOverruled(item.key, before, *item.value);
  // A node that is new registers again by itself, and thousands may be starting.
  const bool known = !before.empty() || VersionOf(item.key, *item.value) > 0;
  if (item.key == layout::kSettings || (known && item.key.starts_with(layout::kNodes))) ++orders_;
  unsaved_ = true;
  changed_.NotifyAll();
}

Task<> DirectoryCopy::Keep() {
  co_await Reread();
  while (true) {
    while (!unsaved_) co_await changed_.Wait();
    for (const Uptime due = runtime_.Now() + kSavePause;
         orders_ == saved_orders_ && runtime_.Now() < due;) {
      co_await io::WaitAtMost(runtime_, due - runtime_.Now(), changed_);
    }
    const std::uint64_t orders = orders_;
    std::vector<Item> items;
    items.reserve(values_.size());
    for (const auto& [key, value] : values_) items.push_back({key, value});
    const Bytes encoded(Encode(items));
    unsaved_ = false;
    const Bytes file(Encode(Sealed{Checksum(encoded.view()), encoded}));
    if (co_await files::ReplaceFile(disk_, kPath, file, io::Lane::kBulk)) {
      saved_orders_ = orders;
      saved_.NotifyAll();
    } else {
      unsaved_ = true;
      co_await io::Sleep(runtime_, kSavePause);
    }
  }
}

Task<> DirectoryCopy::Saved() {
  const std::uint64_t orders = orders_;
  for (const Uptime until = runtime_.Now() + kDiskLimit;
       saved_orders_ < orders && runtime_.Now() < until;) {
    co_await io::WaitAtMost(runtime_, until - runtime_.Now(), saved_);
  }
}

}  // namespace neap::host
