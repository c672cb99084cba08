// cli/command.h: how a command and its flags are declared.
//
//   struct DownOptions { std::string dir; };
//   Result<> Down(const DownOptions& options) { ... }
//
//   void AddDownCommand(CLI::App& neap) {  // Listed in commands.h and called from main.cc.
//     auto [command, options] = AddCommand(neap, "down", "Stop a local cluster", Down);
//     AddPath(command, "--dir", options.dir, "The cluster's folder")->required();
//   }
#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace neap::cli {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;

// Prints the error, if there is one, and leaves through main with kExitFailure.
void ExitIfFailed(const Result<>& result);

// What the command line alone shows to be wrong is a mistake, and leaves with kExitUsage before
// anything is done. Where the parser can't tell, the options have a `Result<> Check() const`.
template <class Options>
void ExitIfMistaken(const Options& options) {
  if constexpr (requires { options.Check(); }) {
    if (const Result<> sound = options.Check(); !sound)
      throw CLI::ValidationError(sound.error().message);
  }
}

template <class Options>
struct Declared {
  CLI::App& command;
  Options& options;  // Lives as long as the command.
};

template <class Options>
Declared<Options> AddCommand(CLI::App& parent, const std::string& name, const std::string& summary,
                             Result<> (*run)(const Options&)) {
  auto options = std::make_shared<Options>();
  CLI::App* command = parent.add_subcommand(name, summary);
  command->callback([options, run] {
    ExitIfMistaken(*options);
    ExitIfFailed(run(*options));
  });
  return {*command, *options};
}

// A command that only holds others, such as `db`.
CLI::App& AddGroup(CLI::App& parent, const std::string& name, const std::string& summary);

// A flag whose text `parse` turns into a value. `target` may be the value's type or an optional.
template <class Target, class Value>
CLI::Option* AddParsed(CLI::App& command, const std::string& flag, Target& target,
                       Result<Value> (*parse)(std::string_view), const std::string& help) {
  const auto store = [flag, &target, parse](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value) throw CLI::ValidationError(flag, value.error().message);
    target = *value;
  };
  return command.add_option_function<std::string>(flag, store, help);
}

template <class Target>
CLI::Option* AddDuration(CLI::App& command, const std::string& flag, Target& target,
                         const std::string& help) {
  return AddParsed(command, flag, target, ParseDuration, help)->type_name("DURATION");
}

template <class Target>
CLI::Option* AddSize(CLI::App& command, const std::string& flag, Target& target,
                     const std::string& help) {
  return AddParsed(command, flag, target, ParseSize, help)->type_name("SIZE");
}

// An empty path, as from a shell variable that is not set, would otherwise mean some folder or
// none. A part that only a shell would understand, as in ~/data, is refused unless a file has that
// very name.
Result<std::string> ParsePath(std::string_view text);

template <class Target>
CLI::Option* AddPath(CLI::App& command, const std::string& flag, Target& target,
                     const std::string& help) {
  return AddParsed(command, flag, target, ParsePath, help)->type_name("PATH");
}

void AddJsonFlag(CLI::App& command, bool& json);

// Items with commas between them. An empty one is refused, for the same reason.
CLI::Option* AddList(CLI::App& command, const std::string& flag, std::vector<std::string>& target,
                     const std::string& help);

template <class Target>
CLI::Option* AddCount(CLI::App& command, const std::string& flag, Target& target, int least,
                      int most, const std::string& help) {
  return command.add_option(flag, target, help)
      ->check(CLI::Range(least, most).description(""))
      ->type_name("N");
}

template <class Target>
CLI::Option* AddCompression(CLI::App& command, Target& target) {
  return AddParsed(command, "--compression", target, ParseCompression, "How blocks are compressed")
      ->type_name("lz4|zstd|none");
}

}  // namespace neap::cli
