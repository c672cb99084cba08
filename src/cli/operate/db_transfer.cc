// cli/operate/db_transfer.cc: `neap db import` and `export`.
#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>
#include <thread>

#include "admin/live_import.h"
#include "admin/rdb_export.h"
#include "admin/rdb_import.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"
#include "cli/operate/partition_flags.h"
#include "feed/source_link.h"
#include "os/address.h"
#include "os/client_identity.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReadBytes = 256 * kKiB;
// One thread reads the file, and can't keep more than these busy.
constexpr unsigned kMostSortThreads = 4;
constexpr std::size_t kMostAuthoritiesBytes = 32 * kKiB;  // They go into the database's record.
constexpr std::size_t kAmpleBacklogBytes = 64 * kMiB;
constexpr std::size_t kUsualNumbers = 16;  // Redis's `databases`, by default.

class DiskScratch final : public transfer::Scratch {
 public:
  // /tmp is often in memory.
  static Result<std::shared_ptr<DiskScratch>> Create() {
    const char* const chosen = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
    const fs::path folder = chosen != nullptr && *chosen != '\0' ? chosen : "/var/tmp";
    auto scratch = std::make_shared<DiskScratch>();
    scratch->name_ = fmt::format("a temporary file in {} (TMPDIR chooses where)", folder.native());
    std::string path = folder / "neap-XXXXXX";
    scratch->file_ = os::Descriptor(mkostemp(path.data(), O_CLOEXEC));
    if (!scratch->file_ || unlink(path.c_str()) != 0) return os::Refused("create", scratch->name_);
    return scratch;
  }

  Result<> Read(transfer::Extent extent, std::string& out) override {
    out.resize(out.size() + extent.size_bytes);
    for (std::uint64_t left = extent.size_bytes; left > 0;) {
      const auto offset = static_cast<off_t>(extent.offset + extent.size_bytes - left);
      const ssize_t count = pread(file_.get(), &out[out.size() - left], left, offset);
      if (count <= 0) return os::Refused("read", name_);
      left -= count;
    }
    return {};
  }

 private:
  Result<> Write(std::uint64_t offset, std::string_view bytes) override {
    return os::WriteAt(file_, offset, bytes, name_);
  }

  os::Descriptor file_;
  std::string name_;
};

// It reads only forwards, so the file may be a pipe.
Result<rdb::Source> OpenSource(const std::string& path) {
  const auto file = std::make_shared<os::Descriptor>(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!*file) return os::Refused("open", path);
  const auto buffer = std::make_shared<std::string>(kReadBytes, '\0');
  return [file, buffer, path]() -> Result<std::string_view> {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file->get(), buffer->data(), buffer->size()));
    if (count < 0) return os::Refused("read", path);
    return std::string_view(*buffer).substr(0, count);
  };
}

struct ImportOptions : OperatingOptions {
  admin::ImportRequest request;
  admin::PartitionsChange partitions;
  std::string from;
  std::string authorities_file;
  std::string certificate_file;
  std::string key_file;
  bool follow = false;
  bool finish = false;
  bool accept_loss = false;

  [[nodiscard]] bool from_server() const { return from.find("://") != std::string::npos; }
  [[nodiscard]] Result<> Check() const {
    NEAP_TRY(catalog::CheckName("database", request.name));
    if (finish) return {};
    if (from.empty()) return Fail(ErrorKind::kInvalid, "give --from, or --finish");
    if (follow && !from_server())
      return Fail(ErrorKind::kInvalid, "--follow needs a server, not a file");
    NEAP_TRY(CheckFlags(partitions));
    NEAP_TRY(admin::CheckPassword(request.password));
    return admin::CheckChange(request.settings);
  }
};

