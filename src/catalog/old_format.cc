#include "catalog/old_format.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "catalog/catalog.h"
#include "catalog/folder_history.h"
#include "catalog/layout.h"
#include "catalog/records.h"
#include "catalog/wholeness.h"
#include "io/patience.h"

namespace neap::catalog {
namespace {

constexpr std::size_t kNodesAtOnce = 64;

Task<Result<std::optional<Format>>> ReadFormatKey(io::Consensus& consensus) {
  NEAP_CO_LET(const auto value, co_await consensus.Get(layout::kFormat));
  if (!value) co_return std::nullopt;
  co_return layout::FromValue<Format>(layout::kFormat, *value);
}

std::optional<Node> ListedIn(const io::Consensus::Item& item) {
  auto node = layout::FromValue<std::optional<Node>>(item.key, item.value.value_or(""));
  return node && node->has_value() && !(*node)->removed ? *std::move(node) : std::nullopt;
}

bool IsListed(const io::Consensus::Item& item) { return ListedIn(item).has_value(); }

// Versions 0.3 to 0.5 noted each start a second time, at the end of a list of these.
struct Tenure {
  struct Process {
    std::uint64_t kernel = 0;
    std::uint64_t token = 0;
  };

  Start start;
  Process process;
  std::vector<Seat> seats;
};

Task<Result<bool>> HasTenure(io::Consensus& consensus, NodeName host, Start start) {
  const std::string key = layout::kTenures + host;
  NEAP_CO_LET(const auto value, co_await consensus.Get(key));
  if (!value) co_return false;
  NEAP_CO_LET(const auto tenures, layout::FromValue<std::vector<Tenure>>(key, *value));
  co_return !tenures.empty() && tenures.back().start.series == start.series &&
      tenures.back().start.number == start.number;
}

}  // namespace

std::string DescribeOldFormat(std::string_view what, Format format, std::string_view remedy) {
  std::string text = fmt::format(
      "{} is at format {}, and this version of Neap runs only at format {} or later. {}", what,
      NumberOf(format), NumberOf(kOldestLiveFormat), remedy);
  if (format >= Format::kV3) {
    text +=
        ". Or, with no outage, first put version 0.5 on every node and run its `neap upgrade "
        "--finish`";
  }
  return text;
}

Failure NeedsMigration(std::string_view what, Format format) {
  constexpr std::string_view kRemedy =
      "Stop every host and worker, and run `neap upgrade --offline`";
  return Fail(ErrorKind::kInvalid, "{}", DescribeOldFormat(what, format, kRemedy));
}

// Format 1 has no key. At any other a node stores the format before it registers, so the key is
// read again after the nodes.
Task<Result<std::optional<Format>>> ReadFormat(io::Consensus& consensus) {
  NEAP_CO_LET(std::optional<Format> format, co_await ReadFormatKey(consensus));
  if (format) co_return format;
  NEAP_CO_LET(const auto nodes, co_await consensus.List(layout::kNodes));
  if (std::ranges::none_of(nodes.items, IsListed)) co_return std::nullopt;
  NEAP_CO_LET(format, co_await ReadFormatKey(consensus));
  co_return format.value_or(Format::kV1);
}

Task<Result<>> CheckNotOld(io::Consensus& consensus) {
  NEAP_CO_LET(const std::optional<Format> format, co_await ReadFormat(consensus));
  if (!format || *format >= kOldestLiveFormat) co_return {};
  // An earlier release's worker gives a lost catalog the format that its cluster began with.
  NEAP_CO_LET(const auto nodes, co_await consensus.List(layout::kNodes));
  NEAP_CO_LET(const Wholeness wholeness, co_await ReadWholeness(consensus));
  const auto is_host = [](const io::Consensus::Item& item) {
    const std::optional<Node> node = ListedIn(item);
    return node && node->role == Role::kHost;
  };
  if (wholeness != Wholeness::kWhole && std::ranges::none_of(nodes.items, is_host)) co_return {};
  co_return NeedsMigration("the catalog", *format);
}

Task<Result<>> AwaitNotOld(io::Runtime& runtime, io::Consensus& consensus) {
  bool warned = false;
  for (io::Patience patience(runtime, 100ms, 2s);; co_await patience.Pause()) {
    const Result<> checked = co_await CheckNotOld(consensus);
    if (checked || checked.error().kind == ErrorKind::kInvalid) co_return checked;
    if (!std::exchange(warned, true))
      spdlog::warn("cannot register yet: {}", checked.error().message);
  }
}

Task<Result<std::optional<Format>>> ReadMigratedFormat(io::Consensus& consensus) {
  NEAP_CO_LET(const std::optional<Format> format, co_await ReadFormatKey(consensus));
  if (!format || *format < kOldestLiveFormat) co_return std::nullopt;
  NEAP_CO_TRY(CheckReadable(*format));
  for (const char* mark : {layout::kUpgraded, io::kRebuiltKey}) {
    NEAP_CO_LET(const auto value, co_await consensus.Get(mark));
    if (value) co_return format;
  }
  NEAP_CO_LET(const auto names, co_await consensus.List(layout::kNames));
  co_return names.items.empty() ? std::nullopt : format;
}

Task<Result<>> BarVersion01(io::Runtime& runtime, io::Consensus& consensus) {
  // In a lost one, a version would overrule the drains that the hosts recall.
  NEAP_CO_LET(const Wholeness wholeness, co_await ReadWholeness(consensus));
  if (wholeness != Wholeness::kWhole) co_return {};
  NEAP_CO_LET(const auto nodes, co_await consensus.List(layout::kNodes));
  Catalog catalog(runtime, consensus);
  co_return co_await ForEach(nodes.items.size(), kNodesAtOnce,
                             [&](std::size_t i) -> Task<Result<>> {
                               std::optional<Node> node = ListedIn(nodes.items[i]);
                               if (!node) co_return {};
                               node->version = 1;
                               co_return co_await catalog.PutBack(*std::move(node));
                             });
}

// It gives way to a later start, and looks for one when its address is listed differently. A zero
// before the port does that, and still leads to the same place.
Task<Result<>> DismissVersion02(io::Runtime& runtime, io::Consensus& consensus, NodeName host) {
  Catalog catalog(runtime, consensus);
  NEAP_CO_LET(const std::optional<Start> last, co_await catalog.LatestStart(host));
  if (!last) co_return {};
  NEAP_CO_LET(const bool later_version, co_await HasTenure(consensus, host, *last));
  if (later_version) co_return {};
  Start next = *last;
  ++next.number;
  NEAP_CO_TRY(co_await catalog.ReplaceStart(host, last, next));

  const std::string key = layout::NodeKey(host);
  NEAP_CO_LET(const auto value, co_await consensus.Get(key));
  std::optional<Node> node = ListedIn({key, value});
  if (!node) co_return {};
  const std::size_t port = node->peer.rfind(':') + 1;
  if (node->peer[port] == '0') co_return {};
  node->peer.insert(port, "0");
  io::Consensus::Item listed{key, value};
  std::vector<io::Consensus::Item> writes{{key, layout::ToValue(node)}};
  NEAP_CO_TRY(co_await consensus.Swap(std::move(listed), std::move(writes)));
  co_return {};
}

}  // namespace neap::catalog
