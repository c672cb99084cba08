#include "pool/execution.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>

namespace neap::pool {
namespace {

// A call may wait for minutes at a busy host's pace. Only the host can tell that from a stuck disk,
// so it is the one to give up. This is for a host that fails to.
constexpr Duration kHostLimit = 1h;

// A sweep holds three windows, and decodes one.
constexpr std::size_t kCopiesOfWindow = 4;
// A file's end has its range deletes. They are decoded, joined with the others, and encoded again.
constexpr std::size_t kCopiesOfOutline = 6;

// One input, which is on the host unless it came with the offer.
class HostFile final : public table::Source {
 public:
  HostFile(rpc::Channel& channel, std::uint32_t number, Offer::File file, Memory::Holding& memory)
      : channel_(channel), memory_(memory), number_(number), file_(std::move(file)) {}

  [[nodiscard]] std::uint64_t size_bytes() const override {
    return file_.bytes ? file_.bytes->size() : file_.size_bytes;
  }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) override {
    if (std::optional<Bytes> bytes = ReadCached(offset, size)) co_return *std::move(bytes);
    co_await Expect(size * (lane == io::Lane::kBulk ? kCopiesOfWindow : kCopiesOfOutline));
    if (size <= kMaxReadBytes) co_return co_await ReadPart(offset, size);
    std::string joined;
    for (std::size_t at = 0; at < size; at += kMaxReadBytes) {
      NEAP_CO_LET(const Bytes part,
                  co_await ReadPart(offset + at, std::min(size - at, kMaxReadBytes)));
      joined += part.view();
    }
    co_return Bytes(std::move(joined));
  }
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    if (!file_.bytes) return std::nullopt;
    return file_.bytes->Share(file_.bytes->view().substr(offset, size));
  }
  void ReportDamage() override { channel_.Send(InputDamaged{number_}); }

  Task<Result<Bytes>> Skim(table::Stride stride) {
    co_await Expect(stride.depth == table::Depth::kAll ? stride.size_bytes * kCopiesOfWindow
                                                       : stride.size_bytes);
    co_return co_await channel_.Call(SkimInput{number_, std::move(stride)}, kHostLimit);
  }

 private:
  // The file is counted at the most that any of its reads has needed. Reads keep their order.
  Task<> Expect(std::size_t bytes) {
    const Semaphore::Permit first = co_await expecting_.Acquire();
    if (bytes <= held_bytes_) co_return;
    co_await memory_.Grow(bytes - held_bytes_);
    held_bytes_ = bytes;
  }

  Task<Result<Bytes>> ReadPart(std::uint64_t offset, std::size_t size) {
    return channel_.Call(ReadInput{number_, offset, size}, kHostLimit);
  }

  rpc::Channel& channel_;
  Memory::Holding& memory_;
  std::uint32_t number_;
  Offer::File file_;
  std::size_t held_bytes_ = 0;
  Semaphore expecting_{1};
};

std::vector<std::vector<table::Input>> InputsOf(rpc::Channel& channel, const Offer& offer,
                                                Memory::Holding& memory) {
  std::vector<std::vector<table::Input>> slices;
  std::uint32_t number = 0;
  for (const auto& files : offer.slices) {
    auto& inputs = slices.emplace_back();
    for (const Offer::File& file : files) {
      const auto source = std::make_shared<HostFile>(channel, number, file, memory);
      inputs.push_back({source, file.checksum});
      if (!file.bytes) inputs.back().skim = std::bind_front(&HostFile::Skim, source);
      ++number;
    }
  }
  return slices;
}

class HostOutlet final : public table::Outlet {
 public:
  HostOutlet(rpc::Channel& channel, Meter& meter) : channel_(channel), meter_(meter) {}

  Task<> Pace(std::size_t input_bytes) override { return meter_.Pace(input_bytes); }
  void OnComputed(Duration time) override { meter_.OnComputed(time); }

  Task<Result<>> Write(table::Piece piece) override {
    if (writes_.size() == kWritesAhead) NEAP_CO_TRY(co_await AwaitOldest());
    meter_.OnOutput(piece.patch.size_bytes);
    // Most are found in the first piece, and then the host need not look any more.
    std::erase_if(piece.sought,
                  [this](char code) { return found_.find(code) != std::string::npos; });
    writes_.push_back(channel_.Call(WritePiece{std::move(piece)}, kHostLimit));
    co_return {};
  }

  Task<Result<table::SymbolSet>> TakeFoundSymbols() override {
    while (!writes_.empty()) NEAP_CO_TRY(co_await AwaitOldest());
    co_return std::exchange(found_, {});
  }

 private:
  Task<Result<>> AwaitOldest() {
    NEAP_CO_LET(const table::SymbolSet found, co_await writes_.front());
    writes_.pop_front();
    found_ += found;
    co_return {};
  }

  rpc::Channel& channel_;
  Meter& meter_;
  std::deque<Task<Result<table::SymbolSet>>> writes_;
  table::SymbolSet found_;
};

}  // namespace

Task<Result<>> Execute(io::Runtime& runtime, rpc::Channel& host, const Offer& offer, Meter& meter,
                       Memory& memory) {
  Memory::Holding holding(memory);
  HostOutlet outlet(host, meter);
  co_return co_await table::Compact(runtime, offer.plan, InputsOf(host, offer, holding), outlet);
}

}  // namespace neap::pool
