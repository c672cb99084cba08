#include "admin/rdb_export.h"

#include "admin/barrier.h"
#include "admin/borrowed_files.h"
#include "base/checksum.h"
#include "catalog/backups.h"
#include "collections/field_expiry.h"
#include "rdb/reader.h"
#include "transfer/dumping.h"
#include "transfer/frozen_database.h"

namespace neap::admin {
namespace {

constexpr std::size_t kFilesAtOnce = 8;
constexpr std::size_t kWriteBytes = kMiB;
constexpr std::uint64_t kUsualDatabases = 16;  // In Redis's settings.

// `number` is as in SELECT.
FamilyIndex FamilyOf(const transfer::FrozenDatabase& database, FamilyIndex number) {
  return number < database.hidden_family() ? number : number + 1;
}

engine::Value ValueOf(const table::Entry& entry) {
  return {Bytes(nullptr, entry.value), entry.expiry, entry.typed};
}

Task<Result<bool>> HasExpiringFields(transfer::FrozenDatabase& database, engine::Value value) {
  const auto head = collections::ExpiringHead::Of(value);
  if (!head) co_return false;
  NEAP_CO_LET(const std::uint64_t fields, co_await collections::CountExpiring(database, head->id));
  co_return fields > 0;
}

Task<Result<bool>> AnyKeyHasExpiringFields(transfer::FrozenDatabase& database,
                                           const engine::Settings& settings, const SlotSet& slots) {
  for (FamilyIndex number = 0; number < settings.families.size(); ++number) {
    for (transfer::FrozenDatabase::Walk walk(database, FamilyOf(database, number), {});;) {
      NEAP_CO_LET(const table::Entry* const entry, co_await walk.Next());
      if (entry == nullptr) break;
      if (!entry->typed || !slots.Contains(SlotOf(entry->key))) continue;
      NEAP_CO_LET(const bool found, co_await HasExpiringFields(database, ValueOf(*entry)));
      if (found) co_return true;
    }
  }
  co_return false;
}

// It steps from one large collection to the next.
Task<Result<bool>> AnyHashHasExpiringFields(transfer::FrozenDatabase& database,
                                            const engine::Settings& settings,
                                            const SlotSet& slots) {
  for (engine::KeyRange rest = engine::AllMembers();;) {
    NEAP_CO_LET(const engine::Page page, co_await database.Scan(database.hidden_family(), rest, 1,
                                                                engine::Contents::kKeysAndValues));
    const auto id =
        page.items.empty() ? std::nullopt : engine::IdOfMember(page.items[0].key.view());
    if (!id) co_return false;
    rest.start = engine::MembersOf(*id).end.value_or("");
    const Result<engine::Owner> owner = Decode<engine::Owner>(page.items[0].value);
    // A salvage may have given up the entry that names the key, which only a rewrite puts back.
    if (!owner || page.items[0].key.view() != engine::PrefixOf(*id))
      co_return co_await AnyKeyHasExpiringFields(database, settings, slots);
    if (!slots.Contains(SlotOf(owner->key))) continue;
    NEAP_CO_LET(const auto value, co_await database.Get(owner->family, owner->key));
    if (!value) continue;
    NEAP_CO_LET(const bool found, co_await HasExpiringFields(database, *value));
    if (found) co_return true;
  }
}

class Exporter {
 public:
  Exporter(Cluster& cluster, DbId id, const ExportTarget& target, transfer::Scratch& scratch)
      : cluster_(cluster), id_(id), target_(target), scratch_(scratch) {}

