// Records what clients of a real cluster send and get back, and checks the record.
#include <fstream>
#include <nlohmann/json.hpp>

#include "audit/checker.h"
#include "audit/workload.h"
#include "cli/cluster_file.h"
#include "cli/command.h"
#include "os/environment.h"
#include "os/signals.h"

namespace neap::audit {
namespace {

struct RecordOptions {
  std::string cluster;
  std::vector<std::string> databases;
  std::string password;
  std::uint32_t families = 1;
  Workload::Options workload;
  Duration length = 1min;
  Duration read_back_limit = 1min;
  std::string copies;
  std::string file;
};

struct CheckOptions {
  std::string file;
};

struct CopyOf {
  std::string source;
  Workload::Copy copy;
};

Result<std::vector<CopyOf>> ReadCopies(io::Runtime& runtime, const std::string& path) try {
  const auto uptime = [&](double unix_seconds) {
    return runtime.Now() - (runtime.WallTime() - (Instant{} + Scale(1s, unix_seconds)));
  };
  std::vector<CopyOf> copies;
  for (const auto& one : nlohmann::json::parse(std::ifstream(path))) {
    copies.push_back(
        {one.at("source"), {one.at("name"), uptime(one.at("from")), uptime(one.at("to"))}});
  }
  return copies;
} catch (const nlohmann::json::exception& error) {
  return Fail(ErrorKind::kInvalid, "{}: {}", path, error.what());
}

Task<Result<>> Drive(os::Runtime& runtime, Workload& workload, const RecordOptions& options) {
  const os::StopSignals stop(runtime);
  const Uptime end = runtime.Now() + options.length;
  workload.Start();
  while (runtime.Now() < end && !stop.received()) co_await io::Sleep(runtime, 50ms);
  workload.Stop();
  NEAP_CO_TRY(co_await workload.ReadBack(options.read_back_limit));
  if (options.copies.empty()) co_return {};
  NEAP_CO_LET(const std::vector<CopyOf> copies, ReadCopies(runtime, options.copies));
  for (const CopyOf& one : copies) {
    const Tenant source{one.source, options.password, options.families};
    NEAP_CO_TRY(co_await workload.ReadCopy(source, one.copy, options.read_back_limit));
  }
  co_return {};
}

Result<> Record(const RecordOptions& options) {
  NEAP_LET(const cli::ClusterFile cluster, cli::ReadClusterFile(options.cluster));
  Workload::Options load = options.workload;
  for (const cli::ClusterFile::Node& node : cluster.nodes) {
    if (node.role == "host") load.hosts.push_back(node.client);
  }
  if (load.hosts.empty()) return Fail(ErrorKind::kInvalid, "{} names no host", options.cluster);
  for (const std::string& name : options.databases) {
    load.tenants.push_back({name, options.password, options.families});
  }

  NEAP_LET(const auto environment, os::Environment::Open(cluster.access));
  os::Runtime& runtime = environment->runtime();
  Workload workload(runtime, environment->network(), std::move(load));
  Result<> read_back = runtime.Run(Drive(runtime, workload, options));

  std::ofstream file(options.file);
  WriteHistory(workload.history(), file);
  if (!file.flush()) return Fail(ErrorKind::kSystem, "cannot write {}", options.file);
  return read_back;
}

Result<> CheckFile(const CheckOptions& options) {
  std::ifstream file(options.file);
  NEAP_LET(const History history, ReadHistory(file));
  NEAP_TRY(Check(history));
  fmt::print("linearizable: {} ok, {} refused, {} unknown\n", Count(history, Outcome::kOk),
             Count(history, Outcome::kRefused),
             Count(history, Outcome::kUnknown) + Count(history, Outcome::kLapsed));
  return {};
}

void AddRecordCommand(CLI::App& app) {
  auto [command, options] = cli::AddCommand(
      app, "record", "Load empty databases until the time is up or SIGTERM, then read all", Record);
  Workload::Options& load = options.workload;
  command.add_option("FILE", options.file, "Where to write the history")->required();
  command.add_option("--cluster", options.cluster)->envname("NEAP_CLUSTER")->required();
  command.add_option("--db", options.databases, "The earlier get more load")->required();
  command.add_option("--password", options.password, "Of every database")->required();
  command.add_option("--families", options.families)->check(CLI::PositiveNumber);
  command.add_option("--clients", load.clients);
  command.add_option("--keys", load.keys, "In each database")->check(CLI::PositiveNumber);
  command.add_option("--copies", options.copies,
                     "Read at the end: a JSON list of {source, name, from, to}, each a copy that "
                     "was made between two Unix times. They are read too");
  cli::AddSize(command, "--value-size", load.value_bytes, "Of the values that SET writes");
  cli::AddDuration(command, "--think", load.think, "The most a client waits between requests");
  cli::AddDuration(command, "--for", options.length, "How long to run");
  cli::AddDuration(command, "--read-within", options.read_back_limit, "For the last reads");
}

}  // namespace
}  // namespace neap::audit

int main(int argc, char** argv) {
  CLI::App app("Records and checks histories. docs/simulation.md explains them.");
  app.require_subcommand(1);
  neap::audit::AddRecordCommand(app);
  auto [check, options] =
      neap::cli::AddCommand(app, "check", "Check for linearizability", neap::audit::CheckFile);
  check.add_option("FILE", options.file, "A history")->required()->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
}
