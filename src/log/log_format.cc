#include "log/log_format.h"

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/spare_buffers.h"
#include "files/common.h"
#include "table/compression.h"

namespace neap::log {
namespace {

using Word = boost::endian::little_uint64_t;
using Micros = boost::endian::little_int64_t;
using Magic = std::array<char, 8>;

constexpr Magic kSegmentMagic = {'n', 'e', 'a', 'p', '.', 'l', 'o', 'g'};
constexpr Magic kCheckpointMagic = {'n', 'e', 'a', 'p', '.', 'c', 'k', 'p'};

// A smaller record would save no block of the disk, and a larger one would hold up the loop.
constexpr std::size_t kLeastPackedBytes = 8 * kKiB;
constexpr std::size_t kMostPackedBytes = 2 * kMiB;

// Replaying a record takes as long as replaying this many bytes.
constexpr std::uint64_t kRecordWeight = 256;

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

// A record as format 1 stores it.
struct WholeRecord {
  DbId db{};
  Lsn previous = 0;
  std::optional<Instant> data_from;
  std::string_view bytes;
};

// Format 2 has the records' bytes, each after a checksum of its own; then their heads; and then
// the size of the heads. The batch's checksum leaves out the bytes, so that they can be
// overwritten.
struct Head {
  static constexpr std::size_t kFieldsInV1 = 5;  // The last is left out while it is zero.

