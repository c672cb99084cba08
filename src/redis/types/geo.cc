// The commands that see a sorted set as places.
#include <cmath>
#include <deque>

#include "redis/types/common.h"
#include "redis/types/globe.h"

namespace neap::redis {
namespace {

using globe::Place;

constexpr std::size_t kPlaceCost = 256;
// Of a place's coordinates, distance and hash in a reply.
constexpr std::size_t kPlaceBytes = 128;

Task<> Pace(Call& call) {
  call.meter.Spend(kPlaceCost);
  if (call.meter.MustRest()) co_await call.meter.Rest();
}

Result<Place> ToPlace(Args words) {
  Place place;
  NEAP_LET(place.longitude, ToDouble(words[0]));
  NEAP_LET(place.latitude, ToDouble(words[1]));
  if (place.on_map()) return place;
  return Fail(ErrorKind::kInvalid, "ERR invalid longitude,latitude pair {:f},{:f}", place.longitude,
              place.latitude);
}

Result<double> MetresIn(std::string_view unit) {
  if (IsWord(unit, "m")) return 1;
  if (IsWord(unit, "km")) return 1000;
  if (IsWord(unit, "ft")) return 0.3048;
  if (IsWord(unit, "mi")) return 1609.34;
  return Refusal("ERR unsupported unit provided. please use M, KM, FT, MI");
}

void ReplyDistance(Call& call, double distance) {
  call.reply.Bulk(fmt::format("{:.4f}", distance));
}

void ReplyPlace(Call& call, Place place) {
  call.reply.Array(2);
  call.reply.Decimal(FormatFloat(place.longitude));
  call.reply.Decimal(FormatFloat(place.latitude));
}

Task<Result<>> Add(Call& call) {
  Args words = call.args.subspan(2);
  bool only_new = false;
  bool only_existing = false;
  bool counts_changes = false;
  for (; !words.empty(); words = words.subspan(1)) {
    bool* const flag = IsWord(words[0], "nx")   ? &only_new
                       : IsWord(words[0], "xx") ? &only_existing
                       : IsWord(words[0], "ch") ? &counts_changes
                                                : nullptr;
    if (flag == nullptr) break;
    *flag = true;
  }
  if (words.empty() || words.size() % 3 != 0 || (only_new && only_existing))
    co_return SyntaxError();
  for (std::size_t i = 0; i < words.size(); i += 3) {
    co_await Pace(call);
    NEAP_CO_TRY(ToPlace(words.subspan(i)));
  }
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  std::size_t counted = 0;
  for (; !words.empty(); words = words.subspan(3)) {
    NEAP_CO_LET(const Place place, ToPlace(words));
    const Scored scored{words[2], static_cast<double>(place.Hash())};
    NEAP_CO_LET(const auto old,
                co_await (only_existing ? set.ScoreOf(words[2]) : set.ScoreToReplace(words[2])));
    if (old) set.Touch();
    if (scored.score == old || (old ? only_new : only_existing)) continue;
    NEAP_CO_TRY(co_await set.Put(scored, old));
    if (!old || counts_changes) ++counted;
  }
  call.reply.Integer(counted);
  co_return co_await set.Save();
}

template <bool InLetters>
Task<Result<>> Locate(Call& call) {
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  call.reply.Array(call.args.size() - 2);
  for (const std::string_view member : call.args.subspan(2)) {
    NEAP_CO_LET(const auto score, co_await set.ScoreOf(member));
    if (!call.Fits(kPlaceBytes)) break;
    if (!score) {
      InLetters ? call.reply.Null() : call.reply.NullArray();
    } else {
      const Place place = Place::Of(*score);
      InLetters ? call.reply.Bulk(place.Letters()) : ReplyPlace(call, place);
    }
  }
  co_return {};
}

Task<Result<>> Distance(Call& call) {
  if (call.args.size() > 5) co_return SyntaxError();
  NEAP_CO_LET(const double unit, MetresIn(call.args.size() == 5 ? call.args[4] : "m"));
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  NEAP_CO_LET(const auto from, co_await set.ScoreOf(call.args[2]));
  NEAP_CO_LET(const auto to, co_await set.ScoreOf(call.args[3]));
  if (from && to) {
    ReplyDistance(call, Place::Of(*from).MetresTo(Place::Of(*to)) / unit);
  } else {
    call.reply.Null();
  }
  co_return {};
}

// ---- Searches

// How a command gives its centre. Only kSearch has boxes.
enum class Form : std::uint8_t { kRadius, kRadiusByMember, kSearch };

struct Search {
  // These two take the lengths, and then their unit.
  Result<> ParseCircle(Args words) {
    NEAP_LET(const double radius, ToDouble(words[0], "ERR need numeric radius"));
    if (radius < 0) return Refusal("ERR radius cannot be negative");
    NEAP_LET(unit, MetresIn(words[1]));
    area.half_width = radius * unit;
    by_radius = true;
    return {};
  }
  Result<> ParseBox(Args words) {
    NEAP_LET(const double width, ToDouble(words[0], "ERR need numeric width"));
    NEAP_LET(const double height, ToDouble(words[1], "ERR need numeric height"));
    if (width < 0 || height < 0) return Refusal("ERR height or width cannot be negative");
    NEAP_LET(unit, MetresIn(words[2]));
    area.half_width = width * unit / 2;
    area.half_height = height * unit / 2;
    return {};
  }
  [[nodiscard]] int details() const {
    return int{with_distance} + int{with_hash} + int{with_place};
  }

