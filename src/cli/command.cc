#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <optional>

namespace neap::cli {
namespace {

// Why a file is unlikely to be meant to have this very name, if it is.
std::optional<std::string_view> ShellSyntaxIn(std::string_view name) {
  if (name.empty()) return std::nullopt;
  if (name.front() == '~') return "'~' is not expanded here";
  if (name.find_first_of("$`") != name.npos) return "variables and commands are not expanded here";
  if (name.find_first_of("*?{") != name.npos) return "patterns are not expanded here";
  if (name.find('\\') != name.npos || name.front() == '"' || name.front() == '\'')
    return "quotes and backslashes are not removed here";
  if (absl::ascii_isspace(name.front()) || absl::ascii_isspace(name.back()) ||
      std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return "it has white space at an end, or a control character";
  }
  return std::nullopt;
}

Result<> CheckLiteral(const std::filesystem::path& path) {
  std::filesystem::path so_far;
  for (const std::filesystem::path& name : path) {
    so_far /= name;
    const auto why = ShellSyntaxIn(name.native());
    if (std::error_code error; !why || std::filesystem::exists(so_far, error) || error) continue;
    return Fail(ErrorKind::kInvalid,
                "{:?} does not exist, and {}. Write the path out, or create it if that is its name",
                so_far.native(), *why);
  }
  return {};
}

}  // namespace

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
  NEAP_TRY(CheckLiteral(text));
  return std::string(text);
}

void AddJsonFlag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print the result as JSON");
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
