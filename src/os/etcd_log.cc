#include "os/etcd_log.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <map>
#include <ranges>
#include <set>

#include "os/etcd_gateway.h"
#include "os/etcd_protobuf.h"
#include "os/files.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// The kinds of record, as in etcd's package `wal`.
enum Kind : std::uint8_t { kIdentity = 1, kEntry, kState, kChecksum, kSnapshot };
// As in its package `raftpb`: a type of entry, and two types of change.
constexpr std::uint64_t kChangeOfMembers = 1;
constexpr std::uint64_t kAddMember = 0;
constexpr std::uint64_t kRemoveMember = 1;

// Far more than an entry can have.
constexpr std::uint64_t kMaxRecordBytes = 64 * kMiB;
constexpr std::size_t kHeadBytes = 8;
constexpr std::size_t kSectorBytes = 512;

// A record follows its length, whose top byte counts the padding. Zeros follow the last.
std::string Framed(std::string_view record) {
  const std::uint64_t padding = -record.size() % 8;
  std::string frame(kHeadBytes + record.size() + padding, '\0');
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(frame.data()),
                                  record.size() | (padding > 0 ? (0x80U | padding) << 56U : 0));
  record.copy(&frame[kHeadBytes], record.size());
  return frame;
}

// By etcd's own test: a sector of it was never written.
bool IsTorn(std::string_view record, std::uint64_t offset) {
  while (!record.empty()) {
    const std::string_view sector = record.substr(0, kSectorBytes - offset % kSectorBytes);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    record.remove_prefix(sector.size());
    offset += sector.size();
  }
  return false;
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

// Their names are two numbers, of which the second is an index: that of a snapshot, or the first
// that a file of the log was to have.
std::multimap<std::uint64_t, fs::path> FilesByIndex(const fs::path& folder,
                                                    std::string_view extension) {
  std::set<fs::path> files;
  std::error_code unreadable;
  for (fs::directory_iterator file(folder, unreadable), end; file != end;
       file.increment(unreadable)) {
    if (file->path().extension() == extension) files.insert(file->path());
  }
  std::multimap<std::uint64_t, fs::path> by_index;
  std::uint64_t highest = 0;  // So that they keep the order of their names.
  for (const fs::path& file : files) {
    const std::string name = file.stem();
    std::uint64_t index = 0;
    if (!absl::SimpleHexAtoi(name.substr(name.find('-') + 1), &index)) continue;
    highest = std::max(highest, index);
    by_index.emplace(highest, file);
  }
  return by_index;
}

Address PeerIn(std::string_view attributes) {
  return AddressOf(Field(Json::parse(attributes, nullptr, false), "peerURLs"));
}

// A snapshot's data are a tree of keys, with the members under /0/members.
std::optional<std::vector<EtcdSeat>> MembersInSnapshot(const fs::path& path) {
  const std::string file = ReadFile(path).value_or("");
  const Protobuf outer = ParseProtobuf(file).value_or(Protobuf{});
  if (outer.bytes[2].empty() || Extend(0, outer.bytes[2]) != outer.numbers[1]) return std::nullopt;
  const Json tree =
      Json::parse(ParseProtobuf(outer.bytes[2]).value_or(Protobuf{}).bytes[1], nullptr, false);
  const Json& cluster = Field(Field(Field(tree, "Root"), "Children"), "0");
  const Json& listed = Field(Field(Field(cluster, "Children"), "members"), "Children");
  std::vector<EtcdSeat> members;
  for (const auto& member : listed.items()) {
    const Json& value = Field(Field(Field(member.value(), "Children"), "raftAttributes"), "Value");
    std::uint64_t id = 0;
    if (value.is_string() && absl::SimpleHexAtoi(member.key(), &id))
      members.push_back({id, PeerIn(value.get<std::string>())});
  }
  return members;
}

class Reader {
 public:
  // From the file that has that index on. Each begins with the ids and the state.
  Reader(const fs::path& folder, std::uint64_t index) {
    const auto files = FilesByIndex(folder / "wal", ".wal");
    auto file = files.upper_bound(index);
    if (file != files.begin()) --file;
    for (; file != files.end(); ++file) Read(file->second);
  }

  // etcd passes over a snapshot that it had yet to note as committed.
  [[nodiscard]] bool Accepts(std::uint64_t snapshot) const {
    return snapshot <= committed_ && snapshots_.contains(snapshot);
  }

  [[nodiscard]] std::optional<EtcdFolder> Folder(std::uint64_t snapshot,
                                                 std::vector<EtcdSeat> members) const {
    if (log_.identity.member == 0) return std::nullopt;
    Position last = last_entry_;
    for (const auto& [index, term] : snapshots_) {
      if (Accepts(index)) last = std::max(last, Position{term, index});
    }
    EtcdFolder folder{log_, members, members};
    std::tie(folder.log.last_term, folder.log.last_index) = last;
    if (snapshot > 0 && members.empty()) return folder;

    std::set<std::uint64_t> removed;
    for (const auto& [index, change] : changes_) {
      if (index <= snapshot) continue;
      // An entry may ask for what etcd then refuses: an id or an address a second time.
      const EtcdSeat& seat = change.seat;
      if (!change.adds) {
        if (std::erase_if(members, [&](auto& one) { return one.id == seat.id; }) > 0)
          removed.insert(seat.id);
      } else if (!removed.contains(seat.id) && std::ranges::none_of(members, [&](auto& one) {
                   return one.id == seat.id || one.peer == seat.peer;
                 })) {
        members.push_back(seat);
      }
      if (index <= committed_) folder.members = members;
    }
    folder.next_members = std::move(members);
    return folder;
  }

  [[nodiscard]] Result<> Raise(std::uint64_t term) const {
    if (log_.term >= term) return {};
    if (damaged_ || end_ == 0) {
      return Fail(ErrorKind::kDamaged, "{} is damaged after byte {}. Empty the member's folder",
                  path_.native(), end_);
    }
    const std::string state = PrintProtobuf({term, /*vote=*/0, committed_});
    const std::string frame = Framed(PrintProtobuf({kState, Extend(checksum_, state)}, state));
    const Descriptor file(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
    struct flock whole{};  // As etcd locks it.
    whole.l_type = F_WRLCK;
    if (fcntl(file.get(), F_OFD_SETLK, &whole) != 0) return Refused("lock", path_.native());
    // What is left of a torn write goes first, as when etcd repairs it. The file keeps its size.
    const off_t size_bytes = lseek(file.get(), 0, SEEK_END);
    if (size_bytes < 0 || ftruncate(file.get(), static_cast<off_t>(end_)) != 0 ||
        ftruncate(file.get(), size_bytes) != 0 || fsync(file.get()) != 0) {
      return Refused("write", path_.native());
    }
    NEAP_TRY(WriteAt(file, end_, frame, path_.native()));
    if (fsync(file.get()) != 0) return Refused("sync", path_.native());
    return {};
  }

 private:
  using Position = std::pair<std::uint64_t, std::uint64_t>;  // A term and an index.

  struct Change {
    bool adds = false;
    EtcdSeat seat;
  };

  void Read(const fs::path& path) {
    std::ifstream file(path, std::ios::binary);
    path_ = path;
    end_ = 0;
    std::array<unsigned char, kHeadBytes> head{};
    for (std::string bytes; file.read(reinterpret_cast<char*>(head.data()), head.size());) {
      const std::uint64_t word = boost::endian::load_little_u64(head.data());
      const std::uint64_t size_bytes = word << 8U >> 8U;
      damaged_ |= size_bytes > kMaxRecordBytes;
      if (size_bytes == 0 || size_bytes > kMaxRecordBytes) return;
      bytes.resize(size_bytes + (word >> 56U) % 8);
      if (!file.read(bytes.data(), std::ssize(bytes))) break;
      if (!TakeRecord(std::string_view(bytes).substr(0, size_bytes))) {
        damaged_ |= !IsTorn(bytes, end_ + kHeadBytes);
        return;
      }
      end_ += kHeadBytes + bytes.size();
    }
    damaged_ |= file.bad();
  }

  bool TakeRecord(std::string_view bytes) {
    const std::optional<Protobuf> record = ParseProtobuf(bytes);
    if (!record) return false;
    const std::uint64_t kind = record->numbers[1];
    const auto stored = static_cast<std::uint32_t>(record->numbers[2]);
    const std::optional<Protobuf> data = ParseProtobuf(record->bytes[3]);
    if (!data || (kind != kChecksum && Extend(checksum_, record->bytes[3]) != stored)) return false;
    checksum_ = stored;

    const auto& field = data->numbers;
    if (kind == kIdentity) log_.identity = {.cluster = field[2], .member = field[1]};
    if (kind == kEntry) TakeEntry(*data);
    if (kind == kSnapshot) snapshots_[field[1]] = field[2];
    if (kind == kState) {
      log_.term = field[1];
      log_.vote = field[2];
      committed_ = field[3];
    }
    return true;
  }

  // It replaces any from its index on.
  void TakeEntry(const Protobuf& entry) {
    const std::uint64_t index = entry.numbers[3];
    last_entry_ = {entry.numbers[2], index};
    changes_.erase(changes_.lower_bound(index), changes_.end());
    if (entry.numbers[1] != kChangeOfMembers) return;
    const Protobuf change = ParseProtobuf(entry.bytes[4]).value_or(Protobuf{});
    const std::uint64_t type = change.numbers[2];
    if (type == kAddMember || type == kRemoveMember)
      changes_[index] = {type == kAddMember, {change.numbers[3], PeerIn(change.bytes[4])}};
  }

  EtcdLog log_;
  Position last_entry_;
  std::map<std::uint64_t, std::uint64_t> snapshots_;  // Their terms, by index.
  std::map<std::uint64_t, Change> changes_;           // By index.
  std::uint64_t committed_ = 0;

  fs::path path_;          // The last file.
  std::uint64_t end_ = 0;  // Of the last sound record there.
  std::uint32_t checksum_ = 0;
  bool damaged_ = false;  // So that etcd would refuse it.
};

}  // namespace

std::optional<EtcdFolder> ReadEtcdFolder(const fs::path& folder) {
  const auto snapshots = FilesByIndex(folder / "snap", ".snap");
  for (const auto& [index, path] : std::views::reverse(snapshots)) {
    std::optional<std::vector<EtcdSeat>> members = MembersInSnapshot(path);
    if (!members) continue;
    if (const Reader reader(folder, index); reader.Accepts(index))
      return reader.Folder(index, std::move(*members));
  }
  return Reader(folder, 0).Folder(0, {});
}

Result<> RaiseEtcdTerm(const fs::path& folder, std::uint64_t term) {
  return Reader(folder, UINT64_MAX).Raise(term);
}

}  // namespace neap::os
