#include "model/parse.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <unordered_map>
#include <utility>

#include "model/fields.h"
#include "model/invent.h"

namespace neap::model {
namespace {

// These keep every time and size far inside 64 bits, and a run inside a server's memory.
constexpr double kLongestInterval = 366 * 86400;
constexpr double kMostIntervals = 10000;
constexpr double kMostBytes = 1e18;
constexpr double kMostSlices = 5e7;
constexpr double kMostFamilies = 1e7;
constexpr double kMostTurnover = 500;
constexpr double kMostBursts = 1e8;
constexpr double kHostJobs = 32;  // As in pool::Client.
constexpr Fields::Range kTime{0, kMostIntervals};
constexpr Fields::Range kShare{0, 1};
constexpr Fields::Range kIntervalFactor{0.01, 100};

Writes ReadWrites(Fields& fields) {
  Writes writes{static_cast<double>(fields.Size("write_bytes_per_s", {0, kMostBytes}, 0))};
  if (fields.Has("ttl_s"))
    writes.ttl = Scale(1s, fields.Number("ttl_s", {0.001, 100 * kLongestInterval}));
  return writes;
}

std::vector<GivenSlice> ReadSlices(Fields& fields) {
  constexpr std::array kMost = {1.0 * UINT32_MAX, kMostBytes / 1e5, kMostIntervals, 2.0, 1.0};
  std::vector<GivenSlice> slices;
  for (const nlohmann::json& row : fields.List("slices")) {
    std::array<double, kMost.size()> cells{};
    bool sound = row.is_array() && row.size() >= 3 && row.size() <= cells.size();
    for (std::size_t i = 0; sound && i < row.size(); ++i) {
      cells[i] = row[i].is_number() ? row[i].get<double>() : -1;
      sound = cells[i] >= 0 && cells[i] <= kMost[i];
    }
    if (!sound) {
      fields.Reject("slices", "must list [number, bytes, age] or [number, bytes, age, pace, step]");
      return {};
    }
    slices.push_back({static_cast<std::uint32_t>(cells[0]), static_cast<std::uint64_t>(cells[1]),
                      cells[2], static_cast<GivenSlice::Pace>(static_cast<int>(cells[3])),
                      cells[4]});
  }
  return slices;
}

void ReadSeeds(Fields& fields, schedule::Identity& identity) {
  if (!fields.Has("seeds")) return;
  const auto seeds = fields.List("seeds");
  if (seeds.size() != 2 || !std::ranges::all_of(seeds, &nlohmann::json::is_number_unsigned))
    return fields.Reject("seeds", "must list two whole numbers");
  identity = {seeds[0], seeds[1]};
}

class Parser {
 public:
  explicit Parser(std::uint64_t seed) : random_(seed) {}

  Result<Scenario> Read(const nlohmann::json& json) {
    Fields top(json, "");
    top.Text("description", "");
    scenario_.interval = Scale(1s, top.Number("interval_s", {1, kLongestInterval}));
    scenario_.intervals = top.Count("intervals", {1, kMostIntervals});
    if (top.Has("start_s"))
      scenario_.start = Instant{} + Scale(1s, top.Number("start_s", {0, 1e11}));
    scenario_.slice_bytes = top.Size("slice_bytes", {1, kMostBytes}, kGiB);
    scenario_.charge_bursts = top.Flag("charge_bursts");
    Fields pool = top.Object("pool");
    scenario_.workers = pool.Count("workers", {1, 1e6});
    scenario_.headroom = pool.Number("headroom", {0.001, 1e6});
    if (pool.Has("slots")) scenario_.limits = {.slots = pool.Count("slots", {1, 1024})};
    scenario_.advice = {pool.Number("lying", kShare, 0), pool.Number("silent", kShare, 0),
                        pool.Number("restarts", {0, 1000}, 0)};
    if (pool.Has("office_hours")) NEAP_TRY(ReadHours(pool.Object("office_hours")));
    if (top.Has("hosts")) NEAP_TRY(ReadHosts(top.Object("hosts")));
    std::optional<Fields> fleet;
    if (top.Has("fleet")) fleet.emplace(top.Object("fleet"));
    const auto families = top.List("families");
    const auto events = top.List("events");
    if (!fleet && families.empty()) top.Reject("families", "must list some, or give a fleet");
    NEAP_TRY(top.Finish());
    NEAP_TRY(pool.Finish());

    if (fleet) NEAP_TRY(ReadFleet(*fleet));
    NEAP_TRY(ReadEach(families, "families", &Parser::ReadFamily));
    NEAP_TRY(ResolveClones());
    NEAP_TRY(CheckSize());
    BandClones(scenario_);
    NEAP_TRY(ReadEach(events, "events", &Parser::ReadEvent));
    NEAP_TRY(CheckSums());
    return std::move(scenario_);
  }

