#include "files/fetcher.h"

#include <algorithm>

#include "base/check.h"
#include "base/pages.h"
#include "base/rare.h"
#include "files/cook.h"

namespace neap::files {
namespace {

constexpr std::uint64_t kSmallFileBytes = 4 * kMiB;
// An errand with longer than this can be expected to take its time.
constexpr Duration kLeisure = 10s;
// From one host at once.
constexpr std::size_t kSmallTransfers = 16;
// Only while the disk is not spared, or all else that changes it would wait in line behind them.
constexpr std::size_t kSmallTransfersInAHurry = 64;
constexpr std::size_t kLargeTransfers = 4;
constexpr std::size_t kChunksInFlight = 4;

// A silent peer is soon left for the next. If none does better it gets longer, in case it is the
// network that is slow; but only by steps, in case it is the connection that has died.
constexpr Duration kFirstPatience = 1s;
constexpr Duration kLastPatience = 15s;

// Joins chunks for one write, since each write waits for another thread and then for the device.
// See journal/restore-speed.md.
class Gathering {
 public:
  [[nodiscard]] bool empty() const { return size_bytes_ == 0; }
  [[nodiscard]] bool full() const { return size_bytes_ >= kChunksInFlight * kChunkBytes; }

  void Add(std::string_view chunk) {
    if (!pages_) pages_ = AllocatePages(kHugePageBytes);
    NEAP_CHECK(size_bytes_ + chunk.size() <= kHugePageBytes);
    size_bytes_ += chunk.copy(pages_.get() + size_bytes_, chunk.size());
  }
  Bytes Take() {
    const std::string_view bytes(pages_.get(), std::exchange(size_bytes_, 0));
    return {std::exchange(pages_, nullptr), bytes};
  }

 private:
  std::shared_ptr<char> pages_;
  std::size_t size_bytes_ = 0;
};

}  // namespace

// Marks a file as being transferred, until the transfer ends or is cancelled.
class Fetcher::Claim {
 public:
  Claim(Fetcher& fetcher, const StoredFile* file, ErrandRef errand)
      : fetcher_(fetcher), file_(file) {
    fetcher_.in_transfer_.emplace(file_, std::move(errand));
  }
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim() {
    fetcher_.in_transfer_.erase(file_);
    fetcher_.transfer_ended_.NotifyAll();
  }

