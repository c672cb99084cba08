#include "cli/local/demo_cluster.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>

#include <csignal>

#include "os/files.h"

namespace neap::cli {
namespace {

constexpr Duration kPollDelay = 20ms;

// Takes the columns of schedule::kCsvHeader, from `slice` on.
Result<schedule::Rewrite> ParseRewrite(const std::string& row) {
  const std::vector<std::string> cells = absl::StrSplit(row, ',');
  std::array<double, 7> numbers{};
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (i + 2 >= cells.size() || !absl::SimpleAtod(cells[i + 2], &numbers[i])) {
      return Fail(ErrorKind::kInvalid, "neap rewrites wrote an odd row: {}", row);
    }
  }
  const auto [slice, bytes, purged_through, asked, started, finished, refusals] = numbers;
  const auto time = [](double seconds) { return Instant(Scale(1s, seconds)); };
  return schedule::Rewrite{static_cast<std::uint32_t>(slice),
                           static_cast<std::uint64_t>(bytes),
                           time(purged_through),
                           time(asked),
                           time(started),
                           time(finished),
                           static_cast<std::uint32_t>(refusals)};
}

}  // namespace

Task<Result<ClusterFile>> DemoCluster::Up(std::vector<std::string> flags) {
  flags.insert(flags.begin(), {"up", "--dir", folder(), "--detach"});
  NEAP_CO_TRY(co_await Run(std::move(flags)));
  co_return ReadClusterFile(cluster_file());
}

Task<Result<>> DemoCluster::Down() {
  co_await WaitForExit(command_);
  if (!std::filesystem::exists(cluster_file())) co_return {};
  co_return co_await Run({"down", "--dir", folder()});
}

Task<Result<>> DemoCluster::Operate(std::vector<std::string> arguments) {
  arguments.insert(arguments.end(), {"--cluster", cluster_file()});
  return Run(std::move(arguments));
}

Task<Result<std::size_t>> DemoCluster::KillAll() {
  NEAP_CO_LET(const ClusterFile cluster, ReadClusterFile(cluster_file()));
  for (const auto& node : cluster.nodes) os::Process{node.pid, node.started}.Send(SIGKILL);
  for (const auto& node : cluster.nodes) co_await WaitForExit({node.pid, node.started});
  co_return cluster.nodes.size();
}

Task<Result<std::vector<schedule::Rewrite>>> DemoCluster::Rewrites() {
  const std::filesystem::path events = scratch_ / "rewrites.csv";
  NEAP_CO_TRY(co_await Operate({"rewrites", "--events", events}));
  NEAP_CO_LET(const std::string text, os::ReadFile(events));
  const std::vector<std::string> rows = absl::StrSplit(text, '\n', absl::SkipEmpty());
  std::vector<schedule::Rewrite> rewrites;
  for (std::size_t i = 1; i < rows.size(); ++i) {
    NEAP_CO_LET(rewrites.emplace_back(), ParseRewrite(rows[i]));
  }
  co_return rewrites;
}

Task<Result<>> DemoCluster::Run(std::vector<std::string> arguments) {
  const std::string name = arguments.front();
  const std::filesystem::path output = scratch_ / "command.log";
  std::filesystem::remove(output);
  arguments.insert(arguments.begin(), os::OwnProgram());
  NEAP_CO_LET(command_, os::Spawn(std::move(arguments), output));
  int status = -1;
  while (waitpid(command_.pid, &status, WNOHANG) == 0) co_await io::Sleep(runtime_, kPollDelay);
  if (status == 0) co_return {};
  co_return Fail(ErrorKind::kSystem, "'neap {}' failed:\n{}", name,
                 os::ReadFile(output).value_or(""));
}

Task<> DemoCluster::WaitForExit(os::Process process) {
  while (process.Running()) co_await io::Sleep(runtime_, kPollDelay);
}

}  // namespace neap::cli
