#include "cli/serve/node_config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/stretch.h"
#include "catalog/records.h"
#include "os/address.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNeeded = "Settings that are needed, here or in the file";
constexpr const char* kOptional = "Other settings";

Result<Address> ParseAddress(std::string_view text) {
  NEAP_LET(const os::HostPort parts, os::SplitAddress(text));
  NEAP_TRY(CheckReachable(parts.host));
  return Address(text);
}

Result<NodeName> ParseName(std::string_view text) {
  NEAP_TRY(catalog::CheckName("node", text));
  return NodeName(text);
}

Result<std::string> ParseZone(std::string_view text) {
  if (os::IsHostName(text)) return std::string(text);
  return Fail(ErrorKind::kInvalid, "'{}' must be made of letters, digits, '.', '-' and '_'", text);
}

Result<std::uint64_t> ParseMemory(std::string_view text) {
  NEAP_LET(const std::uint64_t bytes, ParseSize(text));
  if (bytes >= kMiB) return bytes;
  return Fail(ErrorKind::kInvalid, "'{}' is less than 1MiB", text);
}

void AddAddress(CLI::App& command, const std::string& flag, Address& target, const char* help) {
  AddParsed(command, flag, target, ParseAddress, help)->type_name("ADDRESS")->group(kNeeded);
}

void AddListenAddress(CLI::App& command, const std::string& flag, Address& target) {
  const auto parse = [](std::string_view text) -> Result<Address> {
    NEAP_TRY(os::SplitAddress(text));
    return Address(text);
  };
  AddParsed(command, flag + "-listen", target, +parse,
            fmt::format("Where it listens for {}, such as 0.0.0.0:7400 (default: there)", flag))
      ->type_name("ADDRESS");
}

CLI::Option* AddDataFolders(CLI::App& command, NodeConfig& config) {
  const auto store = [&config](const std::vector<std::string>& given) {
    for (const std::string& text : given) {
      if (const auto path = ParsePath(text); !path) {
        throw CLI::ValidationError("--dir", path.error().message);
      }
    }
    config.dir = given.front();
    config.more_dirs.assign(given.begin() + 1, given.end());
  };
  return command
      .add_option_function<std::vector<std::string>>(
          "--dir", store, "Its data folders, one on each disk, created if need be")
      ->type_name("PATH");
}

// A key's value, as it would be typed after its flag.
Result<std::vector<std::string>> Words(const toml::node& value) {
  if (const auto* text = value.as_string()) return std::vector{text->get()};
  if (const auto* number = value.as_integer()) return std::vector{std::to_string(number->get())};
  if (const auto* flag = value.as_boolean()) return std::vector{fmt::format("{}", flag->get())};
  const auto* list = value.as_array();
  if (list == nullptr || !list->is_homogeneous(toml::node_type::string)) {
    return Fail(ErrorKind::kInvalid,
                "expected text, a whole number, true, false or a list of text");
  }
  std::vector<std::string> words;
  for (const toml::node& item : *list) words.push_back(item.as_string()->get());
  return words;
}

Result<> Apply(CLI::App& command, std::string key, const toml::node& value,
               const fs::path& folder) {
  std::ranges::replace(key, '_', '-');
  CLI::Option* option = command.get_option_no_throw("--" + key);
  if (option == nullptr || (option->get_group() != kNeeded && option->get_group() != kOptional)) {
    return Fail(ErrorKind::kInvalid, "there is no such setting. See 'neap serve {} --help'",
                command.get_name());
  }
  if (option->count() > 0) return {};
  NEAP_LET(std::vector<std::string> words, Words(value));
  for (std::string& word : words) {
    if (option->get_type_name() == "PATH" && !word.empty())
      word = (folder / word).lexically_normal();
  }
  try {
    option->add_result(words)->run_callback();
  } catch (const CLI::Error& error) {
    return Fail(ErrorKind::kInvalid, "{}", error.what());
  }
  return {};
}

Result<toml::table> ReadTable(const fs::path& file) {
  NEAP_LET(const std::string text, os::ReadFile(file));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Fail(ErrorKind::kInvalid, "{}, line {}: not valid TOML in UTF-8: {}", file.native(),
                error.source().begin.line, error.description());
  }
}

Result<> ApplyFile(CLI::App& command, const fs::path& file) {
  NEAP_LET(const toml::table table, ReadTable(file));
  for (const auto& [key, value] : table) {
    const Result<> applied =
        Apply(command, std::string(key.str()), value, fs::absolute(file).parent_path());
    if (applied) continue;
    return Fail(ErrorKind::kInvalid, "{}, line {}, key '{}': {}", file.native(),
                key.source().begin.line, key.str(), applied.error().message);
  }
  return {};
}

