// cli/serve/etcd.cc: etcd with the cluster's credentials, and with settings that suit the catalog.
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <cstdlib>

#include "cli/serve/etcd_entry.h"
#include "cli/serve/service.h"
#include "os/credentials.h"
#include "os/etcd.h"
#include "os/files.h"
#include "os/network.h"
#include "os/process.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

// etcd listens only on IP addresses.
std::string ListenUrl(const Address& address) {
  os::HostPort parts = os::SplitAddress(address).value();
  if (!os::IsIpAddress(parts.host)) parts.host = os::IsLoopback(address) ? "127.0.0.1" : "0.0.0.0";
  return "https://" + os::JoinAddress(parts);
}

// Two flags were experimental until 3.6, and 3.7 refuses them under those names.
Result<std::string> PrefixOfNewFlags(const fs::path& program) {
  NEAP_LET(const std::string text, os::OutputOf({program, "--version"}));
  if (!text.starts_with("etcd Version: ")) {
    return Fail(ErrorKind::kInvalid, "{} does not answer --version as etcd does", program.native());
  }
  const bool old = text.starts_with("etcd Version: 3.4.") || text.starts_with("etcd Version: 3.5.");
  return old ? "experimental-" : "";
}

std::vector<std::string> Command(const fs::path& program, const std::string& new_flag,
                                 const NodeConfig& config, const Entry& entry) {
  std::vector<std::string> words{program};
  const auto set = [&](const std::string& flag, const auto& value) {
    words.push_back(fmt::format("--{}={}", flag, value));
  };
  const bool alone = config.members.size() == 1;
  set("name", config.name);
  set("data-dir", config.dir.native());
  set("listen-client-urls", ListenUrl(config.client));
  set("advertise-client-urls", "https://" + config.client);
  set("listen-peer-urls", ListenUrl(config.peer));
  set("initial-advertise-peer-urls", "https://" + config.peer);
  set("initial-cluster",
      absl::StrReplaceAll(absl::StrJoin(entry.members, ","), {{"=", "=https://"}}));
  set("initial-cluster-state", entry.token ? "new" : "existing");
  if (entry.token) set("initial-cluster-token", *entry.token);

  for (const std::string link : {"", "peer-"}) {
    set(link + "cert-file", (config.access.credentials / os::kCertificateFile).native());
    set(link + "key-file", (config.access.credentials / os::kKeyFile).native());
    set(link + "trusted-ca-file", (config.access.credentials / os::kAuthorityFile).native());
    set(link + "client-cert-auth", true);
  }
  set(new_flag + "peer-skip-client-san-verification", true);

  // A start indexes every version that is kept. This is still far longer than a watch is away,
  // unless its node is: a quiet one is told of the revision every few seconds.
  set("auto-compaction-retention", "1m");
  set("quota-backend-bytes", os::kEtcdQuotaBytes);
  set("snapshot-count", 1'000);  // A start reads the entries since the last, which are batches.
  set(new_flag + "watch-progress-notify-interval",
      fmt::format("{}s", os::kWatchProgressInterval.count()));
  set("pre-vote", true);
  if (alone) {  // It waits out an election even with nobody to ask.
    set("heartbeat-interval", 50);
    set("election-timeout", 250);
  }
  set("logger", "zap");
  set("log-level", "warn");
  return words;
}

}  // namespace

Result<> RunEtcd(const NodeConfig& config) {
  NEAP_LET(const fs::path program, FindEtcd());
  NEAP_LET(const std::string new_flag, PrefixOfNewFlags(program));
  NEAP_TRY(os::CheckCanListen(config.client));
  NEAP_TRY(os::CheckCanListen(config.peer));
  NEAP_TRY(os::PrepareDataFolder(config.dir));
  // Not when it has a quorum, since its members are started one after the other.
  os::NotifyStarted();
  NEAP_LET(const Entry entry, AwaitEntry(config));
  // etcd's own check lets no member in while any other is down, though five can spare one.
  // os::Etcd::CheckMajority takes its place.
  if (config.members.size() > 3)
    setenv("ETCD_STRICT_RECONFIG_CHECK", "false", 0);  // NOLINT(concurrency-mt-unsafe): as below.
  // A failover is a burst of JSON, and with a small heap it would collect garbage all the time.
  setenv("GOGC", "300", 0);  // NOLINT(concurrency-mt-unsafe): no other thread is left.
  // Members dial each other directly, as all nodes do. Go would heed HTTPS_PROXY.
  for (const char* name : {"NO_PROXY", "no_proxy"})
    setenv(name, "*", 1);  // NOLINT(concurrency-mt-unsafe): as above.
  return os::Execute(Command(program, new_flag, config, entry));
}

Result<fs::path> FindEtcd() {
  if (auto program = os::FindProgram("etcd")) return *program;
  return Fail(ErrorKind::kNotFound,
              "etcd is not installed, or not on PATH. On Debian or Ubuntu: sudo apt install "
              "etcd-server");
}

bool HasEtcdData(const fs::path& dir) {
  std::error_code ignored;
  return fs::exists(dir / "member" / "wal", ignored);
}

}  // namespace neap::cli
