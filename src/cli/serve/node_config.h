// cli/serve/node_config.h: one node's settings. Each is both a key of its TOML file (`client_tls`)
// and a flag of `neap serve` (`--client-tls`), and the flag wins.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/format.h"
#include "cli/command.h"
#include "os/access.h"

namespace neap::cli {

inline constexpr const char* kHost = "host";
inline constexpr const char* kWorker = "worker";
inline constexpr const char* kEtcd = "etcd";

struct NodeConfig {
  NodeName name;
  Address peer;
  os::Access access;
  std::string log_level = "info";

  // Hosts and workers.
  std::string zone;
  Address http;
  Address peer_listen;  // These three are empty unless it listens on another address than it gives.
  Address client_listen;
  Address http_listen;
  bool dumpable = false;
  Format first_format = Format::kV1;
  // Hosts and etcd.
  std::filesystem::path dir;
  Address client;
  // Hosts.
  std::vector<std::filesystem::path> more_dirs;
  std::vector<std::string> given_up_folders;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> cache_bytes;
  std::optional<std::size_t> cores;
  bool reads_by_lease = false;
  std::size_t shards = 1;
  bool restless = false;
  // Workers.
  std::optional<std::size_t> slots;
  // etcd.
  std::vector<std::string> members;  // "etcd-0=10.0.0.5:7401", by peer address.
  std::string token;
  std::vector<Address> left_peers;  // No setting: see etcd_left.h.
};

// Refuses the wildcard addresses, for one that a node gives to others.
Result<> CheckReachable(std::string_view machine);

// Its `access`, with where it listens.
Result<os::Access> AccessOf(const NodeConfig& config);

void AddMemoryFlags(CLI::App& command, std::optional<std::uint64_t>& memory_bytes,
                    std::optional<std::uint64_t>& cache_bytes);

// Declares the settings of a role as flags.
void AddNodeFlags(CLI::App& command, std::string_view role, NodeConfig& config);

// After parsing: takes the settings that no flag gave from `file`, if there is one, and checks that
// none is missing. Paths in the file are relative to its folder.
Result<> CompleteNodeFlags(CLI::App& command, const std::optional<std::filesystem::path>& file);

// One that is text, as the file has it, or the first of a list. Empty if it is not there.
Result<std::string> ReadSetting(const std::filesystem::path& file, std::string_view key);

Result<> WriteNodeConfig(const std::filesystem::path& file, const NodeConfig& config);
// Changes only where the file says that etcd is.
Result<> RenewEtcdSettings(const std::filesystem::path& file, const NodeConfig& config);

}  // namespace neap::cli
