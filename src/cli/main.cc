// cli/main.cc: the `neap` program.
#include <algorithm>
#include <cstdio>
#include <span>

#include "base/version.h"
#include "cli/commands.h"

namespace neap::cli {
namespace {

void AddCommands(CLI::App& neap) {
  neap.set_version_flag("--version", fmt::format("neap {}", Version()));

  // A cluster.
  AddUpCommands(neap);
  AddInitCommand(neap);
  AddCredentialsCommands(neap);
  AddEtcdCommands(neap);
  AddServeCommands(neap);

  // Operating.
  AddDbCommands(neap);
  AddArchiveCommands(neap);
  AddHostCommands(neap);
  AddPoolCommands(neap);
  AddStatusCommand(neap);
  AddDiagnoseCommands(neap);
  AddTopCommand(neap);
  AddUsageCommand(neap);
  AddForecastCommand(neap);
  AddDashboardCommand(neap);
  AddRewritesCommand(neap);
  AddPurgesCommand(neap);
  AddReceiptCommands(neap);
  AddClusterCommands(neap);
  AddUpgradeCommand(neap);

  // The simulator and the demo.
  AddSimulateCommand(neap);
  AddDemoCommand(neap);
}

// CLI11 reports a mistyped command as a missing one, without naming it.
std::string DescribeMistake(const CLI::App* neap, const CLI::Error& error) {
  std::string path = neap->get_name();
  const CLI::App* command = neap;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  std::string mistake = error.what();
  if (const std::vector<std::string> unknown = neap->remaining(true); !unknown.empty()) {
    mistake = fmt::format("'{}' was not expected", unknown.front());
  } else if (command->get_require_subcommand_min() > 0) {
    return command->help(path.substr(0, path.rfind(' ')));
  }
  return fmt::format("neap: {}\nRun '{} --help' for usage.\n", mistake, path);
}

// An alias such as `neap --cluster FILE` puts flags ahead of the command that they belong to.
void MoveLeadingFlagsLast(std::span<char*> words) {
  std::size_t flags = 0;
  while (flags < words.size()) {
    const std::string_view word = words[flags];
    if (word != "--json" && !word.starts_with("--cluster")) break;
    flags += word == "--cluster" ? 2 : 1;
  }
  if (flags < words.size()) std::ranges::rotate(words, words.subspan(flags).begin());
}

// Names often come from a file, through xargs, and its lines may end in CRLF. No name holds a CR.
void TrimNames(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_positional()) continue;
    option->transform([](std::string word) {
      if (word.ends_with('\r')) word.pop_back();
      return word;
    });
  }
  for (CLI::App* inner : command.get_subcommands({})) TrimNames(*inner);
}

int Main(int argc, char** argv) {
  CLI::App neap("Replicated databases that purge deleted data on time, through one shared pool.",
                "neap");
  neap.require_subcommand(1)->failure_message(DescribeMistake);
  AddCommands(neap);
  TrimNames(neap);
  try {
    if (argc == 1) throw CLI::CallForHelp();
    MoveLeadingFlagsLast({argv + 1, argv + argc});
    neap.parse(argc, argv);
  } catch (const CLI::RuntimeError& failure) {
    return failure.get_exit_code();
  } catch (const CLI::ParseError& mistake) {
    return neap.exit(mistake) == 0 ? 0 : kExitUsage;
  }
  // It may have held a password that is shown only once.
  if (std::fflush(stdout) == 0) return 0;
  std::perror("neap: cannot write the output");
  return kExitFailure;
}

}  // namespace
}  // namespace neap::cli

int main(int argc, char** argv) {
  try {
    return neap::cli::Main(argc, argv);
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "neap: %s\n", error.what());
    return neap::cli::kExitFailure;
  }
}
