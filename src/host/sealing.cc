#include "host/sealing.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/rare.h"

namespace neap::host {
namespace {

constexpr std::size_t kKeyBytes = 32;
constexpr std::size_t kCipherBlockBytes = 16;
constexpr std::size_t kSealsAtOnce = 16;
constexpr int kLooksPerInterval = 200;
constexpr Duration kLeastPause = 20ms;
// The longer a copy has taken, the earlier it seals, up to this share of the interval before a
// purge. So a quick one seals next to nothing, and a slow one has time for a herd of files.
constexpr int kLongestLeadShare = 4;

unsigned char* Raw(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// AES-256 in counter mode, which is its own inverse. Each key serves one file.
Bytes Cipher(std::string& key, std::uint64_t offset, std::string_view chunk) {
  std::array<unsigned char, kCipherBlockBytes> counter{};
  boost::endian::store_big_u64(&counter[kCipherBlockBytes / 2], offset / kCipherBlockBytes);
  const std::size_t lead = offset % kCipherBlockBytes;
  std::string text = std::string(lead, '\0').append(chunk);
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  int size = static_cast<int>(text.size());
  NEAP_CHECK(EVP_EncryptInit(context.get(), EVP_aes_256_ctr(), Raw(key), counter.data()) == 1);
  NEAP_CHECK(EVP_EncryptUpdate(context.get(), Raw(text), &size, Raw(text), size) == 1);
  text.erase(0, lead);
  return Bytes(std::move(text));
}

}  // namespace

Task<Result<files::FileRef>> WriteSealed(files::FileStore& store, Seal request, Instant now) {
  if (request.key.size() != kKeyBytes) co_return Fail(ErrorKind::kInvalid, "the key is malformed");
  const Failure gone = Fail(ErrorKind::kNotFound, "it has no sound copy");
  files::FileRef original = store.Find(request.db, request.file);
  if (!original) co_return gone;
  const std::uint64_t size_bytes = std::exchange(original, nullptr)->size_bytes();
  const files::ErrandRef errand =
      store.errands().Begin({.purpose = files::Purpose::kCopy,
                             .within = std::clamp<Duration>(request.within, 0s, 1min),
                             .write_bytes = size_bytes,
                             .db = request.db});
  NEAP_CO_TRY(co_await errand->Reserve());
  NEAP_CO_LET(const auto writer, co_await store.Create(request.db, now, errand, io::Lane::kCold));
  for (std::uint64_t offset = 0; offset < size_bytes; offset += files::kChunkBytes) {
    original = store.Find(request.db, request.file);
    if (!original) co_return gone;
    NEAP_CO_LET(const Bytes chunk,
                co_await original->Read(offset, files::kChunkBytes, io::Lane::kCold));
    original.reset();
    NEAP_CO_TRY(co_await writer->Append(Cipher(request.key, offset, chunk.view())));
  }
  OPENSSL_cleanse(request.key.data(), request.key.size());
  NEAP_CO_LET(const files::WrittenFile written, co_await writer->Finish());
  written.file->set_floor(std::nullopt);
  written.file->Settle();
  co_return written.file;
}

Borrower::Borrower(io::Runtime& runtime, rpc::Channel& channel, DbId db, const Image& image,
                   Duration interval)
    : runtime_(runtime), channel_(channel), db_(db), interval_(interval) {
  if (runtime.format() < Format::kV3) return;
  for (const auto& [file, floor] : engine::OldestFirst(image.manifest)) {
    wanted_[file.id].purge = runtime.Now() + interval - (image.time - floor);
  }
  scope_.Spawn(SealInTime());
}

Task<Result<Bytes>> Borrower::Read(files::ReadChunk request, Duration limit) {
  const auto sealed = [this, file = request.file]() -> const Wanted* {
    const auto found = wanted_.find(file);
    return found != wanted_.end() && found->second.sealed ? &found->second : nullptr;
  };
  if (sealed() == nullptr) {
    Result<Bytes> chunk = co_await channel_.Call(request, limit);
    if (chunk || sealed() == nullptr) co_return chunk;
  }
  Wanted wanted = *sealed();
  request.file = wanted.sealed.value();
  NEAP_CO_LET(const Bytes chunk, co_await channel_.Call(request, limit));
  co_return Cipher(wanted.key, request.offset, chunk.view());
}

Task<> Borrower::SealInTime() {
  for (const Uptime began = runtime_.Now(); !wanted_.empty();) {
    co_await io::Sleep(runtime_, std::max(interval_ / kLooksPerInterval, kLeastPause));
    const Uptime now = runtime_.Now();
    const Duration lead = std::min(2 * (now - began), interval_ / kLongestLeadShare);
    std::vector<std::pair<Uptime, FileId>> due;
    for (const auto& [file, wanted] : wanted_) {
      if (!wanted.sealed && wanted.purge <= now + lead) due.emplace_back(wanted.purge, file);
    }
    std::ranges::sort(due);
    // One that fails is tried again, and if it is purged first the copy takes a new moment.
    std::ignore = co_await ForEach(
        due.size(), kSealsAtOnce,
        [&](std::size_t i) {
          return SealOne(due[i].second, (due[i].first - now) / (2 * std::ssize(due)));
        },
        AfterFailure::kGoOn);
  }
}

Task<Result<>> Borrower::SealOne(FileId file, Duration within) {
  if (!wanted_.contains(file)) co_return {};
  std::string key(kKeyBytes, '\0');
  NEAP_CHECK(RAND_bytes(Raw(key), kKeyBytes) == 1);
  NEAP_CO_LET(const FileId sealed, co_await channel_.Call(Seal{db_, file, key, within}, interval_));
  Rare<"host: a file was sealed for a slow copy">();
  if (const auto found = wanted_.find(file); found != wanted_.end()) {
    found->second.key = std::move(key);
    found->second.sealed = sealed;
  }
  co_return {};
}

}  // namespace neap::host