Task<Result<Outcome>> Tell(admin::Cluster& cluster, const admin::ImportRequest& request,
                           const admin::Imported& imported) {
  const auto& [copy, counts, stored_bytes] = imported;
  if (copy.existed) {
    co_return Fail(ErrorKind::kInvalid,
                   "there is already a database named '{}': a whole import of that file, begun at "
                   "{}. For a fresh one, drop it first",
                   request.name, FormatTime(copy.record.created));
  }
  NEAP_CO_LET(Outcome outcome, co_await Done(cluster, copy.record,
                                             fmt::format("Imported {} into {}, where they take {}.",
                                                         Count(counts.keys, "key"), request.name,
                                                         FormatSize(stored_bytes))));
  if (counts.expired_keys > 0)
    outcome.text +=
        fmt::format("Left out {} that had expired.\n", Count(counts.expired_keys, "key"));
  if (counts.expired_fields > 0) {
    outcome.text +=
        fmt::format("Left out {} that had expired.\n", Count(counts.expired_fields, "hash field"));
  }
  for (const auto& [what, times] : counts.omitted)
    outcome.text += fmt::format("Left out {}, which Neap lacks: {}.\n", what, Count(times, "time"));
  const std::string& password = copy.generated_password;
  if (!password.empty())
    outcome.text += fmt::format("Its password is shown only now: {}\n", password);
  outcome.json["password"] = password.empty() ? Json() : Json(password);
  outcome.json["imported"] = {{"keys", counts.keys},
                              {"expired_keys", counts.expired_keys},
                              {"expired_fields", counts.expired_fields},
                              {"left_out", counts.omitted}};
  co_return outcome;
}

void Warn(Outcome& outcome, const std::vector<std::string>& warnings) {
  outcome.json["warnings"] = warnings;
  for (const std::string& warning : warnings) outcome.text += warning + "\n";
}

Task<Result<Outcome>> ImportFile(admin::Cluster& cluster, admin::ImportRequest request,
                                 const ImportOptions& options) {
  NEAP_CO_TRY(ParsePath(options.from));
  NEAP_CO_LET(rdb::Source source, OpenSource(options.from));
  NEAP_CO_LET(const auto scratch, DiskScratch::Create());
  // Behind /dev/stdin there may be a pipe, or a file that no longer has a name.
  std::error_code error;
  const fs::path path = fs::canonical(options.from, error);
  if (fs::is_regular_file(path, error)) request.place = PlaceOf(path);
  NEAP_CO_LET(const admin::Imported imported,
              co_await admin::ImportRdb(cluster, request, std::move(source), scratch));
  NEAP_CO_LET(Outcome outcome, co_await Tell(cluster, request, imported));
  Warn(outcome,
       {fmt::format(
            "A file does not say how many SELECT numbers its server had. This database has {}.",
            imported.copy.record.settings.families.size()),
        "Nor does it have the server's users, eviction policy or keyspace notifications, which "
        "Neap lacks."});
  co_return outcome;
}

// See os/client_identity.h.
Result<std::string> ReadTlsFiles(const ImportOptions& options) {
  std::string pem;
  if (!options.authorities_file.empty()) {
    NEAP_LET(pem, os::ReadFile(options.authorities_file));
    if (pem.find("BEGIN CERTIFICATE") == std::string::npos ||
        pem.find("PRIVATE KEY") != std::string::npos)
      return Fail(ErrorKind::kInvalid, "--cacert takes certificates, as PEM, and no key");
    pem += '\n';
  }
  if (!options.certificate_file.empty()) {
    NEAP_LET(const std::string chain, os::ReadFile(options.certificate_file));
    NEAP_LET(const std::string key,
             options.key_file.empty() ? chain : os::ReadFile(options.key_file));
    const Result<std::string> identity = os::MakeClientIdentity(key, chain);
    if (!identity)
      return Fail(ErrorKind::kInvalid, "cannot use --cert and --key: {}", identity.error().message);
    pem += *identity;
  }
  if (pem.size() <= kMostAuthoritiesBytes) return pem;
  return Fail(ErrorKind::kInvalid, "--cacert and --cert take up to {} in all",
              FormatSize(kMostAuthoritiesBytes));
}

Result<catalog::SourceServer> ServerOf(const ImportOptions& options) {
  NEAP_LET(catalog::SourceServer server, feed::ParseSourceUrl(options.from));
  // What is wrong with it may be a password that has strayed.
  if (!os::SplitAddress(server.address))
    return Fail(ErrorKind::kInvalid, "--from is no URL such as redis://host:6379");
  const char* const password = std::getenv("REDISCLI_AUTH");  // NOLINT(concurrency-mt-unsafe)
  if (server.password.empty() && password != nullptr) server.password = password;
  if (options.authorities_file.empty() && options.certificate_file.empty()) return server;
  if (!server.authorities)
    return Fail(ErrorKind::kInvalid, "--cacert and --cert are for a rediss:// URL");
  NEAP_LET(server.authorities, ReadTlsFiles(options));
  return server;
}