  Task<Result<ExportSummary>> Run() {
    NEAP_CO_LET(const std::vector<Exported> partitions,
                co_await cluster_.Persevere([&] { return Fetch(); }));
    NEAP_CO_TRY(co_await ChooseVersion(partitions));
    if (target_.for_valkey) writer_.UseValkeysWords();
    summary_.moment = Instant::max();
    for (const Exported& partition : partitions) {
      NEAP_CO_TRY(co_await WritePartition(partition.image, partition.record.settings));
      summary_.moment = std::min(summary_.moment, partition.image.TimeOfDay());
    }
    writer_.Finish();
    NEAP_CO_TRY(Flush());
    if (used_families_ > kUsualDatabases) {
      summary_.needs.push_back(
          fmt::format("Start the server with `--databases {}` or more.", used_families_));
    }
    if (writer_.has_disputed_word()) {
      summary_.needs.push_back(fmt::format(
          "A stream has a word of exactly 16,378 or 2,097,146 bytes, which servers store in two "
          "ways. {}",
          target_.for_valkey ? "It is written for Valkey 9.1, and Redis 7 refuses it."
                             : "It needs Redis 7. For Valkey 9.1, export it with --for-valkey."));
    }
    co_return summary_;
  }

 private:
  // Each takes a new moment, and keeps the files of earlier attempts that are still part of it.
  Task<Result<std::vector<Exported>>> Fetch() {
    NEAP_CO_LET(ExportedPartitions moment, co_await ExportWhole(cluster_, id_));
    NEAP_CO_TRY(co_await CopyAll(moment.partitions));
    for (Exported& partition : moment.partitions) partition.channel.reset();
    co_return std::move(moment.partitions);
  }

  Task<Result<>> CopyAll(std::span<const Exported> lenders) {
    BorrowedFiles borrowed(lenders, [&](FileId file) { return files_.contains(file); });
    const std::vector<FileInfo>& files = borrowed.files();
    co_return co_await ForEach(files.size(), kFilesAtOnce, [&](std::size_t i) -> Task<Result<>> {
      const Result<> copied = co_await Copy(borrowed, files[i]);
      if (copied || copied.error().kind == ErrorKind::kSystem) co_return copied;
      co_await borrowed.Doubt(files[i]);
      co_return NotYet("after {} files: {}", files_.size(), copied.error().message);
    });
  }

  // Only the scratch fails with kSystem.
  Task<Result<>> Copy(BorrowedFiles& borrowed, FileInfo file) {
    if (files_.contains(file.id)) co_return {};
    transfer::ScratchFile copy(scratch_);
    RunningChecksum checksum;
    while (copy.size_bytes() < file.size_bytes) {
      const Result<Bytes> chunk = co_await borrowed.ReadChunk(file.id, copy.size_bytes());
      if (!chunk) co_return NotYet("{}", chunk.error().message);
      if (chunk->empty()) break;
      checksum.Add(chunk->view());
      NEAP_CO_TRY(copy.Append(chunk->view()));
      copied_bytes_ += chunk->size();
      cluster_.Report(fmt::format("copied {} of {}", FormatSize(copied_bytes_),
                                  FormatSize(borrowed.size_bytes())));
    }
    if (checksum.value() != file.checksum) co_return NotYet("one arrived damaged");
    borrowed.Return(file.id);
    files_.emplace(file.id, std::move(copy));
    co_return {};
  }

  Task<Result<>> ChooseVersion(std::span<const Exported> partitions) {
    using enum rdb::Writer::Version;
    for (const Exported& partition : partitions) {
      const engine::Settings& settings = partition.record.settings;
      transfer::FrozenDatabase database(settings.hidden_family(), ExpiredBy(partition.image));
      NEAP_CO_TRY(co_await database.Open(partition.image.manifest, files_));
      const SlotSet slots = SlotsOfImage(partition.image, settings);
      NEAP_CO_LET(const bool found, co_await AnyHashHasExpiringFields(database, settings, slots));
      if (!found) continue;
      writer_ = rdb::Writer(target_.for_valkey ? kValkey9 : kRedis74);
      summary_.needs.emplace_back(
          target_.for_valkey ? "A hash has fields that expire, so it needs Valkey 9.0 or later."
                             : "A hash has fields that expire, so it needs Redis 7.4 or later. For "
                               "Valkey 9, export it with --for-valkey.");
      break;
    }
    co_return {};
  }

