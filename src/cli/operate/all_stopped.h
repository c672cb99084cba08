// cli/operate/all_stopped.h: takes the operator's word that silent nodes have stopped.
#pragma once

#include <string_view>
#include <vector>

#include "cli/operate/operating.h"

namespace neap::cli {

CLI::Option* AddAllStoppedFlag(CLI::App& command, bool& all_stopped);

// Succeeds if there are none, or the flag was given, or the user agrees on a terminal. `--yes` does
// not answer this. `stake` is a sentence, without its full stop.
[[nodiscard]] Result<> ConfirmStopped(const std::vector<catalog::Node>& silent, bool all_stopped,
                                      std::string_view stake);

inline constexpr std::string_view kOverruledServeOn =
    "If they still run, they go on serving old data, and the writes that they confirm are lost";

}  // namespace neap::cli