Task<Result<Outcome>> ImportServer(admin::Cluster& cluster, admin::ImportRequest request,
                                   const ImportOptions& options) {
  NEAP_CO_LET(const catalog::SourceServer server, ServerOf(options));
  NEAP_CO_LET(const auto scratch, DiskScratch::Create());
  NEAP_CO_LET(const admin::ServerImported done,
              co_await admin::ImportServer(cluster, request, server, options.follow, scratch));
  const std::string repeated = "It had been copied already, and its password is unchanged.";
  auto telling =
      done.copied ? Tell(cluster, request, *done.copied) : Done(cluster, done.record, repeated);
  NEAP_CO_LET(Outcome outcome, co_await std::move(telling));
  Warn(outcome, done.warnings);
  if (!options.follow) co_return outcome;
  outcome.text += fmt::format(
      "It follows {}, and is read-only. Once nothing writes there, run `neap db import {} "
      "--finish`.\n",
      server.address, request.name);
  if (done.backlog_bytes < kAmpleBacklogBytes) {
    outcome.text += fmt::format(
        "The source's repl-backlog-size is {}. If more is written during a failover here, the "
        "import stops. Raise it to a minute's writes.\n",
        FormatSize(done.backlog_bytes));
  }
  co_return outcome;
}

Task<Result<Outcome>> Finish(admin::Cluster& cluster, const ImportOptions& options) {
  NEAP_CO_LET(const catalog::Database before, co_await cluster.Find(options.request.name));
  NEAP_CO_LET(const catalog::Database record,
              co_await admin::FinishImport(cluster, before, options.accept_loss));
  std::string_view state = options.accept_loss ? "may lack its source's latest writes"
                                               : "has all of its source's writes";
  if (!before.live_import)
    state = "follows no source, so it lacks any writes there since its import ended";
  co_return co_await Done(cluster, record,
                          fmt::format("{} {}, and tenants can write.", record.name, state));
}

Task<Result<Outcome>> Import(admin::Cluster& cluster, const ImportOptions& options) {
  if (options.finish) co_return co_await Finish(cluster, options);
  admin::ImportRequest request = options.request;
  request.automatic = options.partitions.automatic.value_or(false);
  request.partitions = request.automatic ? 1 : options.partitions.count;
  request.partition_bytes = options.partitions.partition_bytes;
  request.sort.threads = std::min(std::thread::hardware_concurrency(), kMostSortThreads);
  co_return co_await (options.from_server() ? ImportServer : ImportFile)(
      cluster, std::move(request), options);
}

// A file that gets its name only once it is whole.
class Draft {
 public:
  explicit Draft(const fs::path& path) : path_(path), draft_(path.native() + kDraftEnding) {}
  Draft(const Draft&) = delete;
  ~Draft() {
    if (file_) unlink(draft_.c_str());
  }

