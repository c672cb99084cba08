// cli/commands.h: each of these adds one file's commands to the program.
#pragma once

#include "cli/command.h"

namespace neap::cli {

// A cluster.
void AddUpCommands(CLI::App& neap);
void AddInitCommand(CLI::App& neap);
void AddServeCommands(CLI::App& neap);

// Operating.

// The simulator and the demo.
void AddSimulateCommand(CLI::App& neap);
void AddDemoCommand(CLI::App& neap);

}  // namespace neap::cli
