#include "redis/info.h"

#include "base/version.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Clients send INFO as they connect, so it neither asks the primary each time nor waits long.
constexpr Duration kMeasurePause = 5s;
constexpr Duration kMeasureLimit = 200ms;

bool Names(Args words, std::string_view name) {
  return std::ranges::any_of(words, [name](std::string_view word) { return IsWord(word, name); });
}

bool Wants(Args words, std::string_view section) {
  if (Names(words, section) || Names(words, "all") || Names(words, "everything")) return true;
  return section != "Commandstats" && (words.empty() || Names(words, "default"));
}

// It leaves out the sections that are not wanted.
class Page {
 public:
  explicit Page(Args wanted) : wanted_(wanted) {}

  void Begin(std::string_view title) {
    open_ = Wants(wanted_, title);
    if (open_) text_ += fmt::format("{}# {}\r\n", text_.empty() ? "" : "\r\n", title);
  }
  void Add(std::string_view name, const auto& value) {
    if (open_) text_ += fmt::format("{}:{}\r\n", name, value);
  }
  // With a second field, for people.
  void AddSize(std::string_view name, std::uint64_t bytes) {
    std::string_view units = "BKMGTPE";
    auto size = static_cast<double>(bytes);
    for (std::uint64_t left = bytes; left >= kKiB; left /= kKiB) {
      size /= kKiB;
      units.remove_prefix(1);
    }
    Add(name, bytes);
    Add(fmt::format("{}_human", name),
        fmt::format("{:.{}f}{}", size, bytes < kKiB ? 0 : 2, units[0]));
  }

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  Args wanted_;
  bool open_ = false;
  std::string text_;
};

void AddServer(Page& page, const Session* session) {
  page.Begin("Server");
  page.Add("redis_version", kRedisVersion);
  page.Add("redis_mode", session != nullptr && session->cluster_client ? "cluster" : "standalone");
  page.Add("neap_version", Version());
  if (session == nullptr) return;
  const Duration uptime = session->commons.runtime.Now() - session->commons.started;
  page.Add("neap_database", session->tenant->name());
  page.Add("uptime_in_seconds", uptime / 1s);
  page.Add("uptime_in_days", uptime / 24h);
}

void AddUse(Page& page, const Session* session) {
  const Presence* const presence = session != nullptr ? &session->seat.presence() : nullptr;
  page.Begin("Clients");
  if (session != nullptr) {
    page.Add("connected_clients", presence->sessions.size());
    page.Add("blocked_clients", presence->blocked);
  }
  page.Begin("Memory");
  page.Add("maxmemory_policy", "noeviction");
  if (session == nullptr) return;
  page.AddSize("maxmemory", session->tenant->max_bytes());
  if (const auto bytes = presence->statistics->stored_bytes) page.AddSize("used_memory", *bytes);

  const tenancy::Traffic& traffic = presence->share->traffic;
  page.Begin("Stats");
  page.Add("total_connections_received", presence->statistics->logins);
  page.Add("total_commands_processed", traffic.requests);
  page.Add("total_net_input_bytes", traffic.received_bytes);
  page.Add("total_net_output_bytes", traffic.sent_bytes);
  page.Add("evicted_keys", 0);
  page.Add("neap_refusals", traffic.refusals);
}

void AddCommands(Page& page, const Statistics& statistics) {
  page.Begin("Commandstats");
  for (const auto& [command, calls, took] : statistics.commands.entries()) {
    page.Add(fmt::format("cmdstat_{}", command->name),
             fmt::format("calls={},usec={},usec_per_call={:.2f}", calls, took / 1us,
                         ToSeconds(took) * 1e6 / static_cast<double>(calls)));
  }
}

std::string Describe(const engine::Tally& tally) {
  if (!tally.knows_expiries()) return fmt::format("keys={}", tally.keys);
  return fmt::format("keys={},expires={},avg_ttl={:.0f}", tally.keys, tally.expiring,
                     tally.ttl_sum_ms / std::max(static_cast<double>(tally.expiring), 1.0));
}