 private:
  Result<> ReadEach(std::span<const nlohmann::json> list, std::string_view name,
                    void (Parser::*read)(Fields&)) {
    for (std::size_t i = 0; i < list.size(); ++i) {
      Fields fields(list[i], fmt::format("{}[{}]", name, i));
      (this->*read)(fields);
      NEAP_TRY(fields.Finish());
    }
    return {};
  }

  Result<> ReadHours(Fields fields) {
    const std::string text = fields.Text("hours");
    const double speed = fields.Number("speed", kShare, 0);
    const std::string time_zone = fields.Text("time_zone", "UTC");
    const Duration day = Scale(1s, fields.Number("day_s", {0.1, 86400}, 86400));
    NEAP_TRY(fields.Finish());
    NEAP_LET(schedule::OfficeHours hours, schedule::ParseOfficeHours(text));
    hours.speed = speed;
    hours.time_zone = time_zone;
    hours.day = day;
    NEAP_LET(scenario_.clock, schedule::PoolClock::For(std::move(hours)));
    if (schedule::Timeline(scenario_.interval, &*scenario_.clock).keeps_hours()) return {};
    return Fail(ErrorKind::kInvalid, "pool.office_hours can take up over half of an interval");
  }

  Result<> ReadHosts(Fields fields) {
    scenario_.hosts = {fields.Count("count", {1, 1e6}), fields.Count("jobs", {1, 1e6}, kHostJobs),
                       static_cast<double>(fields.Size("bytes_per_s", {0, kMostBytes}, 0))};
    return fields.Finish();
  }

  Result<> ReadFleet(Fields& fields) {
    FleetShape shape;
    shape.databases = fields.Count("databases", {1, kMostFamilies});
    shape.families = fields.Count("families", {1, std::floor(kMostFamilies / shape.databases)}, 1);
    shape.clones = fields.Count("clones", {0, shape.databases - 1.0}, 0);
    shape.templates = fields.Count("templates", {0, 1.0 * shape.databases - shape.clones}, 0);
    shape.bytes = fields.Size("bytes", {1, kMostBytes});
    shape.sigma = fields.Number("sigma", {0, 10}, 0);
    shape.age = fields.Number("age", kTime, 0);
    shape.age_spread = fields.Number("age_spread", kTime, fields.Has("age") ? 0 : 1);
    if (fields.Has("intervals")) shape.intervals.clear();
    for (const nlohmann::json& each : fields.List("intervals")) {
      shape.intervals.push_back(each.is_number() ? each.get<double>() : 0);
    }
    if (shape.intervals.empty() || std::ranges::min(shape.intervals) < kIntervalFactor.least ||
        std::ranges::max(shape.intervals) > 1) {
      fields.Reject("intervals", "must list numbers from 0.01 to 1");
    }
    const Writes writes = ReadWrites(fields);
    NEAP_TRY(fields.Finish());
    AddFleet(scenario_, shape, random_);
    for (std::uint32_t i = 0; i < scenario_.families.size(); ++i) {
      Family& family = scenario_.families[i];
      family.writes = {
          writes.bytes_per_s * static_cast<double>(family.bytes) / static_cast<double>(shape.bytes),
          writes.ttl};
      databases_.emplace(scenario_.databases[family.db].name, family.db);
      families_.emplace(std::pair(family.db, family.name), i);
    }
    return {};
  }

