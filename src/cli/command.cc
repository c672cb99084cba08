#include "cli/command.h"

#include <cstdio>

namespace neap::cli {

void ExitIfFailed(const Result<>& result) {
  if (result) return;
  (void)std::fflush(stdout);
  fmt::print(stderr, "neap: {}\n", result.error().message);
  throw CLI::RuntimeError(kExitFailure);
}

Result<std::string> ParsePath(std::string_view text) {
  if (text.empty()) return Fail(ErrorKind::kInvalid, "the path is empty");
  return std::string(text);
}

CLI::App& AddGroup(CLI::App& parent, const std::string& name, const std::string& summary) {
  return *parent.add_subcommand(name, summary)->require_subcommand(1);
}

}  // namespace neap::cli