void AddCounts(Page& page, const Session& session) {
  page.Begin("Keyspace");
  std::optional<Uptime> oldest;
  for (const auto& [family, count] :
       session.seat.presence().statistics->counts[session.cluster_client ? 1 : 0]) {
    if (count.tally.keys > 0) page.Add(fmt::format("db{}", family), Describe(count.tally));
    oldest = std::min(count.made, oldest.value_or(count.made));
  }
  // Clients take each line of that section for a family.
  if (!oldest) return;
  page.Begin("Neap");
  page.Add("neap_keyspace_age_seconds", (session.commons.runtime.Now() - *oldest) / 1s);
}

// All but the keys' counts, which come last.
Page Begin(Args wanted, const Session* session) {
  Page page(wanted);
  AddServer(page, session);
  AddUse(page, session);
  page.Begin("Persistence");
  page.Add("loading", 0);
  // Any host takes writes, and forwards them if it has to.
  page.Begin("Replication");
  page.Add("role", "master");
  page.Add("connected_slaves", 0);
  page.Begin("Cluster");
  page.Add("cluster_enabled", session != nullptr && session->routed() ? 1 : 0);
  if (session != nullptr) AddCommands(page, *session->seat.presence().statistics);
  return page;
}

// Returns the footer of its last page. Absent if it has answered with an error.
Task<std::optional<Footer>> CountInPages(Session& session, std::vector<std::string_view> step) {
  step.emplace_back();
  for (std::string ticket;;) {
    step.back() = ticket;
    session.batch.Add(Access::kRead, 0, step);
    std::optional<Footer> footer = co_await RunAlone(session, {});
    if (!footer || !footer->tally.next) co_return footer;
    ticket = *std::move(footer->tally.next);
  }
}

// Of all families at one moment. It returns false if it has answered with an error.
Task<bool> CountFamilies(Session& session) {
  const std::size_t replied = session.out.text().size();
  const std::optional<Footer> footer = co_await CountInPages(session, {kCountFamiliesStep});
  if (!footer || session.out.text().size() > replied) co_return false;
  auto& counts = session.seat.presence().statistics->counts[session.cluster_client ? 1 : 0];
  for (FamilyIndex family = 0; family < footer->families.size(); ++family)
    counts[family] = {footer->families[family], session.commons.runtime.Now()};
  co_return true;
}

// The primary adds the counts to the text, and replies.
Task<> LeaveCountsToPrimary(Session& session, Args wanted) {
  Page page = Begin(wanted, &session);
  page.Begin("Keyspace");
  const std::vector<std::string_view> step{kKeyspaceStep, page.text()};
  if (session.block) co_return session.batch.Add(Access::kRead, 0, step);
  co_await CountInPages(session, step);
}

}  // namespace

std::string KeyspaceLines(std::span<const engine::Tally> families) {
  std::string lines;
  for (std::size_t family = 0; family < families.size(); ++family) {
    if (families[family].keys > 0)
      lines += fmt::format("db{}:{}\r\n", family, Describe(families[family]));
  }
  return lines;
}

std::string InfoText(Args wanted, const Session* session) {
  Page page = Begin(wanted, session);
  if (session != nullptr) AddCounts(page, *session);
  return page.text();
}

Task<> Info(Session& session, Args args) {
  const Args wanted = args.subspan(1);
  io::Runtime& runtime = session.commons.runtime;
  Statistics& statistics = *session.seat.presence().statistics;
  if (Wants(wanted, "memory") && runtime.Now() >= statistics.next_measure) {
    statistics.next_measure = runtime.Now() + kMeasurePause;
    const auto bytes = co_await io::WithTimeout(runtime, kMeasureLimit, session.tenant->Measure());
    statistics.stored_bytes = bytes ? std::optional(*bytes) : std::nullopt;
  }
  // Counting takes time, so it has to be asked for by name.
  if (Names(wanted, "keyspace")) {
    if (session.block || runtime.format() < Format::kV6)
      co_return co_await LeaveCountsToPrimary(session, wanted);
    if (!co_await CountFamilies(session)) co_return;
  }
  session.reply().Text(InfoText(wanted, &session));
}

}  // namespace neap::redis
