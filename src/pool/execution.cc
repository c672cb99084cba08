#include "pool/execution.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace neap::pool {
namespace {

// A host that answers pings, but not a read or a write, has a stuck disk.
constexpr Duration kHostLimit = 60s;

// One input, which is on the host unless it came with the offer.
class HostFile final : public table::Source {
 public:
  HostFile(rpc::Channel& channel, std::uint32_t number, Offer::File file)
      : channel_(channel), number_(number), file_(std::move(file)) {}

  [[nodiscard]] std::uint64_t size_bytes() const override {
    return file_.bytes ? file_.bytes->size() : file_.size_bytes;
  }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    if (std::optional<Bytes> bytes = ReadCached(offset, size)) co_return *std::move(bytes);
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

 private:
  Task<Result<Bytes>> ReadPart(std::uint64_t offset, std::size_t size) {
    return channel_.Call(ReadInput{number_, offset, size}, kHostLimit);
  }

  rpc::Channel& channel_;
  std::uint32_t number_;
  Offer::File file_;
};

table::Skimmer SkimmerOf(rpc::Channel& channel, std::uint32_t input) {
  return
      [&channel, input](std::uint64_t offset, std::size_t size, std::vector<table::Extent> parts) {
        return channel.Call(SkimInput{{input, offset, size}, std::move(parts)}, kHostLimit);
      };
}

std::vector<std::vector<table::Input>> InputsOf(rpc::Channel& channel, const Offer& offer,
                                                bool skims) {
  std::vector<std::vector<table::Input>> slices;
  std::uint32_t number = 0;
  for (const auto& files : offer.slices) {
    auto& inputs = slices.emplace_back();
    for (const Offer::File& file : files) {
      inputs.push_back({std::make_shared<HostFile>(channel, number, file), file.checksum});
      if (skims && !file.bytes) inputs.back().skimmer = SkimmerOf(channel, number);
      ++number;
    }
  }
  return slices;
}

class HostOutlet final : public table::Outlet {
 public:
  HostOutlet(rpc::Channel& channel, bool takes_patches, Meter& meter)
      : channel_(channel), takes_patches_(takes_patches), meter_(meter) {}

  Task<> Pace(std::size_t input_bytes) override { return meter_.Pace(input_bytes); }
  void OnComputed(Duration time) override { meter_.OnComputed(time); }

  Task<Result<>> Write(table::Piece piece) override {
    if (writes_.size() == kWritesAhead) {
      NEAP_CO_TRY(co_await writes_.front());
      writes_.pop_front();
    }
    meter_.OnOutput(piece.size_bytes);
    if (auto* patch = std::get_if<table::Patch>(&piece.content)) {
      writes_.push_back(channel_.Call(
          WritePatch{std::move(*patch), piece.end, std::move(piece.holes)}, kHostLimit));
    } else {
      const WriteOutput write{{std::get<Bytes>(piece.content), piece.end}};
      writes_.push_back(channel_.Call(write, kHostLimit));
    }
    co_return {};
  }

  [[nodiscard]] bool takes_patches() const override { return takes_patches_; }

 private:
  rpc::Channel& channel_;
  bool takes_patches_;
  Meter& meter_;
  std::deque<Task<Result<rpc::Done>>> writes_;
};

}  // namespace

Task<Result<>> Execute(io::Runtime& runtime, rpc::Channel& host, const Offer& offer,
                       bool takes_patches, Meter& meter) {
  HostOutlet outlet(host, takes_patches, meter);
  co_return co_await table::Compact(runtime, offer.plan, InputsOf(host, offer, takes_patches),
                                    outlet);
}

}  // namespace neap::pool