  void ReadFamily(Fields& fields) {
    const auto [entry, added] = databases_.emplace(fields.Text("db"), scenario_.databases.size());
    if (added) scenario_.databases.push_back(NamedDatabase(entry->first));
    Family family{.db = entry->second,
                  .name = fields.Text("cf"),
                  .writes = ReadWrites(fields),
                  .slices = ReadSlices(fields)};
    if (family.slices.empty()) {
      family.bytes = fields.Size("bytes", {0, kMostBytes});
      family.age = fields.Number("age", kTime);
    }
    for (const GivenSlice& slice : family.slices) family.bytes += slice.bytes;
    ReadSeeds(fields, scenario_.databases[family.db].identity);
    if (!families_.emplace(std::pair(family.db, family.name), scenario_.families.size()).second) {
      fields.Reject("cf", fmt::format("'{}' of '{}' is listed twice", family.name, entry->first));
    }
    double& interval = scenario_.databases[family.db].interval;
    interval = fields.Number("interval", {kIntervalFactor.least, 1}, interval);
    if (const std::string source = fields.Text("clone_of", ""); !source.empty()) {
      if (sources_.emplace(family.db, source).first->second != source) {
        fields.Reject("clone_of", "differs from that of the database's other families");
      }
    }
    scenario_.families.push_back(std::move(family));
  }

  // A clone of a clone has the first source's phases.
  Result<> ResolveClones() {
    for (const auto& [clone, first_source] : sources_) {
      const std::string& name = scenario_.databases[clone].name;
      std::uint32_t root = clone;
      for (std::size_t steps = 0; sources_.contains(root); ++steps) {
        const auto source = databases_.find(sources_[root]);
        if (source == databases_.end()) {
          return Fail(ErrorKind::kInvalid, "clone_of names '{}', which has no families",
                      sources_[root]);
        }
        if (steps == sources_.size()) {
          return Fail(ErrorKind::kInvalid, "clone_of leads from '{}' round in a circle", name);
        }
        root = source->second;
      }
      scenario_.databases[clone].identity = scenario_.databases[root].identity;
    }
    return {};
  }

  Result<> CheckSize() const {
    if (scenario_.FleetBytes() == 0) return Fail(ErrorKind::kInvalid, "families hold no bytes");
    for (const Family& family : scenario_.families) {
      if (family.bytes == 0) continue;
      if (LifeOf(family.writes, family.bytes, 1, scenario_.interval).writes <= kMostTurnover)
        continue;
      return Fail(ErrorKind::kInvalid,
                  "write_bytes_per_s or ttl_s replaces '{}' over {} times in an interval",
                  family.name, kMostTurnover);
    }
    const double slices = scenario_.FleetBytes() / static_cast<double>(scenario_.slice_bytes);
    if (slices <= kMostSlices) return {};
    return Fail(ErrorKind::kInvalid, "slice_bytes gives {:.3g} slices, and the limit is {:.3g}",
                slices, kMostSlices);
  }

  Result<> CheckSums() const {
    double factor = 1;
    std::vector<double> skews(scenario_.databases.size());
    for (const auto& [at, event] : scenario_.events) {
      if (const auto* change = std::get_if<SetInterval>(&event)) factor *= change->factor;
      if (factor < kIntervalFactor.least || factor > kIntervalFactor.most) {
        return Fail(ErrorKind::kInvalid, "set_interval factors multiply to {}, outside {} to {}",
                    factor, kIntervalFactor.least, kIntervalFactor.most);
      }
      const auto* skew = std::get_if<ClockSkew>(&event);
      if (skew == nullptr) continue;
      skews[skew->db] += skew->by;
      if (std::abs(skews[skew->db]) > kMostIntervals) {
        return Fail(ErrorKind::kInvalid, "clock_skew steps add up to over {}", kMostIntervals);
      }
    }
    return {};
  }

  std::uint32_t ReadDatabase(Fields& fields) {
    const std::string name = fields.Text("db");
    const auto found = databases_.find(name);
    if (found != databases_.end()) return found->second;
    fields.Reject("db", fmt::format("names '{}', which has no families", name));
    return 0;
  }