  globe::Area area;
  double unit = 1;
  std::optional<std::string_view> from_member;
  bool from_place = false;
  bool by_radius = false;
  std::optional<Direction> order;
  std::optional<std::uint64_t> count;
  bool any = false;  // The first that are found will do.
  bool with_distance = false;
  bool with_hash = false;
  bool with_place = false;
  std::optional<std::string_view> destination;
  bool stores_distance = false;
};

// Returns how many words it has.
Result<std::size_t> ParseOption(Args words, Form form, bool may_store, Search& search) {
  std::size_t size = 0;
  const auto is = [&](std::string_view name, std::size_t arguments = 0) {
    size = 1 + arguments;
    return size <= words.size() && IsWord(words[0], name);
  };
  const bool modern = form == Form::kSearch;
  if (is("withdist")) {
    search.with_distance = true;
  } else if (is("withhash")) {
    search.with_hash = true;
  } else if (is("withcoord")) {
    search.with_place = true;
  } else if (is("any")) {
    search.any = true;
  } else if (is("asc") || is("desc")) {
    search.order = is("asc") ? Direction::kUp : Direction::kDown;
  } else if (is("count", 1)) {
    NEAP_LET(const std::int64_t count, ToInteger(words[1]));
    if (count <= 0) return Refusal("ERR COUNT must be > 0");
    search.count = count;
  } else if (may_store && !modern && (is("store", 1) || is("storedist", 1))) {
    if (words[1].size() > engine::kMaxKeyBytes) return collections::KeyTooLong();
    search.destination = words[1];
    search.stores_distance = is("storedist", 1);
  } else if (may_store && modern && is("storedist")) {
    search.stores_distance = true;
  } else if (modern && !search.from_place && is("frommember", 1)) {
    search.from_member = words[1];
  } else if (modern && !search.from_member && is("fromlonlat", 2)) {
    NEAP_LET(search.area.centre, ToPlace(words.subspan(1)));
    search.from_place = true;
  } else if (modern && !search.area.half_height && is("byradius", 2)) {
    NEAP_TRY(search.ParseCircle(words.subspan(1)));
  } else if (modern && !search.by_radius && is("bybox", 3)) {
    NEAP_TRY(search.ParseBox(words.subspan(1)));
  } else {
    return SyntaxError();
  }
  return size;
}

Result<Search> ParseSearch(Args args, Form form, bool may_store) {
  Search search;
  Args words = args.subspan(2);
  if (form == Form::kRadius) {
    NEAP_LET(search.area.centre, ToPlace(words));
    search.from_place = true;
    words = words.subspan(2);
  } else if (form == Form::kRadiusByMember) {
    search.from_member = words[0];
    words = words.subspan(1);
  } else if (may_store) {
    search.destination = args[1];
    words = words.subspan(1);
  }
  if (form != Form::kSearch) {
    NEAP_TRY(search.ParseCircle(words));
    words = words.subspan(2);
  }
  while (!words.empty()) {
    NEAP_LET(const std::size_t size, ParseOption(words, form, may_store, search));
    words = words.subspan(size);
  }
  if (search.destination && search.details() > 0) {
    return Fail(ErrorKind::kInvalid,
                "ERR {} is not compatible with WITHDIST, WITHHASH and WITHCOORD options",
                form == Form::kSearch ? "GEOSEARCHSTORE" : "STORE option in GEORADIUS");
  }
  const auto lacks = [args](std::string_view options) {
    return Fail(ErrorKind::kInvalid, "ERR exactly one of {} can be specified for {}", options,
                args[0]);
  };
  if (!search.from_member && !search.from_place) return lacks("FROMMEMBER or FROMLONLAT");
  if (!search.by_radius && !search.area.half_height) return lacks("BYRADIUS and BYBOX");
  if (search.any && !search.count) return Refusal("ERR the ANY argument requires COUNT argument");
  if (search.count && !search.any && !search.order) search.order = Direction::kUp;
  return search;
}

struct Match {
  double place_in_order = 0;
  Scored scored;
  double distance = 0;  // In the search's unit.

