// Neap's side of the rewrite benchmark. The worker is a process of its own. This one holds three
// hosts' file stores; the first sends the jobs, and the others fetch its output. All of them talk
// over TLS on loopback.
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>

#include "cli/serve/allocator.h"
#include "counting_network.h"
#include "engine/writes.h"
#include "os/credentials.h"
#include "os/disk.h"
#include "os/network.h"
#include "pool/client.h"
#include "pool/stored_source.h"
#include "pool/worker.h"
#include "rpc/dialer.h"
#include "table/run.h"
#include "table/styling.h"
#include "table/writer.h"
#include "workload.h"

namespace neap::rewrite_bench {
namespace {

constexpr DbId kDb{1};
constexpr Duration kInterval = std::chrono::weeks(1);

template <class T>
T Must(Result<T> result) {
  if (!result) Die(result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

Address FreeAddress() {
  const os::Descriptor probe(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  if (bind(probe.get(), generic, size) != 0 || getsockname(probe.get(), generic, &size) != 0) {
    Die("cannot find a free port");
  }
  return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

struct Process {
  explicit Process(const os::Access& access) : sockets(Must(os::Network::Open(runtime, access))) {
    scope.Spawn(cli::GiveBackFreedMemory(runtime));
  }

  os::Runtime runtime;
  std::unique_ptr<os::Network> sockets;
  CountingNetwork network{*sockets};
  Scope scope;
};

// Call it before any thread starts. The worker ends when this process does.
pid_t ForkWorker(const os::Access& access, const Address& address) {
  const pid_t pid = fork();
  if (pid < 0) Die("cannot start the worker");
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, "worker");
  Process process(access);
  pool::Worker worker(process.runtime, process.network, {address});
  Die(process.runtime.Run(worker.Run()).error().message);
}

struct Replica {
  Replica(Process& process, const std::filesystem::path& folder)
      : disk(Must(os::OpenDisk(process.runtime, folder))),
        store(process.runtime, *disk, process.network, {}),
        server(process.runtime, handlers) {
    Must(process.runtime.Run(store.Open()));
    store.Serve(handlers);
    Must(server.Listen(process.network, address));
  }

  Address address = FreeAddress();
  std::unique_ptr<io::Disk> disk;
  files::FileStore store;
  rpc::Handlers handlers;
  rpc::Server server;
  std::vector<files::FileRef> runs;
};

class Hosts {
 public:
  Hosts(const Workload& workload, Process& process, const Address& worker)
      : workload_(workload), process_(process), workers_{worker} {
    for (const char* name : {"a", "b", "c"}) {
      replicas_.emplace_back(process, workload.folder / name);
    }
  }

  Task<Result<>> Measure(clockid_t worker_clock) {
    pool::Client client(process_.runtime, process_.network, store(),
                        [this]() -> const std::vector<Address>& { return workers_; });
    NEAP_CO_LET(files::WrittenFile base, co_await Flush(0, std::nullopt));
    NEAP_CO_TRY(co_await WaitForWorker());
    for (int round = 1; round <= workload_.rounds; ++round) {
      NEAP_CO_LET(const table::Style below, co_await StyleOf(base));
      NEAP_CO_LET(files::WrittenFile changes, co_await Flush(round, below));
      const std::uint64_t input_bytes = changes.info.size_bytes + base.info.size_bytes;
      const std::uint64_t network_start_bytes = process_.network.bytes();
      const double worker_start_s = Seconds(worker_clock);
      const double hosts_start_s = Seconds();
      const double wall_start_s = Seconds(CLOCK_MONOTONIC);
      Scope tenants;
      if (workload_.busy) tenants.Spawn(SeemBusy());
      NEAP_CO_LET(base, co_await Rewrite(client, std::move(changes), std::move(base)));
      for (Replica& replica : replicas_) co_await replica.store.WaitRemoved(kDb);
      Round{input_bytes,
            base.info.size_bytes,
            process_.network.bytes() - network_start_bytes,
            Seconds(worker_clock) - worker_start_s,
            Seconds() - hosts_start_s,
            Seconds(CLOCK_MONOTONIC) - wall_start_s,
            packing_s_}
          .Print();
    }
    co_return co_await Check(replicas_.back(), base.info);
  }

 private:
  files::FileStore& store() { return replicas_.front().store; }

  Task<> SeemBusy() {
    while (true) {
      for (Replica& replica : replicas_) replica.store.errands().pace().OnTenant();
      co_await io::Sleep(process_.runtime, 100ms);
    }
  }

  Task<Result<>> WaitForWorker() {
    rpc::Dialer dialer(process_.runtime, process_.network);
    for (int tries = 1;; ++tries) {
      const auto stats = co_await dialer.Call(workers_[0], pool::GetStats{}, 5s);
      if (stats) co_return {};
      if (tries == 100) co_return Failure(stats.error());
      co_await io::Sleep(process_.runtime, 50ms);
    }
  }

  // As the engine does it. `below` is the style of the slice's oldest run.
  std::vector<Bytes> Pack(int round, std::optional<table::Style> below) {
    std::string writes;
    std::vector<std::size_t> starts;
    workload_.Changes(round, [&](std::string_view key, std::optional<std::string_view> value) {
      starts.push_back(writes.size());
      engine::AppendWrite(writes, 0,
                          value ? table::Entry{key, *value} : table::Entry::Tombstone(key));
    });
    const auto entry_at = [&](std::size_t at) {
      std::string_view rest = std::string_view(writes).substr(starts[at]);
      return engine::TakeWrite(rest).entry;
    };

    const double start_s = Seconds();
    table::Writer writer(workload_.compression, table::kBlockBytes, kNewestFormat);
    const table::FlushStyling styling(workload_.compression, kGiB, std::move(below));
    if (writes.size() >= styling.least_bytes().value_or(UINT64_MAX)) {
      const auto style = styling.Choose(styling.TakeSample(starts.size(), entry_at));
      if (style) writer = table::Writer(*style, table::kBlockBytes, kNewestFormat);
    }
    std::vector<Bytes> pieces;
    for (std::size_t at = 0; at < starts.size(); ++at) {
      writer.Add(entry_at(at));
      if (writer.untaken_bytes() >= kMiB) pieces.emplace_back(writer.Take());
    }
    writer.Finish();
    pieces.emplace_back(writer.Take());
    packing_s_ = Seconds() - start_s;
    return pieces;
  }

  Task<Result<table::Style>> StyleOf(files::WrittenFile run) {
    pool::StoredSource source(store(), kDb, run.file, run.info);
    NEAP_CO_LET(const table::Outline outline, co_await table::ReadOutline(source));
    co_return outline.style;
  }

  Task<Result<files::WrittenFile>> Flush(int round, std::optional<table::Style> below) {
    const std::vector<Bytes> pieces = Pack(round, std::move(below));
    NEAP_CO_LET(const auto file,
                co_await store().Create(kDb, {}, nullptr,
                                        workload_.warm ? io::Lane::kBulk : io::Lane::kCold));
    for (const Bytes& piece : pieces) NEAP_CO_TRY(co_await file->Append(piece));
    NEAP_CO_LET(files::WrittenFile written, co_await file->Finish());
    NEAP_CO_TRY(co_await Ship(written.info, false));
    co_return written;
  }

  Task<Result<>> Ship(FileInfo info, bool of_job) {
    const files::Supply supply{.db = kDb, .peers = {replicas_[0].address}, .try_recipe = of_job};
    const auto fetch = [&](std::size_t i) -> Task<Result<>> {
      const files::ErrandRef errand = replicas_[i].store.errands().Begin(
          {.within = of_job ? files::Unhurried(kInterval).build : 0s,
           .write_bytes = info.size_bytes});
      NEAP_CO_LET(files::FileRef file,
                  co_await replicas_[i].store.FetchFrom(kDb, info, supply, {}, errand));
      replicas_[i].runs.push_back(std::move(file));
      co_return {};
    };
    co_return co_await ForEach(replicas_.size(), replicas_.size(), fetch);
  }

  // Ends with the output durable on all three, and the inputs let go.
  Task<Result<files::WrittenFile>> Rewrite(pool::Client& client, files::WrittenFile changes,
                                           files::WrittenFile base) {
    pool::Job job{{kDb, schedule::Share::kRewrite, kInterval, kInterval},
                  {table::Plan::Kind::kRewrite, {}, workload_.compression, 64 * kGiB},
                  {{}}};
    for (const auto& [file, info] : {changes, base}) {
      job.slices[0].push_back(
          {std::make_shared<pool::StoredSource>(store(), kDb, file, info), info.checksum});
    }
    NEAP_CO_LET(const pool::Outcome outcome, co_await client.Run(std::move(job)));
    if (outcome.outputs.size() != 1) co_return Fail(ErrorKind::kInvalid, "the job gave no output");
    const pool::Output& output = outcome.outputs[0];
    NEAP_CO_TRY(co_await Ship(output.info, true));
    for (Replica& replica : replicas_) {
      for (const files::FileRef& old : replica.runs) {
        if (old != replica.runs.back()) old->Retire(files::Unhurried(kInterval).free);
      }
      replica.runs = {replica.runs.back()};
    }
    co_return files::WrittenFile{output.file, output.info};
  }

  Task<Result<>> Check(Replica& replica, FileInfo info) {
    table::Cache cache(64 * kMiB);
    auto source =
        std::make_shared<pool::StoredSource>(replica.store, kDb, replica.runs.back(), info);
    NEAP_CO_LET(const auto run, co_await table::Run::Open(std::move(source), cache));
    Digest digest;
    for (const auto cursor = run->Scan();; cursor->Next()) {
      if (cursor->blocked()) NEAP_CO_TRY(co_await cursor->Load());
      if (cursor->done()) break;
      digest.Add(cursor->entry().key, cursor->entry().value);
    }
    digest.Check(workload_);
    co_return {};
  }

  const Workload& workload_;
  Process& process_;
  std::vector<Address> workers_;
  std::deque<Replica> replicas_;
  double packing_s_ = 0;  // Of the latest flush.
};

void Measure(const Workload& workload) {
  const os::Access access{.credentials = workload.folder / "credentials", .tls = true};
  Must(os::CreateAuthority(workload.folder / "authority"));
  Must(os::IssueCredentials(workload.folder / "authority", access.credentials, {"127.0.0.1"}));
  const Address worker = FreeAddress();
  clockid_t worker_clock{};
  if (clock_getcpuclockid(ForkWorker(access, worker), &worker_clock) != 0)
    Die("the worker is gone");

  Process process(access);
  Hosts hosts(workload, process, worker);
  Must(process.runtime.Run(hosts.Measure(worker_clock)));
}

}  // namespace
}  // namespace neap::rewrite_bench

int main(int argc, char** argv) {
  neap::rewrite_bench::Measure(neap::rewrite_bench::Workload::FromFlags(argc, argv));
}
