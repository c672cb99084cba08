// cli/commands.h: each of these adds one file's commands to the program.
#pragma once

#include "cli/command.h"

namespace neap::cli {

// A cluster.

// Operating.

// The simulator and the demo.

}  // namespace neap::cli