  bool operator<(const Match& other) const { return place_in_order < other.place_in_order; }
};

// They are kept in a heap, which can be sorted a little at a time.
Task<Result<std::deque<Match>>> Find(Call& call, SortedSet& set, const Search& search,
                                     collections::Arena& arena) {
  std::deque<Match> matches;
  const std::uint64_t most = search.count.value_or(UINT64_MAX);
  const auto wants_more = [&] { return !search.any || matches.size() < most; };
  const auto visit = [&](const Scored& scored) {
    call.meter.Spend(kPlaceCost);
    const std::optional<double> metres = search.area.MetresTo(Place::Of(scored.score));
    if (!metres || !search.area.Reaches(globe::HashOf(scored.score))) return true;
    Match match{scored.score, scored, *metres / search.unit};
    if (search.order) match.place_in_order = search.order == Direction::kUp ? *metres : -*metres;
    if (matches.size() == most) {
      if (!(match < matches.front())) return true;
      std::pop_heap(matches.begin(), matches.end());
      matches.pop_back();
    }
    match.scored.member = arena.Keep(scored.member);
    matches.push_back(match);
    std::push_heap(matches.begin(), matches.end());
    return arena.Pay(sizeof(Match)) && wants_more();
  };
  for (const auto& [first, end] : search.area.Cover()) {
    if (!wants_more()) break;
    Ranks ranks;
    NEAP_CO_LET(ranks.first, co_await set.RankOf({{}, static_cast<double>(first)}));
    NEAP_CO_LET(ranks.end, co_await set.RankOf({{}, static_cast<double>(end)}));
    if (ranks.size() > 0) NEAP_CO_TRY(co_await set.ForEach(ranks, Direction::kUp, visit));
  }
  for (auto end = matches.end(); end != matches.begin(); --end) {
    co_await Pace(call);
    std::pop_heap(matches.begin(), end);
  }
  co_return matches;
}

Task<> ReplyMatches(Call& call, const Search& search, const std::deque<Match>& matches) {
  call.reply.Array(matches.size());
  for (const auto& [order, scored, distance] : matches) {
    co_await Pace(call);
    if (search.details() > 0) call.reply.Array(1 + search.details());
    if (!call.ReplyBytes(scored.member) || !call.Fits(kPlaceBytes)) break;
    if (search.with_distance) ReplyDistance(call, distance);
    if (search.with_hash) call.reply.Integer(globe::HashOf(scored.score));
    if (search.with_place) ReplyPlace(call, Place::Of(scored.score));
  }
}

Task<Result<>> Serve(Call& call, Form form, bool may_store) {
  const std::string_view source = call.args[form == Form::kSearch && may_store ? 2 : 1];
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, source));
  NEAP_CO_LET(Search search, ParseSearch(call.args, form, may_store));
  if (search.from_member && set.existed()) {
    NEAP_CO_LET(const auto score, co_await set.ScoreOf(*search.from_member));
    if (!score) co_return Refusal("ERR could not decode requested zset member");
    search.area.centre = Place::Of(*score);
  }
  collections::Arena arena(call.meter);
  NEAP_CO_LET(const auto matches, co_await Find(call, set, search, arena));
  if (!search.destination) {
    co_await ReplyMatches(call, search, matches);
    co_return {};
  }
  NEAP_CO_LET(SortedSet stored,
              co_await Replace<SortedSet>(call, *search.destination, Type::kSortedSet));
  for (const Match& match : matches) {
    const double score = search.stores_distance ? match.distance : match.scored.score;
    NEAP_CO_TRY(co_await stored.Put({match.scored.member, score}, std::nullopt));
  }
  call.reply.Integer(stored.size());
  co_return co_await stored.Save();
}

template <Form Given, bool MayStore>
Task<Result<>> SearchBy(Call& call) {
  return Serve(call, Given, MayStore);
}

}  // namespace

std::span<const DataCommand> GeoCommands() {
  using enum Access;
  using enum Form;
  constexpr Keys kOne = Keys::kFirst;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"geoadd", -5, kGrow, kOne}, Add},
      {{"geopos", -2, kRead, kOne}, Locate<false>},
      {{"geohash", -2, kRead, kOne}, Locate<true>},
      {{"geodist", -4, kRead, kOne}, Distance},
      {{"geosearch", -7, kRead, kOne}, SearchBy<kSearch, false>},
      {{"geosearchstore", -8, kGrow, Keys::kFirstTwo}, SearchBy<kSearch, true>},
      {{"georadius", -6, kGrow, kOne}, SearchBy<kRadius, true>},
      {{"georadius_ro", -6, kRead, kOne}, SearchBy<kRadius, false>},
      {{"georadiusbymember", -5, kGrow, kOne}, SearchBy<kRadiusByMember, true>},
      {{"georadiusbymember_ro", -5, kRead, kOne}, SearchBy<kRadiusByMember, false>},
  });
  return kCommands;
}

}  // namespace neap::redis
