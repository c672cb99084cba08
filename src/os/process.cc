#include "os/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>

#include "os/files.h"

namespace neap::os {
namespace {

struct Status {
  std::string started;
  bool exited = false;
};

std::optional<Status> ReadStatus(int pid) {
  const Result<std::string> boot = ReadFile("/proc/sys/kernel/random/boot_id");
  const Result<std::string> stat = ReadFile(fmt::format("/proc/{}/stat", pid));
  if (!boot || !stat || stat->empty()) return std::nullopt;
  // proc(5), counted from the field after the program's name, which may itself hold spaces.
  constexpr std::size_t kState = 0;
  constexpr std::size_t kThreads = 17;
  constexpr std::size_t kStartTime = 19;
  const std::vector<std::string> fields = absl::StrSplit(stat->substr(stat->rfind(')') + 2), ' ');
  return Status{.started = boot->substr(0, boot->find('\n')) + "/" + fields.at(kStartTime),
                .exited = fields.at(kState) == "Z" && fields.at(kThreads) == "1"};
}

std::vector<char*> Pointers(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  for (std::size_t i = 0; i < words.size(); ++i) pointers[i] = words[i].data();
  return pointers;
}

Result<int> Launch(std::vector<std::string> command, const Descriptor& output) {
  // Nothing else is inherited: a pipe left open would keep whoever ran us waiting for its end.
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  int pid = 0;
  const int error =
      posix_spawn(&pid, command[0].c_str(), &files, &attributes, Pointers(command).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  if (error != 0) return Refused("run", command[0]);
  return pid;
}

}  // namespace

bool Process::Running() const {
  const std::optional<Status> status = ReadStatus(pid);
  if (!status || status->started != started) return false;
  if (status->exited) waitpid(pid, nullptr, WNOHANG);
  return !status->exited;
}

void Process::Send(int signal) const {
  if (Running()) kill(pid, signal);
}

Result<Process> Spawn(std::vector<std::string> command, const std::filesystem::path& log) {
  const Descriptor output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!output) return Refused("write", log.native());
  NEAP_LET(const int pid, Launch(std::move(command), output));
  return Process{pid, ReadStatus(pid).value_or(Status{}).started};
}

Result<std::string> OutputOf(std::vector<std::string> command) {
  const Descriptor output(memfd_create("output", MFD_CLOEXEC));
  if (!output) return Refused("run", command[0]);
  NEAP_LET(const int pid, Launch(std::move(command), output));
  waitpid(pid, nullptr, 0);
  return ReadFile(fmt::format("/proc/self/fd/{}", output.get()));
}

Failure Execute(std::vector<std::string> command) {
  execv(command[0].c_str(), Pointers(command).data());
  return Refused("run", command[0]);
}

std::optional<std::filesystem::path> FindProgram(std::string_view name) {
  const char* search = std::getenv("PATH");
  for (const absl::string_view folder : absl::StrSplit(search ? search : "/usr/bin", ':')) {
    std::filesystem::path program = std::filesystem::path(std::string(folder)) / name;
    if (access(program.c_str(), X_OK) == 0) return program;
  }
  return std::nullopt;
}

void NotifyStarted() {
  constexpr std::string_view kReady = "READY=1";
  const char* const path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';  // An abstract name.
  const Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.get(), kReady.data(), kReady.size(), MSG_NOSIGNAL,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length);
}

std::filesystem::path OwnProgram() {
  constexpr const char* kLink = "/proc/self/exe";
  // The file's own path is better while it lasts, since a process is named after what was run.
  std::error_code error;
  std::filesystem::path file = std::filesystem::read_symlink(kLink, error);
  return std::filesystem::equivalent(file, kLink, error) ? file : kLink;
}

Result<> ExecuteAgain() {
  NEAP_LET(const std::string line, ReadFile("/proc/self/cmdline"));
  std::vector<std::string> words = absl::StrSplit(line, '\0');
  words.pop_back();
  words.front() = OwnProgram();
  return Execute(words);
}

}  // namespace neap::os