 private:
  Fetcher& fetcher_;
  const StoredFile* file_;
};

Fetcher::Fetcher(io::Runtime& runtime, io::Network& network, FileFolder& folder)
    : runtime_(runtime), folder_(folder), prompt_(runtime, network), bulk_(runtime, network) {}

Task<> Fetcher::AwaitOthers(const StoredFile& file, const Errand& errand) {
  while (in_transfer_.contains(&file)) {
    in_transfer_.at(&file)->Hasten(errand.time_left());
    co_await transfer_ended_.Wait();
  }
}

Task<Result<>> Fetcher::Mend(FileRef file, FileInfo info, std::vector<Address> peers,
                             Mending mending, Mender mender, ErrandRef errand) {
  co_await AwaitOthers(*file, *errand);
  if (folder_.Find(file->db(), file->id())) co_return {};
  const Claim claim(*this, file.get(), errand);
  std::vector<Remains> copies{std::bind_front(&StoredFile::ReadRemains, file)};
  for (const Address& peer : peers) {
    const bool needed = mending == Mending::kBest;
    const Result<Bytes> first = co_await ReadFrom(peer, {file->db(), info.id, 0, 1, needed},
                                                  needed ? kLastPatience : 2 * kFirstPatience);
    if (!first && needed) co_return Failure(first.error());
    if (!first || first->empty()) continue;
    copies.emplace_back(
        [this, peer, db = file->db(), id = info.id, needed](auto offset, auto size) {
          return ReadFrom(peer, {db, id, offset, size, needed}, kLastPatience);
        });
  }
  FileWriter writer(folder_, file, std::move(errand));
  NEAP_CO_TRY(co_await mender(std::move(copies), writer));
  if (writer.info() == info) {
    Rare<"files: mended from damaged copies">();
    NEAP_CO_TRY(co_await writer.Finish());
  } else if (mending == Mending::kBest && writer.info().size_bytes == info.size_bytes) {
    NEAP_CO_TRY(co_await writer.FinishDamaged());
  }
  file->set_fetched();
  co_return {};
}

Task<Result<Bytes>> Fetcher::ReadFrom(Address peer, ReadRemains request, Duration patience) {
  std::string bytes;
  const std::uint64_t wanted_bytes = request.size_bytes;
  for (bool more = true; more && bytes.size() < wanted_bytes; request.offset += kChunkBytes) {
    request.size_bytes = std::min<std::uint64_t>(wanted_bytes - bytes.size(), kChunkBytes);
    const Result<Bytes> chunk = co_await bulk_.Call(peer, request, patience);
    if (!chunk) {
      co_return Fail(ErrorKind::kUnavailable, "{} may have a sound part of {}: {}", peer,
                     folder_.PathOf(request.db, request.file), chunk.error().message);
    }
    bytes += chunk->view().substr(0, request.size_bytes);
    more = chunk->size() >= request.size_bytes;
  }
  co_return Bytes(std::move(bytes));
}

Task<Result<>> Fetcher::Fetch(FileRef file, FileInfo info, Supply supply, ErrandRef errand) {
  if (in_transfer_.contains(file.get())) co_await AwaitOthers(*file, *errand);
  if (folder_.Find(file->db(), file->id())) co_return {};
  const Claim claim(*this, file.get(), errand);
  const Kind kind{info.size_bytes > kSmallFileBytes, errand->time_left() > kLeisure};
  Transfer transfer{
      kind, kind == Kind{} ? prompt_ : bulk_, file, info, std::move(supply), std::move(errand)};
  co_return co_await Copy(transfer);
}

Task<Semaphore::Permit> Fetcher::AwaitSlot(const Transfer& transfer, Address source) {
  if (transfer.supply.read) co_return nullptr;  // Its caller sets the limit.
  const std::size_t limit = transfer.kind.large ? kLargeTransfers : kSmallTransfers;
  Semaphore& slots = slots_.try_emplace({std::move(source), transfer.kind}, limit).first->second;
  if (transfer.kind == Kind{})
    slots.SetPermits(folder_.errands().pace().spares_disk() ? limit : kSmallTransfersInAHurry);
  co_return co_await slots.Acquire();
}

ReadChunk Fetcher::Request(const Transfer& transfer, std::uint64_t offset,
                           std::size_t size_bytes) const {
  ReadChunk request{transfer.supply.db, transfer.info.id, offset};
  request.within = transfer.errand->TimeToWrite(kChunksInFlight * size_bytes);
  request.size_bytes = size_bytes;
  request.priority = transfer.errand->terms().priority;
  return request;
}

Task<Result<>> Fetcher::Copy(Transfer& transfer) {
  std::deque<Source> sources;
  for (const Address& peer : transfer.supply.peers) sources.push_back({peer, kFirstPatience});
  // A follower reads nothing, so its large files would only push primaries' out of the page cache.
  const io::Lane lane = transfer.kind.large ? io::Lane::kCold : io::Lane::kBulk;
  std::string why = "no other host has it";
  std::vector<Source> refused;
  std::uint64_t read_here_bytes = 0;
  for (; !sources.empty(); sources.pop_front()) {
    const Source source = sources.front();
    const Semaphore::Permit slot = co_await AwaitSlot(transfer, source.address);
    if (!transfer.writer)
      transfer.writer = std::make_unique<FileWriter>(folder_, transfer.file, transfer.errand, lane);
    if (std::exchange(transfer.supply.try_recipe, false)) {
      NEAP_CO_LET(read_here_bytes, co_await FollowRecipe(transfer, source));
    }
    NEAP_CO_LET(const Result<> pulled, co_await Pull(transfer, source));
    if (!pulled) {
      Rare<"files: source failed">();
      why = fmt::format("{}: {}", source.address, pulled.error().message);
      const ErrorKind kind = pulled.error().kind;
      const bool silent = kind == ErrorKind::kUnknown || kind == ErrorKind::kUnavailable;
      if (!silent) refused.push_back(source);
      if (silent && transfer.supply.patient && source.patience < kLastPatience) {
        // It may be dead, while one that refused was only starting.
        std::ranges::move(std::exchange(refused, {}), std::back_inserter(sources));
        sources.push_back({source.address, std::min(2 * source.patience, kLastPatience)});
      }
    } else if (transfer.writer->info() == transfer.info) {
      NEAP_CO_TRY(co_await transfer.writer->Finish());
      if (!transfer.senders.empty() || read_here_bytes < transfer.info.size_bytes / 2)
        transfer.file->set_fetched();
      co_return {};
    } else {
      Rare<"files: source sent a damaged copy">();
      why = fmt::format("{} sent a damaged copy", source.address);
      // If others sent a part, the fault may be theirs.
      if (transfer.senders.size() > 1) sources.push_back(source);
      for (Address& sender : std::exchange(transfer.senders, {})) {
        Doubt(transfer, std::move(sender));
      }
      transfer.writer.reset();
    }
  }
  co_return Fail(ErrorKind::kUnavailable, "cannot fetch {}: {}",
                 folder_.PathOf(transfer.file->db(), transfer.info.id), why);
}

Task<Result<std::uint64_t>> Fetcher::FollowRecipe(Transfer& transfer, Source source) {
  const DbId db = transfer.supply.db;
  const auto ask = [&](std::uint64_t step) {
    return transfer.dialer.Call(source.address, ReadRecipe{db, transfer.info.id, step},
                                source.patience);
  };
  co_return co_await Cook(runtime_, folder_, db, ask, transfer.info.size_bytes, *transfer.writer,
                          *transfer.errand);
}

Task<Result<Result<>>> Fetcher::Pull(Transfer& transfer, Source source) {
  const std::uint64_t size_bytes = transfer.info.size_bytes;
  std::uint64_t received = transfer.writer->info().size_bytes;
  if (received > 0) Rare<"files: transfer resumed">();
  struct Asked {
    ReadChunk request;
    Promise<Result<Bytes>> reply;
  };
  std::deque<Asked> chunks;
  Scope calls;
  const bool large_copy = transfer.kind.large && transfer.errand->terms().purpose == Purpose::kCopy;
  Gathering gathering;
  std::size_t most_bytes = kChunkBytes;  // That the source will send.
  for (std::uint64_t offset = received; received < size_bytes;) {
    while (offset < size_bytes && chunks.size() < kChunksInFlight) {
      const std::size_t bytes = ChunkBytes(transfer.errand->piece_bytes());
      const ReadChunk request = Request(transfer, offset, std::min(bytes, most_bytes));
      offset += request.size_bytes;
      calls.Spawn(Fulfil(transfer.supply.read
                             ? transfer.supply.read(request, source.patience)
                             : transfer.dialer.Call(source.address, request, source.patience),
                         chunks.emplace_back(Asked{request}).reply));
    }
    Result<Bytes> chunk = co_await chunks.front().reply.Get();
    const ReadChunk request = chunks.front().request;
    chunks.pop_front();
    const std::uint64_t wanted_bytes = std::min(request.size_bytes, size_bytes - received);
    if (chunk && !chunk->empty() && chunk->size() < wanted_bytes && request.within > 0s) {
      Rare<"files: a busy source sent less">();
      most_bytes = chunk->size();
      chunks.clear();  // They would leave gaps.
      offset = received + chunk->size();
    } else if (chunk && chunk->size() != wanted_bytes) {
      chunk = Fail(ErrorKind::kDamaged, "its copy has the wrong size");
      Doubt(transfer, source.address);
    }
    if (!chunk) {
      if (!gathering.empty()) NEAP_CO_TRY(co_await transfer.writer->Append(gathering.Take()));
      co_return Result<Result<>>(tl::in_place, Failure(chunk.error()));
    }
    if (transfer.senders.empty() || transfer.senders.back() != source.address) {
      transfer.senders.push_back(source.address);
    }
    received += chunk->size();
    const bool gathers = large_copy && !folder_.errands().pace().tenants_active();
    if (gathers || !gathering.empty()) {
      gathering.Add(chunk->view());
      if (gathers && !gathering.full() && received < size_bytes) continue;
      chunk = gathering.Take();
    }
    NEAP_CO_TRY(co_await transfer.writer->Append(std::move(*chunk)));
  }
  co_return Result<Result<>>(tl::in_place);
}

// If it goes astray, the next fetch or the sender's own scrub finds the damage.
void Fetcher::Doubt(const Transfer& transfer, Address sender) {
  if (transfer.supply.read) return;  // Only its caller can reach that source.
  const auto tell = [](rpc::Dialer& dialer, Address address, DoubtFile doubt) -> Task<> {
    std::ignore = co_await dialer.Call(std::move(address), doubt, kLastPatience);
  };
  scope_.Spawn(tell(transfer.dialer, std::move(sender), {transfer.supply.db, transfer.info}));
}

}  // namespace neap::files