Result<> WriteWithEtcd(const fs::path& file, toml::table table, const NodeConfig& config) {
  for (const auto& [key, values] :
       {std::pair("etcd", &config.access.etcd), std::pair("members", &config.members)}) {
    toml::array array;
    array.insert(array.end(), values->begin(), values->end());
    if (!values->empty()) table.insert_or_assign(key, std::move(array));
  }
  std::ostringstream out;
  out << toml::toml_formatter(table, toml::format_flags::indentation) << '\n';
  return os::WritePrivateFile(file, out.view());
}

}  // namespace

Result<> CheckReachable(std::string_view machine) {
  if (machine != "0.0.0.0" && machine != "::") return {};
  return Fail(ErrorKind::kInvalid, "others cannot reach a node at '{}', so name the machine",
              machine);
}

Result<os::Access> AccessOf(const NodeConfig& config) {
  os::Access access = config.access;
  // Both ends go by the advertised address in choosing whether to use TLS.
  const auto add = [&](std::string_view name, const Address& advertised, const Address& local,
                       std::string_view tls_name, std::optional<bool> tls) -> Result<> {
    if (local.empty()) return {};
    access.listen_instead[advertised] = local;
    if (tls.has_value() || !os::IsLoopback(advertised) || os::IsLoopback(local)) return {};
    return Fail(
        ErrorKind::kInvalid,
        "'{}' is on loopback, where TLS is off by default, but other machines may reach {}. "
        "Set '{}' to true or false",
        name, local, tls_name);
  };
  NEAP_TRY(add("peer", config.peer, config.peer_listen, "tls", access.tls));
  NEAP_TRY(add("client", config.client, config.client_listen, "client_tls", access.client_tls));
  NEAP_TRY(add("http", config.http, config.http_listen, "client_tls", access.client_tls));
  return access;
}

void AddMemoryFlags(CLI::App& command, std::optional<std::uint64_t>& memory_bytes,
                    std::optional<std::uint64_t>& cache_bytes) {
  AddParsed(command, "--memory", memory_bytes, ParseMemory,
            "A host's memory for unflushed writes (default: up to an eighth of what it has)")
      ->type_name("SIZE");
  AddParsed(command, "--cache", cache_bytes, ParseMemory,
            "A host's memory for blocks of files (default: up to a quarter)")
      ->type_name("SIZE");
}

