#include "log/log_format.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstring>

#include "base/checksum.h"
#include "base/codec.h"
#include "files/common.h"

namespace neap::log {
namespace {

using Word = boost::endian::little_uint64_t;
using Micros = boost::endian::little_int64_t;
using Magic = std::array<char, 8>;

constexpr Magic kSegmentMagic = {'n', 'e', 'a', 'p', '.', 'l', 'o', 'g'};
constexpr Magic kCheckpointMagic = {'n', 'e', 'a', 'p', '.', 'c', 'k', 'p'};
constexpr std::uint64_t kVersion = 1;

// Every version keeps this layout, so that a later version's file is not mistaken for damage.
struct FileHeader {
  Magic magic;
  Word version;
  Word body_bytes;
  Word checksum;  // Of the body, seeded with the version.
};

struct BatchHeader {
  Word salt;
  Word checksum;  // Of the rest of the batch, seeded with the salt and the batch's offset.
  Word records_bytes;
  Word first_lsn;
  Micros written;
  Micros keep_at_most;
};
constexpr std::size_t kChecksummedFrom = offsetof(BatchHeader, records_bytes);

template <class T>
std::string_view BytesOf(const T& fixed) {
  return {reinterpret_cast<const char*>(&fixed), sizeof(T)};
}

template <class T>
std::optional<T> Load(std::string_view bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T fixed;
  std::memcpy(&fixed, bytes.data(), sizeof(T));
  return fixed;
}

template <class T>
void Store(const T& fixed, std::string& bytes, std::size_t offset = 0) {
  std::memcpy(&bytes[offset], &fixed, sizeof(T));
}

// `file` has room for the header, and then the body.
std::string WithHeader(const Magic& magic, std::string file) {
  const std::string_view body = std::string_view(file).substr(sizeof(FileHeader));
  Store(FileHeader{magic, kVersion, body.size(), Checksum(body, kVersion)}, file);
  return file;
}

Result<std::string_view> BodyOf(const Magic& magic, std::string_view file) {
  const std::optional<FileHeader> header = Load<FileHeader>(file);
  if (!header || header->magic != magic) return Fail(ErrorKind::kDamaged, "its header is wrong");
  const std::string_view body = file.substr(sizeof(FileHeader), header->body_bytes);
  if (body.size() != header->body_bytes || Checksum(body, header->version) != header->checksum) {
    return Fail(ErrorKind::kDamaged, "its checksum is wrong");
  }
  if (header->version != kVersion) {
    return Fail(ErrorKind::kTooNew, "it has format {}, and this version of Neap reads only {}",
                header->version.value(), kVersion);
  }
  return body;
}

// Moves `offset` past the batch, if a sound one is there.
Result<std::optional<Batch>> TakeBatch(const Bytes& segment, std::uint64_t salt,
                                       std::size_t& offset) {
  const std::string_view rest = segment.view().substr(offset);
  const std::optional<BatchHeader> header = Load<BatchHeader>(rest);
  if (!header || header->records_bytes > rest.size() - sizeof(BatchHeader)) return std::nullopt;
  const std::string_view whole = rest.substr(0, sizeof(BatchHeader) + header->records_bytes);
  if (Checksum(whole.substr(kChecksummedFrom), salt ^ offset) != header->checksum) {
    return std::nullopt;
  }

  Batch batch{header->first_lsn, Instant(Duration(header->written.value())),
              Duration(header->keep_at_most.value())};
  const Bytes records = segment.Share(whole.substr(sizeof(BatchHeader)));
  Decoder decoder(records);
  while (!decoder.rest().empty()) batch.records.push_back(decoder.Take<Record>());
  if (decoder.too_new()) return Fail(ErrorKind::kTooNew, "a later version of Neap wrote it");
  if (decoder.failed() || batch.records.empty() || batch.first_lsn > kMaxLsn) return std::nullopt;
  offset += whole.size();
  return batch;
}

bool AllZeros(std::string_view bytes) {
  return bytes.empty() || (bytes[0] == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1));
}

}  // namespace

std::string SpanPath(const Span& span) {
  return fmt::format("{}/{}", kLogFolder,
                     files::NameOf<3>({span.first_segment, span.last_segment, span.first_lsn}));
}

std::string SegmentPath(std::uint64_t number) {
  return fmt::format("{}/{}", kLogFolder, files::NameOf<1>({number}));
}

std::string CheckpointPath(DbId db) {
  return fmt::format("{}/{}", kCheckpointFolder,
                     files::NameOf<1>({static_cast<std::uint64_t>(db)}));
}

BatchBuilder::BatchBuilder(Lsn first_lsn, Instant written)
    : first_lsn_(first_lsn),
      next_lsn_(first_lsn),
      written_(written),
      bytes_(sizeof(BatchHeader), '\0') {}

void BatchBuilder::Add(const Record& record, Duration keep_at_most) {
  Encoder(bytes_).Put(record);
  keep_at_most_ = std::min(keep_at_most_, keep_at_most);
  ++next_lsn_;
}

Bytes BatchBuilder::Finish(std::uint64_t salt, std::uint64_t offset) && {
  Store(BatchHeader{salt, 0, bytes_.size() - sizeof(BatchHeader), first_lsn_,
                    written_.time_since_epoch().count(), keep_at_most_.count()},
        bytes_);
  const Word checksum = Checksum(std::string_view(bytes_).substr(kChecksummedFrom), salt ^ offset);
  Store(checksum, bytes_, offsetof(BatchHeader, checksum));
  return Bytes(std::move(bytes_));
}

std::string SegmentHeader(std::uint64_t salt) {
  return WithHeader(kSegmentMagic,
                    std::string(sizeof(FileHeader), '\0').append(BytesOf(Word(salt))));
}

Result<SegmentContents> ParseSegment(Bytes bytes) {
  const std::string_view file = bytes.view();
  NEAP_LET(const std::string_view marker, BodyOf(kSegmentMagic, file));
  const std::optional<Word> salt = Load<Word>(marker);
  if (!salt) return Fail(ErrorKind::kDamaged, "its header is short");

  SegmentContents contents{std::move(bytes)};
  std::size_t offset = sizeof(FileHeader) + marker.size();
  while (offset != std::string_view::npos && !AllZeros(file.substr(offset))) {
    NEAP_LET(std::optional<Batch> batch, TakeBatch(contents.bytes, *salt, offset));
    if (batch) {
      contents.batches.push_back(std::move(*batch));
    } else {
      contents.has_stray_bytes = true;
      offset = file.find(marker, offset + 1);
    }
  }
  return contents;
}

std::string EncodeCheckpoint(const Checkpoint& checkpoint) {
  std::string file(sizeof(FileHeader), '\0');
  Encoder(file).Put(checkpoint);
  return WithHeader(kCheckpointMagic, std::move(file));
}

Result<Checkpoint> ParseCheckpoint(const Bytes& bytes, DbId db) {
  NEAP_LET(const std::string_view body, BodyOf(kCheckpointMagic, bytes.view()));
  NEAP_LET(Checkpoint checkpoint, DecodeSound<Checkpoint>(bytes.Share(body)));
  if (checkpoint.db != db) return Fail(ErrorKind::kDamaged, "it belongs to another database");
  if (checkpoint.last > kMaxLsn) return Fail(ErrorKind::kDamaged, "it names an impossible record");
  return checkpoint;
}

}  // namespace neap::log
