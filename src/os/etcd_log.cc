#include "os/etcd_log.h"

#include <array>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <set>

namespace neap::os {
namespace {

namespace fs = std::filesystem;

// The kinds of record, as in etcd's package `wal`.
enum Kind : std::uint8_t { kIdentity = 1, kEntry, kState, kChecksum, kSnapshot };

// Far more than an entry can have.
constexpr std::uint64_t kMaxRecordBytes = 64 * kMiB;

// A protobuf message, as far as its first three fields go.
struct Message {
  std::array<std::uint64_t, 4> numbers{};  // By field.
  std::string_view bytes;                  // Of the last field that has any.
};

std::optional<std::uint64_t> TakeNumber(std::string_view& rest) {
  std::uint64_t number = 0;
  for (unsigned shift = 0; shift < 64 && !rest.empty(); shift += 7) {
    const auto byte = static_cast<unsigned char>(rest.front());
    rest.remove_prefix(1);
    number |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  return std::nullopt;
}

std::optional<Message> Parse(std::string_view rest) {
  constexpr std::uint64_t kNumber = 0;
  constexpr std::uint64_t kBytes = 2;
  Message message;
  while (!rest.empty()) {
    const std::optional<std::uint64_t> tag = TakeNumber(rest);
    const std::optional<std::uint64_t> number = TakeNumber(rest);
    if (!tag || !number) return std::nullopt;
    if (*tag % 8 == kBytes && *number <= rest.size()) {
      message.bytes = rest.substr(0, *number);
      rest.remove_prefix(*number);
    } else if (*tag % 8 != kNumber) {
      return std::nullopt;
    } else if (*tag / 8 < message.numbers.size()) {
      message.numbers.at(*tag / 8) = *number;
    }
  }
  return message;
}

// A record follows its length, whose top byte counts the padding. Zeros follow the last.
bool ReadRecord(std::istream& file, std::string& record) {
  std::array<char, 8> head{};
  if (!file.read(head.data(), head.size())) return false;
  const std::uint64_t word =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(head.data()));
  const std::uint64_t size_bytes = word << 8U >> 8U;
  if (size_bytes == 0 || size_bytes > kMaxRecordBytes) return false;
  record.resize(size_bytes);
  file.read(record.data(), static_cast<std::streamsize>(size_bytes));
  return file.ignore(static_cast<std::streamsize>((word >> 56U) % 8)).good();
}

// CRC-32C, continued from that of all earlier records.
std::uint32_t Extend(std::uint32_t checksum, std::string_view bytes) {
  static const auto kTable = [] {
    std::array<std::uint32_t, 256> table{};
    for (std::uint32_t byte = 0; byte < table.size(); ++byte) {
      boost::crc_optimal<32, 0x1edc6f41, 0, 0, true, true> one;
      one.process_byte(static_cast<unsigned char>(byte));
      table.at(byte) = one.checksum();
    }
    return table;
  }();
  checksum = ~checksum;
  for (const char byte : bytes)
    checksum = kTable[(checksum ^ static_cast<unsigned char>(byte)) & 0xffU] ^ (checksum >> 8U);
  return ~checksum;
}

class Reader {
 public:
  void Read(const fs::path& path) {
    std::ifstream file(path, std::ios::binary);
    std::uint32_t checksum = 0;
    for (std::string bytes; ReadRecord(file, bytes);) {
      const std::optional<Message> record = Parse(bytes);
      if (!record) return;
      const std::uint64_t kind = record->numbers[1];
      const auto stored = static_cast<std::uint32_t>(record->numbers[2]);
      checksum = kind == kChecksum ? stored : Extend(checksum, record->bytes);
      const std::optional<Message> data = Parse(record->bytes);
      if (checksum != stored || !data) return;
      Take(kind, *data);
    }
  }

  [[nodiscard]] bool has_entry() const { return last_entry_.second > 0; }

  [[nodiscard]] std::optional<EtcdLog> Log() const {
    if (log_.identity.member == 0) return std::nullopt;
    Position last = last_entry_;
    // etcd passes over a snapshot that it had yet to note as committed.
    for (const Position& snapshot : snapshots_) {
      if (snapshot.second <= committed_) last = std::max(last, snapshot);
    }
    EtcdLog log = log_;
    std::tie(log.last_term, log.last_index) = last;
    return log;
  }

 private:
  using Position = std::pair<std::uint64_t, std::uint64_t>;  // A term and an index.

  void Take(std::uint64_t kind, const Message& data) {
    const auto& field = data.numbers;
    if (kind == kIdentity) log_.identity = {.cluster = field[2], .member = field[1]};
    if (kind == kEntry) last_entry_ = {field[2], field[3]};  // It replaces any from its index on.
    if (kind == kSnapshot) snapshots_.emplace_back(field[2], field[1]);
    if (kind == kState) {
      log_.term = field[1];
      log_.vote = field[2];
      committed_ = field[3];
    }
  }

  EtcdLog log_;
  Position last_entry_;
  std::vector<Position> snapshots_;
  std::uint64_t committed_ = 0;
};

}  // namespace

std::optional<EtcdLog> ReadEtcdLog(const fs::path& folder) {
  std::set<fs::path> files;  // Their names rise.
  std::error_code unreadable;
  for (fs::directory_iterator file(folder, unreadable), end; file != end;
       file.increment(unreadable)) {
    if (file->path().extension() == ".wal") files.insert(file->path());
  }
  // Each begins with the ids and the state, so as a rule the last one tells all.
  Reader reader;
  for (auto first = files.end(); first != files.begin() && !reader.has_entry();) {
    reader = {};
    for (auto file = --first; file != files.end(); ++file) reader.Read(*file);
  }
  return reader.Log();
}

}  // namespace neap::os