void AddNodeFlags(CLI::App& command, std::string_view role, NodeConfig& config) {
  command.option_defaults()->group(kNeeded);
  AddParsed(command, "--name", config.name, ParseName, "Unique in the cluster")->type_name("NAME");
  AddAddress(command, "--peer", config.peer, "Where other nodes reach it");
  AddPath(command, "--credentials", config.access.credentials, "A folder made by `neap init`");
  if (role != kWorker) {
    role == kHost ? AddDataFolders(command, config)
                  : AddPath(command, "--dir", config.dir, "Its data folder, created if need be");
    AddAddress(command, "--client", config.client, "Where its clients reach it");
  }
  AddList(command, "--etcd", config.access.etcd, "etcd's members, as https://HOST:PORT,...")
      ->type_name("URL");
  if (role == kEtcd) {
    AddList(command, "--members", config.members, "All members, as NAME=PEER_ADDRESS,...");
    command.add_option("--token", config.token, "The same on all members");
    return;
  }
  AddAddress(command, "--http", config.http, "Where it serves /metrics and /ready");

  command.option_defaults()->group(kOptional);
  AddParsed(command, "--zone", config.zone, ParseZone, "Replicas are kept in different zones")
      ->type_name("NAME");
  AddListenAddress(command, "--peer", config.peer_listen);
  if (role == kHost) AddListenAddress(command, "--client", config.client_listen);
  AddListenAddress(command, "--http", config.http_listen);
  command.add_option("--tls", config.access.tls,
                     "TLS between nodes (default: on, except on loopback)");
  command.add_option("--client-tls", config.access.client_tls,
                     "TLS for tenants and HTTP (default: on, except on loopback)");
  command
      .add_option("--first-format", config.first_format,
                  "The format that the cluster began at, as `neap init` set it (default: 1)")
      ->type_name("N")
      ->check(CLI::Range(1, NumberOf(kNewestFormat)).description(""));
  command.add_option("--log-level", config.log_level, "The least to log (default: info)")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  // Lets you debug a crash; no gain was measured. It is off since a core file holds tenants'
  // values, and would outlast their purge. Turn it on where the data is test data. It has no entry
  // in the journal: see "Core files" in docs/security.md.
  command
      .add_option("--dumpable", config.dumpable,
                  "Allow core files and debuggers, which see tenants' data (default: false)")
      ->envname("NEAP_DUMPABLE");
  if (role == kHost) {
    // Lets the host take new replicas again, and ends the purges' naming of that folder; there is
    // no figure. It is off since a disk that is only away still has deleted data. Give it once the
    // disk has been wiped or destroyed. See journal/folders.md and
    // journal/bugs/1.3-former-folders.md.
    AddList(command, "--give-up-folder", config.given_up_folders,
            "A data folder whose disk has been wiped or destroyed, by the id that doctor gives")
        ->type_name("ID");
    AddMemoryFlags(command, config.memory_bytes, config.cache_bytes);
    command.add_option("--cores", config.cores, "The most to serve tenants on (default: all)")
        ->type_name("N")
        ->check(CLI::Range(1, 1024).description(""))
        ->envname("NEAP_CORES");
    // Lets writes use that many cores. It is off since each request then costs more processor
    // time, and shards have bugs of their own. Turn it on where one loop is full of the writes of
    // many databases, and cores are idle. See journal/shards.md.
    command
        .add_option("--shards", config.shards,
                    "Experimental: the threads that own its databases (default: 1)")
        ->type_name("N")
        ->check(CLI::Range(1U, kMostShards).description(""))
        ->envname("NEAP_SHARDS");
    // Saves each read a round trip to the followers. It is off since a machine whose clocks stood
    // still in a pause then serves old values. Turn it on where hosts are far apart and that can't
    // happen. See journal/confirmed-reads.md.
    command
        .add_option(
            "--reads-by-lease", config.reads_by_lease,
            "Trust the clock, and answer reads without asking the followers (default: false)")
        ->envname("NEAP_READS_BY_LEASE");
    // Lets a short test reach the handovers between threads that only heavy load does; the gain was
    // not measured. It is off since those moves are wasted work. Turn it on in tests, above all
    // under ThreadSanitizer. See journal/cores.md.
    command
        .add_option("--restless", config.restless,
                    "For tests: move connections between threads at random (default: false)")
        ->envname("NEAP_RESTLESS");
  } else {
    AddParsed(command, "--memory", config.memory_bytes, ParseMemory,
              "Its memory for jobs (default: half of what it has)")
        ->type_name("SIZE");
    AddCount(command, "--slots", config.slots, 1, 1024,
             "Jobs to run at once (default: one for each core)");
  }
}

Result<> CompleteNodeFlags(CLI::App& command, const std::optional<fs::path>& file) {
  if (file) NEAP_TRY(ApplyFile(command, *file));
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group() != kNeeded || option->count() > 0) continue;
    return Fail(ErrorKind::kInvalid, "'{0}' is not set. Give --{0}, or put it in {1}",
                option->get_single_name(), file ? file->native() : "a file named by --config");
  }
  return {};
}

Result<std::string> ReadSetting(const fs::path& file, std::string_view key) {
  NEAP_LET(const toml::table table, ReadTable(file));
  return (table[key].is_array() ? table[key][0] : table[key]).value_or(std::string());
}

Result<> WriteNodeConfig(const fs::path& file, const NodeConfig& config) {
  toml::table table;
  const auto text = [&](const char* key, const std::string& value) {
    if (!value.empty()) table.insert(key, value);
  };
  const auto size = [&](const char* key, std::optional<std::uint64_t> bytes) {
    if (!bytes) return;
    const std::string rounded = FormatSize(*bytes);
    text(key, ParseSize(rounded).value_or(0) == *bytes ? rounded : std::to_string(*bytes));
  };
  text("name", config.name);
  text("zone", config.zone);
  text("dir", config.dir);
  text("peer", config.peer);
  text("client", config.client);
  text("http", config.http);
  text("credentials", config.access.credentials);
  text("token", config.token);
  if (config.access.tls) table.insert("tls", *config.access.tls);
  if (config.access.client_tls) table.insert("client_tls", *config.access.client_tls);
  if (config.first_format > Format::kV1)
    table.insert("first_format", NumberOf(config.first_format));
  size("memory", config.memory_bytes);
  size("cache", config.cache_bytes);
  if (config.slots) table.insert("slots", static_cast<std::int64_t>(*config.slots));
  return WriteWithEtcd(file, std::move(table), config);
}

Result<> RenewEtcdSettings(const fs::path& file, const NodeConfig& config) {
  NEAP_LET(toml::table table, ReadTable(file));
  return WriteWithEtcd(file, std::move(table), config);
}

}  // namespace neap::cli
