#include "files/fetcher.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::files {
namespace {

constexpr std::uint64_t kSmallFileBytes = 4 * kMiB;
constexpr std::size_t kSmallTransfers = 32;
constexpr std::size_t kLargeTransfers = 4;
constexpr std::size_t kChunksInFlight = 4;

// A silent peer is soon left for the next. If none does better it gets longer, in case it is the
// network that is slow; but only by steps, in case it is the connection that has died.
constexpr Duration kFirstPatience = 1s;
constexpr Duration kLastPatience = 15s;

}  // namespace

// Marks a file as being transferred, until the transfer ends or is cancelled.
class Fetcher::Turn {
 public:
  Turn(Fetcher& fetcher, const StoredFile* file) : fetcher_(fetcher), file_(file) {
    fetcher_.in_transfer_.insert(file_);
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    fetcher_.in_transfer_.erase(file_);
    fetcher_.transfer_ended_.NotifyAll();
  }

 private:
  Fetcher& fetcher_;
  const StoredFile* file_;
};

Fetcher::Fetcher(io::Runtime& runtime, io::Network& network, FileFolder& folder)
    : folder_(folder),
      small_{Semaphore(kSmallTransfers), {runtime, network}},
      large_{Semaphore(kLargeTransfers), {runtime, network}} {}

Task<Result<>> Fetcher::Fetch(FileRef file, FileInfo info, Supply supply, ErrandRef errand) {
  while (in_transfer_.contains(file.get())) co_await transfer_ended_.Wait();
  if (folder_.Find(file->db(), file->id())) co_return {};
  const Turn turn(*this, file.get());
  Transfer transfer{info.size_bytes <= kSmallFileBytes ? small_ : large_, file, info,
                    std::move(supply), std::move(errand)};
  const Semaphore::Permit permit = co_await transfer.route.transfers.Acquire();
  co_return co_await Copy(transfer);
}

Task<Result<>> Fetcher::Copy(Transfer& transfer) {
  std::deque<Source> sources;
  for (const Address& peer : transfer.supply.peers) sources.push_back({peer, kFirstPatience});
  // A backup reads nothing, so its large files would only push primaries' out of the page cache.
  const io::Lane lane = &transfer.route == &large_ ? io::Lane::kCold : io::Lane::kBulk;
  std::string why = "no other host has it";
  for (; !sources.empty(); sources.pop_front()) {
    const Source source = sources.front();
    if (!transfer.writer)
      transfer.writer = std::make_unique<FileWriter>(folder_, transfer.file, transfer.errand, lane);
    NEAP_CO_LET(const Result<> pulled, co_await Pull(transfer, source));
    if (!pulled) {
      Rare<"files: source failed">();
      why = fmt::format("{}: {}", source.address, pulled.error().message);
      const ErrorKind kind = pulled.error().kind;
      const bool silent = kind == ErrorKind::kUnknown || kind == ErrorKind::kUnavailable;
      if (silent && transfer.supply.patient && source.patience < kLastPatience) {
        sources.push_back({source.address, std::min(2 * source.patience, kLastPatience)});
      }
    } else if (transfer.writer->info() == transfer.info) {
      NEAP_CO_TRY(co_await transfer.writer->Finish());
      co_return {};
    } else {
      Rare<"files: source sent a damaged copy">();
      why = fmt::format("{} sent a damaged copy", source.address);
      // If others sent a part, the fault may be theirs.
      if (transfer.senders.size() > 1) sources.push_back(source);
      for (Address& sender : std::exchange(transfer.senders, {})) {
        scope_.Spawn(Doubt(transfer.route, std::move(sender), {transfer.supply.db, transfer.info}));
      }
      transfer.writer.reset();
    }
  }
  co_return Fail(ErrorKind::kUnavailable, "cannot fetch {}: {}",
                 folder_.PathOf(transfer.file->db(), transfer.info.id), why);
}

Task<Result<Result<>>> Fetcher::Pull(Transfer& transfer, Source source) {
  const std::uint64_t size_bytes = transfer.info.size_bytes;
  std::uint64_t received = transfer.writer->info().size_bytes;
  if (received > 0) Rare<"files: transfer resumed">();
  std::deque<Promise<Result<Bytes>>> chunks;
  Scope calls;
  for (std::uint64_t asked = received; received < size_bytes; chunks.pop_front()) {
    for (; asked < size_bytes && chunks.size() < kChunksInFlight; asked += kChunkBytes) {
      const ReadChunk request{transfer.supply.db, transfer.info.id, asked};
      rpc::Channel* const channel = transfer.supply.channel;
      calls.Spawn(Fulfil(channel != nullptr
                             ? channel->Call(request, source.patience)
                             : transfer.route.dialer.Call(source.address, request, source.patience),
                         chunks.emplace_back()));
    }
    Result<Bytes> chunk = co_await chunks.front().Get();
    if (chunk && chunk->size() != std::min(kChunkBytes, size_bytes - received)) {
      chunk = Fail(ErrorKind::kDamaged, "its copy has the wrong size");
      scope_.Spawn(Doubt(transfer.route, source.address, {transfer.supply.db, transfer.info}));
    }
    if (!chunk) co_return Result<Result<>>(tl::in_place, Failure(chunk.error()));
    if (transfer.senders.empty() || transfer.senders.back() != source.address) {
      transfer.senders.push_back(source.address);
    }
    received += chunk->size();
    NEAP_CO_TRY(co_await transfer.writer->Append(std::move(*chunk)));
  }
  co_return Result<Result<>>(tl::in_place);
}

Task<> Fetcher::Doubt(Route& route, Address sender, DoubtFile doubt) {
  // If it goes astray, the next fetch or the sender's own scrub finds the damage.
  std::ignore = co_await route.dialer.Call(std::move(sender), doubt, kLastPatience);
}

}  // namespace neap::files
