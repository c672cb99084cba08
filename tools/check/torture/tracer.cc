#include "torture/tracer.h"

#include <fmt/format.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>

namespace neap::torture {
namespace {

class Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit Sink(sim::World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string_view name;
    for (sim::Machine& machine : world_.machines()) {
      if (machine.runtime().acting()) name = machine.name();
    }
    fmt::print("{:10.6f} {:8} {}\n", ToSeconds(world_.elapsed()), name, message.payload);
    flush_();  // A failed check may be next.
  }
  void flush_() override { (void)std::fflush(stdout); }

  sim::World& world_;
};

std::string Describe(const replication::Replica& replica) {
  constexpr std::array kStandings = {"unsound", "restarted", "current"};
  const replication::Store& store = replica.store();
  const replication::History& history = store.history();
  const char* role = replica.primary() != nullptr     ? "primary"
                     : replica.following() != nullptr ? "follower"
                                                      : "no role";
  return fmt::format(
      "{} in epoch {}, {}, log {}..{}..{} of epoch {}, {} files missing, purged through {:.3f}. {}",
      role, store.record().config.epoch, kStandings.at(static_cast<std::size_t>(store.standing())),
      history.base(), history.committed(), history.last().index, history.last().epoch,
      store.holdings().missing_files(),
      ToSeconds(store.PurgedThrough().value_or(sim::kGenesis) - sim::kGenesis), replica.Obstacle());
}

}  // namespace

Tracer::Tracer(sim::World& world, bool on) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<Sink>(world)));
  spdlog::set_level(on ? spdlog::level::trace : spdlog::level::off);
}

Tracer::~Tracer() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("")); }

void TraceReplicas(const Cluster& cluster) {
  for (const catalog::Database& record : cluster.Records()) {
    if (record.holders.empty()) continue;
    spdlog::info("{} ({:016x}): epoch {} led by {}; in sync {}; wanted {}", record.name,
                 static_cast<std::uint64_t>(record.id), record.config.epoch, record.config.primary,
                 fmt::join(record.config.in_sync, " "), fmt::join(record.wanted, " "));
    for (const auto& [host, time, at_most] : record.holders) {
      spdlog::info("  {} holds it, known to be purged through {:.3f}", host,
                   ToSeconds(time - sim::kGenesis));
    }
    for (const Node* host : cluster.hosts()) {
      if (const auto* replica = host->Find(record.id))
        spdlog::info("  {}: {}", host->name(), Describe(*replica));
    }
  }
}

}  // namespace neap::torture
