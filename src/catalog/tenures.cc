#include "catalog/tenures.h"

#include <algorithm>

#include "catalog/layout.h"

namespace neap::catalog {
namespace {

// A host that is given a new folder at each start must not fill the catalog.
constexpr std::size_t kMostKept = 16;

bool SamePlace(const Seat& one, const Seat& other) {
  return one.place != 0 && one.place == other.place;
}

bool SameFolder(const Seat& one, const Seat& other) {
  return one.folder != kUnnamedFolder && one.folder == other.folder;
}

template <class Same>
bool Any(const Tenure& one, const Tenure& other, Same same) {
  return std::ranges::find_first_of(one.seats, other.seats, same) != one.seats.end();
}

}  // namespace

Task<Result<Tenures>> ReadTenures(io::Consensus& consensus, NodeName host,
                                  std::optional<Start> latest) {
  Tenures tenures;
  if (!latest) co_return tenures;
  const std::string key = layout::kTenures + host;
  NEAP_CO_LET(const auto value, co_await consensus.Get(key));
  if (value) {
    NEAP_CO_LET(tenures, layout::FromValue<Tenures>(key, *value));
  }
  if (tenures.empty() || tenures.back().start.series != latest->series ||
      tenures.back().start.number != latest->number) {
    tenures.emplace_back();
  }
  tenures.back().start = *std::move(latest);  // It may have stopped in order.
  co_return tenures;
}

io::Consensus::Item ToItem(const NodeName& host, const Tenures& tenures) {
  return {layout::kTenures + host, layout::ToValue(tenures)};
}

bool Successor::Shares(const Tenure& other) const {
  return other.seats.empty() || Any(own, other, SameFolder) || Any(own, other, SamePlace);
}

// A word for its own address names one start, or if left in a file it would stand for all to come.
std::string Successor::WordFor(const Tenure& rival) const {
  const Start& start = rival.start;
  if (!start.peer.empty() && start.peer != own.start.peer) return start.peer;
  return fmt::format("{}/{}", own.start.peer, start.number);
}

bool Successor::HasStopped(const Tenure& other) const {
  if (other.start.peer.empty() || stopped_at == WordFor(other)) return true;
  if (own.process.kernel != 0 && own.process.kernel == other.process.kernel) {
    // It finds itself if a try to note it applied, and the answer was lost.
    return own.process == other.process || !runs(other.process.token);
  }
  if (Any(own, other, SamePlace)) return true;
  // One that told nothing of where it ran leaves only its address to go by.
  return other.start.peer == own.start.peer &&
         std::ranges::all_of(other.seats, [](const Seat& seat) { return seat.place == 0; });
}

// A folder that none of them had may be a copy of any, without its label.
Tenures Successor::Rivals(const Tenures& earlier) const {
  const bool known = std::ranges::any_of(earlier, [this](auto& other) { return Shares(other); });
  Tenures rivals = earlier;
  std::erase_if(
      rivals, [&](const Tenure& other) { return (known && !Shares(other)) || HasStopped(other); });
  return rivals;
}

Tenures Successor::Bequest(Tenures earlier, bool keep_rivals) const {
  for (Tenure& other : earlier) {
    if (HasStopped(other)) other.start.peer.clear();
  }
  std::erase_if(earlier, [&](const Tenure& other) {
    return Shares(other) && (other.start.peer.empty() || !keep_rivals);
  });
  if (earlier.size() >= kMostKept) {
    earlier.erase(std::ranges::min_element(earlier, {},
                                           [](auto& other) { return !other.start.peer.empty(); }));
  }
  return earlier;
}

}  // namespace neap::catalog
