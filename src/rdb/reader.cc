#include "rdb/reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "rdb/crc64.h"
#include "rdb/packs.h"
#include "rdb/stream_reader.h"

namespace neap::rdb {
namespace {

constexpr int kOldestRedis = 9;
// A new version only adds types, so none is too new in itself.
constexpr int kOldestValkey = 80;  // Earlier releases wrote Redis's versions.
constexpr std::size_t kEndMarkDigits = 40;
constexpr std::size_t kShownKeyBytes = 200;
constexpr std::size_t kPayloadEndBytes = 2 + 8;  // A version and a checksum.

class Reader {
 public:
  Reader(Input input, Sink& sink) : input_(std::move(input)), sink_(sink) {}

  Result<> Run() {
    ReadHeader();
    while (input_.ok() && ReadRecord()) {
    }
    if (input_.ok()) ReadEnd();
    if (input_.ok()) return {};
    const std::string key =
        in_key_ ? fmt::format(", in key '{}' of database {}", Shown(key_.name), key_.database) : "";
    return Fail(input_.error()->kind, "{} (at byte {}{})", input_.error()->message, input_.offset(),
                key);
  }

  Result<> RunOnPayload(bool valkey) {
    valkey_ = valkey;
    ReadAnyValue(static_cast<Code>(input_.Byte()));
    input_.Expect(input_.AtEnd(), "more follows the value");
    return input_.ok() ? Result<>() : Failure(*input_.error());
  }

 private:
  void ReadHeader() {
    const std::string header = input_.AtEnd() ? "" : input_.Take(9);
    valkey_ = header.starts_with("VALKEY");
    int version = 0;
    if ((!valkey_ && !header.starts_with("REDIS")) ||
        !absl::SimpleAtoi(header.substr(valkey_ ? 6 : 5), &version)) {
      input_.Stop({ErrorKind::kInvalid, "it is not an RDB file; if it is compressed, unpack it"});
    } else if (version < kOldestRedis) {
      input_.Stop(
          {ErrorKind::kInvalid, "it is from before Redis 5: load and save it with a later one"});
    }
  }

  void ReadEnd() {
    const std::uint64_t computed = input_.checksum();
    const std::uint64_t stored = input_.LittleEndian(8);  // Zero under `rdbchecksum no`.
    input_.Expect(stored == 0 || stored == computed, "its checksum is wrong");
    // `redis-cli --rdb -` can't cut off the mark with which a server ends a transfer.
    std::size_t digits = 0;
    bool hex = true;
    for (; hex && digits <= kEndMarkDigits && !input_.AtEnd(); ++digits)
      hex = absl::ascii_isxdigit(input_.Byte());
    if (digits > 0 && (!hex || digits != kEndMarkDigits))
      input_.Stop({ErrorKind::kInvalid, "more follows the snapshot, as in an append-only file"});
  }

  // Returns false at the end.
  bool ReadRecord() {
    const auto code = static_cast<Code>(input_.Byte());
    const auto skip_lengths = [this](int count) {
      while (count-- > 0) input_.Length();
    };
    switch (code) {
      case Code::kEnd:
        return false;
      case Code::kDatabase:
        key_.database = input_.Length();
        break;
      case Code::kExpiry:
        key_.expires_ms = input_.Signed(8);
        break;
      case Code::kFrequency:
        input_.Byte();
        break;
      case Code::kIdleTime:
        skip_lengths(1);
        break;
      case Code::kSizes:
        skip_lengths(2);
        break;
      case Code::kSlotSizes:
        skip_lengths(3);
        break;
      case Code::kProperty:
        input_.String();
        input_.String();
        break;
      case Code::kFunctions:
        input_.String();
        Omit("a library of functions");
        break;
      case Code::kModuleData:
        PassOverModuleData();
        break;
      default:
        ReadKey(code);
    }
    return true;
  }

  void Omit(std::string_view what) {
    if (input_.ok()) Heed(input_, sink_.OnOmitted(what));
  }

  // A module's id, and then fields that each begin with their kind.
  void PassOverModuleData() {
    enum Kind : std::uint8_t { kNoMore, kSigned, kUnsigned, kFloat, kDouble, kText };
    input_.Length();
    for (std::uint64_t kind = 0; (kind = input_.Length()) != kNoMore && input_.ok();) {
      input_.Expect(kind <= kText, "a module's data is damaged");
      if (kind == kSigned || kind == kUnsigned) input_.Length();
      if (kind == kFloat || kind == kDouble) input_.Take(kind == kFloat ? 4 : 8);
      if (kind == kText) input_.String();
    }
    Omit("a module's own data");
  }

  void ReadKey(Code code) {
    // No key's name follows a record that is no value.
    in_key_ = code < Code{0x80};
    if (in_key_) key_.name = input_.String();
    if (!input_.ok()) in_key_ = false;
    ReadAnyValue(code);
    if (!input_.ok()) return;
    in_key_ = false;
    key_.expires_ms.reset();
  }

  void ReadAnyValue(Code code) {
    const bool foreign = code > Code::kStream3 && valkey_ != (code == Code::kValkeyExpiringHash);
    if (code == Code::kModule) {
      input_.Stop({ErrorKind::kInvalid, "a value has a module's type"});
    } else if (foreign || !ReadValue(code)) {
      input_.Stop({ErrorKind::kTooNew, fmt::format("type {} is unknown", static_cast<int>(code))});
    }
    if (input_.ok()) Heed(input_, sink_.OnKeyEnd());
  }

