#include "torture/garbler.h"

#include <boost/endian/buffers.hpp>

#include "base/checksum.h"
#include "base/rare.h"
#include "pool/protocol.h"

namespace neap::torture {
namespace {

// As in docs/formats/wire.md. The greeting is as long as a prefix.
struct Prefix {
  boost::endian::little_uint32_buf_t size;
  boost::endian::little_uint64_buf_t checksum;
};
struct Header {
  std::uint8_t kind = 0;
  rpc::Type type = 0;
  std::uint64_t call = 0;
};

// Shifts one of a patch's excerpts by a byte, if the frame is a piece.
std::string Garble(const Bytes& frame, Random& random) {
  Decoder decoder(frame);
  const auto header = decoder.Take<Header>();
  if (header.type != pool::WritePiece::kType) return std::string(frame.view());
  auto write = decoder.Take<pool::WritePiece>();
  if (auto& excerpts = write.piece.patch.excerpts; !excerpts.empty() && random.Chance(0.5)) {
    Rare<"torture: a patch was garbled">();
    ++excerpts[random.Below(excerpts.size())].offset;
  }
  return Encode(header) + Encode(write);
}

}  // namespace

class Garbler::Stream final : public io::Stream {
 public:
  Stream(std::unique_ptr<io::Stream> inner, Random& random, const bool& on)
      : inner_(std::move(inner)), random_(random), on_(on) {}

  void Start(Receiver& receiver) override { inner_->Start(receiver); }
  void PauseReceiving(bool paused) override { inner_->PauseReceiving(paused); }
  [[nodiscard]] std::size_t unsent_bytes() const override { return inner_->unsent_bytes(); }

  void Write(Bytes bytes) override {
    if (!std::exchange(greeted_, true)) return inner_->Write(std::move(bytes));
    held_ += bytes.view();
    std::string out;
    for (Prefix prefix{}; held_.size() >= sizeof(prefix);) {
      held_.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
      if (held_.size() - sizeof(prefix) < prefix.size.value()) break;
      std::string frame = held_.substr(sizeof(prefix), prefix.size.value());
      held_.erase(0, sizeof(prefix) + frame.size());
      if (on_) frame = Garble(Bytes(std::move(frame)), random_);
      prefix.size = frame.size();
      prefix.checksum = Checksum(frame);
      out.append(reinterpret_cast<const char*>(&prefix), sizeof(prefix)).append(frame);
    }
    if (!out.empty()) inner_->Write(Bytes(std::move(out)));
  }

 private:
  std::unique_ptr<io::Stream> inner_;
  Random& random_;
  const bool& on_;
  bool greeted_ = false;
  std::string held_;  // The start of a frame.
};

Result<std::unique_ptr<io::Listener>> Garbler::Listen(const Address& address, io::Audience audience,
                                                      Accept accept) {
  return inner_.Listen(address, audience,
                       [this, accept = std::move(accept)](std::unique_ptr<io::Stream> stream) {
                         accept(std::make_unique<Stream>(std::move(stream), random_, on_));
                       });
}

}  // namespace neap::torture
