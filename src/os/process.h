// os/process.h: starting, finding and signalling other processes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace neap::os {

struct Process {
  int pid = 0;
  // The boot and the moment at which it started. Pids are reused, but not along with these.
  std::string started;

  // False only once it has let go of its ports and locks. Reaps it if it is a child.
  [[nodiscard]] bool Running() const;
  // Does nothing unless it is running.
  void Send(int signal) const;
};

// Starts a program in a session of its own, so that it outlives this process and its terminal.
// Its output is appended to `log`.
Result<Process> Spawn(std::vector<std::string> command, const std::filesystem::path& log);

// Runs a program to its end, and returns what it printed.
Result<std::string> OutputOf(std::vector<std::string> command);

// Turns this process into another program.
[[nodiscard]] Failure Execute(std::vector<std::string> command);
// A path that runs this very program, even if a package has replaced its file.
[[nodiscard]] std::filesystem::path OwnProgram();
// As Execute, with that and this process's arguments.
Result<> ExecuteAgain();

// Looks through PATH.
[[nodiscard]] std::optional<std::filesystem::path> FindProgram(std::string_view name);

// Tells systemd, if that started this process, that the start has succeeded. See sd_notify(3).
void NotifyStarted();

}  // namespace neap::os