  Task<Result<>> WritePartition(const host::Image& image, const engine::Settings& settings) {
    transfer::FrozenDatabase database(settings.hidden_family(), ExpiredBy(image));
    NEAP_CO_TRY(co_await database.Open(image.manifest, files_));
    const SlotSet slots = SlotsOfImage(image, settings);
    for (FamilyIndex number = 0; number < settings.families.size(); ++number)
      NEAP_CO_TRY(co_await WriteFamily(database, number, slots));
    co_return {};
  }

  Task<Result<>> WriteFamily(transfer::FrozenDatabase& database, FamilyIndex number,
                             const SlotSet& slots) {
    const FamilyIndex family = FamilyOf(database, number);
    const auto drain = [this] { return writer_.size_bytes() < kWriteBytes ? Result<>() : Flush(); };
    for (transfer::FrozenDatabase::Walk walk(database, family, {});;) {
      NEAP_CO_LET(const table::Entry* const entry, co_await walk.Next());
      if (entry == nullptr) co_return {};
      // After a split, its files have stale copies of the other half's keys.
      if (!slots.Contains(SlotOf(entry->key))) continue;
      ++summary_.keys;
      used_families_ = std::max<std::uint64_t>(used_families_, number + 1);
      const std::uint64_t bytes_before = summary_.bytes;
      const engine::Value value = ValueOf(*entry);
      const Result<> dumped =
          co_await transfer::Dump(database, {family, entry->key}, number, value, writer_, drain);
      if (!dumped) {
        co_return Fail(dumped.error().kind, "{} (in key '{}' of database {})",
                       dumped.error().message, rdb::Shown(entry->key), number);
      }
      if (summary_.bytes > bytes_before) co_await io::Yield(cluster_.runtime());
    }
  }

  Result<> Flush() {
    const std::string bytes = writer_.TakeBytes();
    summary_.bytes += bytes.size();
    cluster_.Report(fmt::format("wrote {} keys in {}", summary_.keys, FormatSize(summary_.bytes)));
    return target_.append(bytes);
  }

  Cluster& cluster_;
  DbId id_;
  const ExportTarget& target_;
  transfer::Scratch& scratch_;
  transfer::ScratchFiles files_;
  std::uint64_t used_families_ = 0;
  std::uint64_t copied_bytes_ = 0;
  rdb::Writer writer_;
  ExportSummary summary_;
};

}  // namespace

Task<Result<ExportSummary>> ExportRdb(Cluster& cluster, std::string name, ExportTarget target,
                                      transfer::Scratch& scratch) {
  NEAP_CO_LET(const catalog::Database record, co_await cluster.Find(name));
  io::Consensus& consensus = cluster.catalog().consensus();
  catalog::Backup note{record.settings.identity.phase_seed, name, target.place,
                       cluster.runtime().WallTime()};
  const auto store_note = [&] { return NoteBackup(consensus, note); };
  NEAP_CO_LET(const auto notes, co_await cluster.Persevere([&] {
    return catalog::ListBackups(consensus, note.phase_seed);
  }));
  // Until an earlier export has gone, a later date would hide that it has what was deleted since.
  const auto earlier = std::ranges::find(notes, note.place, &catalog::Backup::place);
  if (earlier == notes.end() || earlier->destroyed)
    NEAP_CO_TRY(co_await cluster.Persevere(store_note));
  Exporter exporter(cluster, record.id, target, scratch);
  NEAP_CO_LET(ExportSummary summary, co_await exporter.Run());
  NEAP_CO_TRY(target.commit());
  note.begun = summary.moment;
  // The file is made, and purges name it, whether or not the catalog still answers.
  (void)co_await cluster.Persevere(store_note);
  co_return summary;
}

}  // namespace neap::admin
