// cli/operate/old_expiries.h: the flag and the prompt that answer admin/old_expiries.h.
#pragma once

#include <map>
#include <string>

#include "admin/old_expiries.h"
#include "cli/command.h"

namespace neap::cli {

// By "DB/FAMILY", by "DB", or by the empty string for all the rest.
using OldExpiriesFlag = std::map<std::string, table::ExpiryOwner>;

void AddOldExpiriesFlag(CLI::App& command, OldExpiriesFlag& given);

// Answers by the flag, and asks about the rest if there is a terminal.
[[nodiscard]] admin::AskAboutExpiries AnswerWith(OldExpiriesFlag given);

}  // namespace neap::cli