  Burst ReadBurst(Fields& fields) {
    const std::uint32_t db = ReadDatabase(fields);
    const std::string name = fields.Text("cf");
    const double share = fields.Number("share", kShare);
    const auto found = families_.find({db, name});
    if (found != families_.end()) return {found->second, share};
    fields.Reject("cf", fmt::format("names '{}', which its database does not have", name));
    return {};
  }

  void ReadScatteredBursts(Fields& fields, double at) {
    const double room = kMostBursts - static_cast<double>(scenario_.events.size());
    const double cycles = static_cast<double>(scenario_.families.size()) * scenario_.intervals;
    const double every = fields.Number("every", {cycles / std::max(room, 1.0), kMostIntervals});
    const double share = fields.Number("share", kShare);
    if (fields.Finish()) AddScatteredBursts(scenario_, at, every, share, random_);
  }

  void ReadWaves(Fields& fields, double at) {
    const double tenants = fields.Number("tenants", kShare);
    const double share = fields.Number("share", kShare);
    const double room = kMostBursts - static_cast<double>(scenario_.events.size());
    const std::uint32_t times = fields.Count(
        "times", {1, std::floor(room / static_cast<double>(scenario_.families.size()))}, 1);
    const double every =
        fields.Number("every", kTime, times > 1 ? std::nullopt : std::optional(0.0));
    const bool same_tenants = fields.Flag("same_tenants");
    if (!fields.Finish()) return;
    const Random first = random_;
    for (std::uint32_t wave = 0; wave < times; ++wave) {
      if (same_tenants) random_ = first;
      AddWave(scenario_, at + wave * every, tenants, share, random_);
    }
  }

  void ReadEvent(Fields& fields) {
    const double at = fields.Number("at", kTime);
    const std::string kind = fields.Text("kind");
    const auto add = [&](auto what) { scenario_.events.emplace(at, what); };
    if (kind == "power_loss") {
      add(PowerLoss{fields.Number("down", kTime), fields.Number("restart_within", kTime, 0),
                    fields.Number("hosts", kShare, 1)});
    } else if (kind == "pool_pause") {
      add(PoolPause{fields.Number("for", kTime)});
    } else if (kind == "pool_capacity") {
      add(PoolCapacity{fields.Number("factor", {0, 1000}), fields.Number("for", kTime)});
    } else if (kind == "set_interval") {
      add(SetInterval{fields.Number("factor", kIntervalFactor)});
    } else if (kind == "burst") {
      add(ReadBurst(fields));
    } else if (kind == "purge") {
      const std::uint32_t db = ReadDatabase(fields);
      for (auto each = families_.lower_bound({db, ""});
           each != families_.end() && each->first.first == db; ++each)
        add(Burst{.family = each->second, .erasure = true});
    } else if (kind == "clock_skew") {
      add(ClockSkew{ReadDatabase(fields), fields.Number("by", {-kMostIntervals, kMostIntervals})});
    } else if (kind == "migrate") {
      add(Migrate{ReadDatabase(fields)});
    } else if (kind == "scattered_bursts") {
      ReadScatteredBursts(fields, at);
    } else if (kind == "wave") {
      ReadWaves(fields, at);
    } else {
      fields.Reject(
          "kind", fmt::format("must be power_loss, pool_capacity, pool_pause, set_interval, burst, "
                              "purge, clock_skew, migrate, scattered_bursts or wave, not '{}'",
                              kind));
    }
  }

  Random random_;
  Scenario scenario_;
  std::unordered_map<std::string, std::uint32_t> databases_;
  std::map<std::pair<std::uint32_t, std::string>, std::uint32_t> families_;
  std::map<std::uint32_t, std::string> sources_;  // What each clone names as its source.
};

}  // namespace

Result<Scenario> ParseScenario(std::string_view json, std::uint64_t seed) {
  try {
    return Parser(seed).Read(nlohmann::json::parse(json, nullptr, true, /*ignore_comments=*/true));
  } catch (const nlohmann::json::exception& error) {
    const std::string_view message = error.what();
    return Fail(ErrorKind::kInvalid, "not JSON: {}", message.substr(message.find(' ') + 1));
  }
}

}  // namespace neap::model
