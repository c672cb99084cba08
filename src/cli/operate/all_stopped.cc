#include "cli/operate/all_stopped.h"

#include <unistd.h>

#include "admin/migration.h"

namespace neap::cli {

CLI::Option* AddAllStoppedFlag(CLI::App& command, bool& all_stopped) {
  // Spares a script the question. It is off since a node that is only cut off would go on, in an
  // old format or with old data. Turn it on once you have seen each stop. See
  // journal/offline-migration.md and journal/bugs/21.61-overruled-hosts-that-run-on.md.
  return command.add_flag("--all-stopped", all_stopped,
                          "Every node that does not answer has stopped");
}

Result<> ConfirmStopped(const std::vector<catalog::Node>& silent, bool all_stopped,
                        std::string_view stake) {
  if (silent.empty() || all_stopped) return {};
  const std::string names = admin::NameSome(silent);
  if (isatty(STDIN_FILENO) == 0) {
    return Fail(ErrorKind::kInvalid,
                "these nodes do not answer, but may be paused, cut off or starting: {}. Make sure "
                "that each has stopped, and say so with --all-stopped. {}",
                names, stake);
  }
  return Confirm(fmt::format("take your word that these nodes have stopped, and are not just "
                             "paused, cut off or starting: {}.\n{}",
                             names, stake),
                 false);
}

}  // namespace neap::cli
