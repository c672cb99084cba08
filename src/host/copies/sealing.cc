#include "host/copies/sealing.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/check.h"

namespace neap::host {
namespace {

constexpr std::size_t kKeyBytes = 32;
constexpr std::size_t kCipherBlockBytes = 16;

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

Task<Result<files::FileRef>> WriteSealed(files::FileStore& store, DbId db, FileId file,
                                         std::string key, Duration within, Instant now) {
  if (key.size() != kKeyBytes) co_return Fail(ErrorKind::kInvalid, "the key is malformed");
  const Failure gone = Fail(ErrorKind::kNotFound, "it has no sound copy");
  files::FileRef original = store.Find(db, file);
  if (!original) co_return gone;
  const std::uint64_t size_bytes = std::exchange(original, nullptr)->size_bytes();
  const files::ErrandRef errand =
      store.errands().Begin({.purpose = files::Purpose::kCopy,
                             .within = std::clamp<Duration>(within, 0s, 1min),
                             .write_bytes = size_bytes,
                             .db = db});
  NEAP_CO_TRY(co_await errand->Reserve());
  NEAP_CO_LET(const auto writer, co_await store.Create(db, now, errand, io::Lane::kCold));
  for (std::uint64_t offset = 0; offset < size_bytes; offset += files::kChunkBytes) {
    original = store.Find(db, file);
    if (!original) co_return gone;
    NEAP_CO_LET(const Bytes chunk,
                co_await original->Read(offset, files::kChunkBytes, io::Lane::kCold));
    original.reset();
    NEAP_CO_TRY(co_await writer->Append(Cipher(key, offset, chunk.view())));
  }
  OPENSSL_cleanse(key.data(), key.size());
  NEAP_CO_LET(const files::WrittenFile written, co_await writer->Finish());
  written.file->set_floor(std::nullopt);
  written.file->Settle();
  co_return written.file;
}

Borrower::Borrower(rpc::Channel& channel, const Image& image) : channel_(channel) {
  Borrow message;
  for (const FileInfo& file : engine::Files(image.manifest)) {
    std::string& key = wanted_[file.id].key = std::string(kKeyBytes, '\0');
    NEAP_CHECK(RAND_bytes(Raw(key), kKeyBytes) == 1);
    message.wanted.push_back({file.id, key});
  }
  channel.Send(message);
}

void Borrower::Have(FileId file) {
  if (wanted_.erase(file) > 0) channel_.Send(Borrow{.returned = {file}});
}

Task<Result<Bytes>> Borrower::Read(files::ReadChunk request, Duration limit) {
  const auto found = wanted_.find(request.file);
  if (found == wanted_.end()) co_return co_await channel_.Call(request, limit);
  Wanted wanted = found->second;
  if (!wanted.sealed) {
    Result<Bytes> chunk = co_await channel_.Call(request, limit);
    if (chunk || chunk.error().kind != ErrorKind::kNotFound) co_return chunk;
    const Result<FileId> sealed = co_await channel_.Call(FindSealed{request.file}, limit);
    if (!sealed) co_return chunk;
    wanted.sealed = *sealed;
    if (const auto still = wanted_.find(request.file); still != wanted_.end())
      still->second = wanted;
  }
  request.file = *wanted.sealed;
  NEAP_CO_LET(const Bytes chunk, co_await channel_.Call(request, limit));
  co_return Cipher(wanted.key, request.offset, chunk.view());
}

}  // namespace neap::host