  Result<> Open() {
    os::Descriptor file(open(draft_.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    if (!file) return os::Refused("create", draft_);
    // Another export may also have renamed it between the opening and the locking.
    std::error_code error;
    if (flock(file.get(), LOCK_EX | LOCK_NB) != 0 ||
        !fs::equivalent(draft_, fmt::format("/proc/self/fd/{}", file.get()), error))
      return Fail(ErrorKind::kInvalid, "another export is writing {}", path_.native());
    file_ = std::move(file);
    if (ftruncate(file_.get(), 0) != 0) return os::Refused("empty", draft_);
    return {};
  }

  Result<> Append(std::string_view bytes) {
    return os::WriteAt(file_, std::exchange(size_, size_ + bytes.size()), bytes, draft_);
  }

  Result<> Commit() {
    if (fsync(file_.get()) != 0) return os::Refused("sync", draft_);
    if (rename(draft_.c_str(), path_.c_str()) != 0) return os::Refused("create", path_.native());
    file_ = {};
    return os::SyncFolder(path_.parent_path());
  }

 private:
  fs::path path_;
  std::string draft_;
  os::Descriptor file_;
  std::uint64_t size_ = 0;
};

struct ExportOptions : OperatingOptions {
  std::string name;
  std::string to;
  bool for_valkey = false;
  bool yes = false;
};

Task<Result<Outcome>> Export(admin::Cluster& cluster, const ExportOptions& options) {
  std::error_code error;
  if (fs::exists(options.to, error)) {
    if (!fs::is_regular_file(options.to, error))
      co_return Fail(ErrorKind::kInvalid, "{} is not a plain file", options.to);
    NEAP_CO_TRY(Confirm(fmt::format("replace the file {}", options.to), options.yes));
  }
  const fs::path path = fs::weakly_canonical(fs::absolute(options.to, error), error);
  if (error) co_return Fail(ErrorKind::kSystem, "cannot find {}: {}", options.to, error.message());
  NEAP_CO_LET(const auto scratch, DiskScratch::Create());
  Draft draft(path);
  NEAP_CO_TRY(draft.Open());
  const admin::ExportTarget target{PlaceOf(path),
                                   [&](std::string_view bytes) { return draft.Append(bytes); },
                                   [&] { return draft.Commit(); }, options.for_valkey};
  NEAP_CO_LET(const admin::ExportSummary summary,
              co_await admin::ExportRdb(cluster, options.name, target, *scratch));
  Outcome outcome{
      {{"name", options.name},
       {"moment", TimeJson(summary.moment)},
       {"keys", summary.keys},
       {"bytes", summary.bytes},
       {"needs", summary.needs}},
      fmt::format("Exported {} as of {}: {} in {}.\n", options.name, FormatTime(summary.moment),
                  Count(summary.keys, "key"), FormatSize(summary.bytes))};
  for (const std::string& need : summary.needs) outcome.text += need + "\n";
  co_return outcome;
}

}  // namespace

void AddDbTransferCommands(CLI::App& db) {
  auto in = AddOperation(db, "import", "Create a database from Redis or Valkey", Import);
  admin::ImportRequest& request = in.options.request;
  in.command.add_option("NAME", request.name, "A name that is not in use")->required();
  CLI::Option* const from =
      in.command
          .add_option("--from", in.options.from,
                      "An RDB file, or a server, whose password may be in REDISCLI_AUTH")
          ->type_name("FILE|URL");
  in.command.add_flag("--follow", in.options.follow, "Stay in step with the server until --finish")
      ->needs(from);
  AddPath(in.command, "--cacert", in.options.authorities_file,
          "Whom to trust for rediss:// (default: the system's authorities)")
      ->needs(from);
  CLI::Option* const certificate =
      AddPath(in.command, "--cert", in.options.certificate_file,
              "A certificate to show to a rediss:// server that wants one")
          ->needs(from);
  AddPath(in.command, "--key", in.options.key_file, "Its private key, if that is in another file")
      ->needs(certificate);
  CLI::Option* const finish =
      in.command
          .add_flag("--finish", in.options.finish,
                    "Once the server is quiet: catch up, and let tenants write")
          ->excludes(from);
  in.command.add_flag("--accept-loss", in.options.accept_loss, "Finish without catching up")
      ->needs(finish);
  const std::size_t first_setting = in.command.get_options().size();
  AddPartitionFlags(in.command, in.options.partitions);
  request.least_families = kUsualNumbers;
  AddList(in.command, "--families", request.families, "Names for the source's first numbers")
      ->each([&request](const std::string&) { request.least_families = 1; })
      ->allow_extra_args(false)
      ->type_name("A,B,C")
      ->default_str("default");
  in.command.add_option("--password", request.password,
                        "Otherwise it gets a generated one, shown once");
  AddSettingsFlags(in.command, request.settings);
  const std::vector<CLI::Option*> all = in.command.get_options();
  for (CLI::Option* setting : std::span(all).subspan(first_setting)) setting->needs(from);
  AddTimeoutFlag(in.command, in.options);

  auto out =
      AddOperation(db, "export", "Write one moment of a database as a file for Redis", Export);
  out.command.add_option("NAME", out.options.name, "The database")->required();
  AddPath(out.command, "--to", out.options.to, "The RDB file")->required()->type_name("FILE");
  out.command.add_flag("--for-valkey", out.options.for_valkey,
                       "Where Valkey 9 and Redis 7 differ, write for Valkey");
  AddYesFlag(out.command, out.options.yes);
  AddTimeoutFlag(out.command, out.options);
}

}  // namespace neap::cli