  // Returns false if the code is unknown.
  bool ReadValue(Code code) {
    using enum Code;
    switch (code) {
      case kString:
        Begin(Type::kString);
        Add({input_.String()});
        break;
      case kList:
        ReadPlain(Type::kList);
        break;
      case kSet:
        ReadPlain(Type::kSet);
        break;
      case kHash:
        ReadPlain(Type::kHash);
        break;
      case kSortedSet:
        ReadPlain(Type::kSortedSet);
        break;
      case kIntSet:
        ReadPacked(Type::kSet, Pack::kIntSet);
        break;
      case kSetListpack:
        ReadPacked(Type::kSet, Pack::kListpack);
        break;
      case kSortedSetZiplist:
        ReadPacked(Type::kSortedSet, Pack::kZiplist);
        break;
      case kSortedSetListpack:
        ReadPacked(Type::kSortedSet, Pack::kListpack);
        break;
      case kHashZiplist:
        ReadPacked(Type::kHash, Pack::kZiplist);
        break;
      case kHashListpack:
        ReadPacked(Type::kHash, Pack::kListpack);
        break;
      case kListOfZiplists:
        ReadListOf(Pack::kZiplist);
        break;
      case kListOfListpacks:
        ReadListOf(Pack::kListpack);
        break;
      case kValkeyExpiringHash:
      case kExpiringHash:
        ReadExpiringHash();
        break;
      case kExpiringHashListpack:
        ReadPackedExpiringHash();
        break;
      default: {
        constexpr std::array kStreams = {kStream1, kStream2, kStream3, kStream4, kStream5};
        const auto* const found = std::ranges::find(kStreams, code);
        if (found == kStreams.end()) return false;
        Begin(Type::kStream);
        ReadStream(input_, static_cast<int>(found - kStreams.begin()) + 1, sink_);
      }
    }
    return true;
  }

  void Begin(Type type) {
    key_.type = type;
    if (input_.ok()) Heed(input_, sink_.OnKey(key_));
  }

  void Add(const Item& item) {
    input_.Expect(!std::isnan(item.score), "a score is not a number");
    if (input_.ok()) Heed(input_, sink_.OnItem(item));
  }

  void ReadPlain(Type type) {
    Begin(type);
    for (auto left = input_.Length(); left > 0 && input_.ok(); --left) {
      Add({input_.String(), type == Type::kHash ? input_.String() : "",
           type == Type::kSortedSet ? std::bit_cast<double>(input_.LittleEndian(8)) : 0});
    }
  }

  void ReadPack(Pack form) {
    for (PackReader pack(input_, form); !pack.AtEnd();) {
      const std::string bytes = pack.Next();
      double score = 0;
      if (key_.type == Type::kSortedSet)
        input_.Expect(absl::SimpleAtod(pack.Next(), &score), "a score is not a number");
      Add({bytes, key_.type == Type::kHash ? pack.Next() : "", score});
    }
  }

  void ReadPacked(Type type, Pack form) {
    Begin(type);
    ReadPack(form);
  }

  // Among listpacks, a large element stands alone.
  void ReadListOf(Pack form) {
    constexpr std::uint64_t kAlone = 1;
    constexpr std::uint64_t kPacked = 2;
    Begin(Type::kList);
    for (auto left = input_.Length(); left > 0 && input_.ok(); --left) {
      const std::uint64_t kind = form == Pack::kListpack ? input_.Length() : kPacked;
      input_.Expect(kind == kAlone || kind == kPacked, "a list is damaged");
      kind == kAlone ? Add({input_.String()}) : ReadPack(form);
    }
  }

  // Redis counts each expiry from just before the least, and has 0 for none. Valkey has -1.
  void ReadExpiringHash() {
    Begin(Type::kHash);
    const std::uint64_t least = valkey_ ? 0 : input_.LittleEndian(8);
    for (auto left = input_.Length(); left > 0 && input_.ok(); --left) {
      const std::uint64_t later = valkey_ ? 0 : input_.Length();
      const std::string name = input_.String();
      const std::string value = input_.String();
      const auto expires =
          valkey_ ? input_.Signed(8) : static_cast<std::int64_t>(least + later - 1);
      const bool none = valkey_ ? expires == -1 : later == 0;
      Add({name, value, 0, none ? std::nullopt : std::optional(expires)});
    }
  }

  void ReadPackedExpiringHash() {
    Begin(Type::kHash);
    input_.Take(8);  // The least expiry.
    for (PackReader pack(input_, Pack::kListpack); !pack.AtEnd();) {
      const std::string name = pack.Next();
      const std::string value = pack.Next();
      const std::int64_t expires = pack.NextInteger();
      Add({name, value, 0, expires == 0 ? std::nullopt : std::optional(expires)});
    }
  }

  Input input_;
  Sink& sink_;
  bool valkey_ = false;
  Key key_;
  bool in_key_ = false;
};

}  // namespace

Result<> Read(Source source, Sink& sink, std::size_t most_string_bytes) {
  return Reader(Input(std::move(source), most_string_bytes), sink).Run();
}

bool IsSoundPayload(std::string_view payload) {
  if (payload.size() < kPayloadEndBytes) return false;
  const std::size_t size = payload.size() - 8;
  return Input(payload.substr(size)).LittleEndian(8) == Crc64(payload.substr(0, size));
}

Result<> ReadPayload(std::string_view payload, Sink& sink, std::size_t most_string_bytes) {
  const std::size_t size = payload.size() - kPayloadEndBytes;
  const bool valkey = Input(payload.substr(size)).LittleEndian(2) >= kOldestValkey;
  return Reader(Input(payload.substr(0, size), most_string_bytes), sink).RunOnPayload(valkey);
}

std::string Shown(std::string_view name) {
  return absl::Utf8SafeCHexEscape(std::string(name.substr(0, kShownKeyBytes)));
}

}  // namespace neap::rdb
