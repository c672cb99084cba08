#include "cli/command.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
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
  // Otherwise it would name a local folder such as `s3:`, and the command would seem to work.
  if (const std::size_t slash = text.find('/');
      slash != text.npos && slash > 0 && text.substr(slash - 1).starts_with("://")) {
    return Fail(ErrorKind::kInvalid, "{} is a URL, and only a path on this machine will do", text);
  }
  return std::string(text);
}

CLI::Option* AddList(CLI::App& command, const std::string& flag, std::vector<std::string>& target,
                     const std::string& help) {
  const auto store = [flag, &target](const std::vector<std::string>& given) {
    target = absl::StrSplit(absl::StrJoin(given, ","), ',');
    if (std::ranges::count(target, "") > 0) throw CLI::ValidationError(flag, "an item is empty");
  };
  return command.add_option_function<std::vector<std::string>>(flag, store, help);
}

CLI::App& AddGroup(CLI::App& parent, const std::string& name, const std::string& summary) {
  return *parent.add_subcommand(name, summary)->require_subcommand(1);
}

}  // namespace neap::cli