  DbId db{};
  Lsn previous = 0;
  std::optional<Instant> data_from;
  std::uint64_t size_bytes = 0;
  std::optional<std::uint64_t> wiped_before;
  std::uint64_t unpacked_bytes = 0;
};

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
std::string WithHeader(const Magic& magic, Format format, std::string file) {
  const auto version = static_cast<std::uint64_t>(format);
  const std::string_view body = std::string_view(file).substr(sizeof(FileHeader));
  Store(FileHeader{magic, version, body.size(), Checksum(body, version)}, file);
  return file;
}

Result<std::string_view> BodyOf(const Magic& magic, std::string_view file) {
  const std::optional<FileHeader> header = Load<FileHeader>(file);
  if (!header || header->magic != magic) return Fail(ErrorKind::kDamaged, "its header is wrong");
  const std::string_view body = file.substr(sizeof(FileHeader), header->body_bytes);
  if (body.size() != header->body_bytes || Checksum(body, header->version) != header->checksum) {
    return Fail(ErrorKind::kDamaged, "its checksum is wrong");
  }
  const auto newest = static_cast<std::uint64_t>(kNewestFormat);
  if (header->version == 0 || header->version > newest) {
    return Fail(ErrorKind::kTooNew, "it has format {}, and this version of Neap reads up to {}",
                header->version.value(), newest);
  }
  return body;
}

// The heads of a batch of format 2. Empty if their size is impossible.
std::string_view HeadsOf(std::string_view batch) {
  if (batch.size() < sizeof(BatchHeader) + sizeof(Word)) return {};
  batch = batch.substr(sizeof(BatchHeader));
  const std::size_t end = batch.size() - sizeof(Word);
  const std::uint64_t size_bytes = Load<Word>(batch.substr(end)).value_or(0);
  return size_bytes <= end ? batch.substr(end - size_bytes, size_bytes) : std::string_view();
}

std::uint64_t ChecksumOf(Format format, std::string_view batch, std::uint64_t seed) {
  if (format == Format::kV1) return Checksum(batch.substr(kChecksummedFrom), seed);
  const std::string_view header = batch.substr(0, sizeof(BatchHeader)).substr(kChecksummedFrom);
  return Checksum(HeadsOf(batch), Checksum(header, seed));
}

// Fails if a head names bytes that are not there.
bool AddRecord(Batch& batch, const Head& head, std::string_view segment, std::string_view& bodies) {
  const std::optional<Word> checksum = Load<Word>(bodies);
  if (!checksum || head.size_bytes > bodies.size() - sizeof(Word)) return false;
  const std::string_view bytes = bodies.substr(sizeof(Word), head.size_bytes);
  const bool intact = Checksum(bytes, batch.first_lsn + batch.records.size()) == *checksum;
  batch.records.push_back({head.db, head.previous, head.data_from, intact ? bytes : "",
                           head.wiped_before, intact, intact ? head.unpacked_bytes : 0});
  batch.extents.push_back(
      {static_cast<std::uint64_t>(bodies.data() - segment.data()), sizeof(Word) + head.size_bytes});
  bodies.remove_prefix(batch.extents.back().size_bytes);
  return true;
}

// Moves `offset` past the batch, if a sound one is there.
Result<std::optional<Batch>> TakeBatch(const SegmentContents& segment, std::uint64_t salt,
                                       std::size_t& offset) {
  const std::string_view rest = segment.bytes.view().substr(offset);
  const std::optional<BatchHeader> header = Load<BatchHeader>(rest);
  if (!header || header->records_bytes > rest.size() - sizeof(BatchHeader)) return std::nullopt;
  const std::string_view whole = rest.substr(0, sizeof(BatchHeader) + header->records_bytes);
  if (ChecksumOf(segment.format, whole, salt ^ offset) != header->checksum) return std::nullopt;

  Batch batch{header->first_lsn, Instant(Duration(header->written.value())),
              Duration(header->keep_at_most.value())};
  std::string_view bodies = whole.substr(sizeof(BatchHeader));
  const bool v1 = segment.format == Format::kV1;
  const Bytes encoded = segment.bytes.Share(v1 ? bodies : HeadsOf(whole));
  Decoder decoder(encoded);
  while (!decoder.rest().empty()) {
    if (v1) {
      const auto record = decoder.Take<WholeRecord>();
      batch.records.push_back({record.db, record.previous, record.data_from, record.bytes});
    } else if (!AddRecord(batch, decoder.Take<Head>(), segment.bytes.view(), bodies) &&
               !decoder.failed()) {
      return std::nullopt;
    }
  }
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

Record Pack(Record record, std::string& scratch) {
  const std::size_t size = record.bytes.size();
  if (size < kLeastPackedBytes || size > kMostPackedBytes) return record;
  const std::string_view packed = table::Compress(Compression::kLz4, record.bytes, scratch);
  if (packed.size() > size / 8 * 7) return record;
  record.bytes = packed;
  record.unpacked_bytes = size;
  return record;
}

std::optional<Bytes> Unpack(const Record& record) {
  if (record.unpacked_bytes == 0) return Bytes(std::string(record.bytes));
  if (record.unpacked_bytes > kMostPackedBytes) return std::nullopt;
  std::string bytes(record.unpacked_bytes, '\0');
  if (!table::Decompress(Compression::kLz4, record.bytes, bytes)) return std::nullopt;
  return Bytes(std::move(bytes));
}

std::uint64_t ExtraWeight(const Record& record) {
  const std::uint64_t half = std::min<std::uint64_t>(record.unpacked_bytes, kMostPackedBytes) / 2;
  return kRecordWeight + half - std::min<std::uint64_t>(half, record.bytes.size());
}

BatchBuilder::BatchBuilder(Lsn first_lsn, Instant written)
    : first_lsn_(first_lsn), next_lsn_(first_lsn), written_(written), bytes_(TakeSpareBuffer()) {
  bytes_.resize(sizeof(BatchHeader));
}

Extent BatchBuilder::Add(const Record& record, Duration keep_at_most) {
  keep_at_most_ = std::min(keep_at_most_, keep_at_most);
  const Lsn lsn = next_lsn_++;
  const Extent extent{bytes_.size(), sizeof(Word) + record.bytes.size()};
  // The heads come last, and must not make a large record be copied again.
  const std::size_t needed = extent.end() + heads_.size() + kKiB;
  if (needed > bytes_.capacity()) bytes_.reserve(std::max(needed, 2 * bytes_.capacity()));
  bytes_.append(BytesOf(Word(record.intact ? Checksum(record.bytes, lsn) : 0)))
      .append(record.bytes);
  Encoder(heads_).Put(Head{record.db, record.previous, record.data_from, record.bytes.size(),
                           record.wiped_before, record.unpacked_bytes});
  return extent;
}

std::size_t BatchBuilder::size_bytes() const {
  return bytes_.size() + heads_.size() + sizeof(Word);
}

Bytes BatchBuilder::Finish(std::uint64_t salt, std::uint64_t offset) && {
  bytes_.append(heads_).append(BytesOf(Word(heads_.size())));
  Store(BatchHeader{salt, 0, bytes_.size() - sizeof(BatchHeader), first_lsn_,
                    written_.time_since_epoch().count(), keep_at_most_.count()},
        bytes_);
  Store(Word(ChecksumOf(kNewestFormat, bytes_, salt ^ offset)), bytes_,
        offsetof(BatchHeader, checksum));
  return ShareSpareBuffer(std::move(bytes_));
}

std::string SegmentHeader(Format format, std::uint64_t salt) {
  return WithHeader(kSegmentMagic, format,
                    std::string(sizeof(FileHeader), '\0').append(BytesOf(Word(salt))));
}

Result<SegmentContents> ParseSegment(Bytes bytes) {
  const std::string_view file = bytes.view();
  NEAP_LET(const std::string_view marker, BodyOf(kSegmentMagic, file));
  const std::optional<Word> salt = Load<Word>(marker);
  if (!salt) return Fail(ErrorKind::kDamaged, "its header is short");

  SegmentContents contents{std::move(bytes),
                           static_cast<Format>(Load<FileHeader>(file)->version.value())};
  std::size_t offset = sizeof(FileHeader) + marker.size();
  while (offset != std::string_view::npos && !AllZeros(file.substr(offset))) {
    NEAP_LET(std::optional<Batch> batch, TakeBatch(contents, *salt, offset));
    if (batch) {
      contents.batches.push_back(std::move(*batch));
    } else {
      contents.has_stray_bytes = true;
      offset = file.find(marker, offset + 1);
    }
  }
  return contents;
}

std::string EncodeCheckpoint(Format format, const Checkpoint& checkpoint, std::string summary) {
  NEAP_CHECK(checkpoint.summary.empty());
  std::string head(sizeof(FileHeader), '\0');
  Encoder(head).Put(checkpoint);
  head.pop_back();  // The length of the summary, which is the last field.
  Encoder(head).Put(summary.size());
  summary.insert(0, head);
  return WithHeader(kCheckpointMagic, format, std::move(summary));
}

Result<Checkpoint> ParseCheckpoint(const Bytes& bytes, DbId db) {
  NEAP_LET(const std::string_view body, BodyOf(kCheckpointMagic, bytes.view()));
  NEAP_LET(Checkpoint checkpoint, DecodeSound<Checkpoint>(bytes.Share(body)));
  if (checkpoint.db != db) return Fail(ErrorKind::kDamaged, "it belongs to another database");
  if (checkpoint.last > kMaxLsn) return Fail(ErrorKind::kDamaged, "it names an impossible record");
  return checkpoint;
}

}  // namespace neap::log
