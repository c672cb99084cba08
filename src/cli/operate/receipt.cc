#include "cli/operate/receipt.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "admin/usage.h"
#include "catalog/forerunners.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "os/files.h"
#include "os/signing.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTitle = "Neap erasure receipt\n\n";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// No command can see into these, so every receipt lists them.
constexpr std::string_view kNotCovered =
    "  blocks that a file system or a drive has freed, but not overwritten\n"
    "  snapshots or copies of those folders, disks or machines\n"
    "  memory, swap and core dumps\n"
    "  whatever the tenant or an operator has read or copied out\n";

std::string NotCovered(bool archive) {
  return fmt::format(
      "This receipt speaks only of files in the hosts' data folders{}. That data may also remain "
      "in:\n{}{}"
      "  a server or a file that it was imported from\n"
      "The names of the database and its families are not erased.\n",
      archive ? ", and of the objects that the archive's store lists" : "", kNotCovered,
      archive ? "  what that store keeps of deleted objects, and its replicas, which the archive's "
                "key opens\n"
              : "");
}

constexpr std::string_view kOneClock =
    "The hosts are on one machine. The times are by this machine's clock, which no other has "
    "checked.\n";

struct Receipt {
  const admin::DatabaseView& view;
  std::string claim;
  std::vector<NodeName> hosts;
  std::vector<std::string> unreached;
  std::string operators_word;
  std::string of_archive;
};

// For those of one database. Whatever the store still lists, or could not list, is in `elsewhere`.
std::string ClaimOfArchive(const admin::Cluster& cluster, const admin::Partitions& records,
                           const purge::Elsewhere& elsewhere) {
  const auto& archive = cluster.directory().settings().archive;
  if (!archive) return "";
  const bool left = std::ranges::none_of(elsewhere.archived, [&](const purge::Archived& one) {
    return std::ranges::count(records, one.id, &catalog::Database::id) > 0;
  });
  return fmt::format("{} the archive at {}.\n",
                     left ? "Nor is it in this database's part of" : "It is not known to have left",
                     archive->store.url);
}

void AddSource(Receipt& receipt, const catalog::Database& record) {
  if (record.live_import)
    receipt.unreached.push_back(
        fmt::format("the server at {}, which is the source of its live import",
                    record.live_import->source.address));
}

std::string Listed(const std::vector<std::string>& lines) {
  return lines.empty() ? "  none\n" : fmt::format("  {}\n", fmt::join(lines, "\n  "));
}

Task<Result<>> Write(admin::Cluster& cluster, const OperatingOptions& options,
                     const std::string& file, const Receipt& receipt) {
  const catalog::Database& record = receipt.view.record;
  // A rewind changes neither.
  Result<DbId> id = WholeId(record);
  if (PartitionNumber(record) == 0)
    id = co_await cluster.Persevere([&] { return admin::TenantId(cluster, record); });
  NEAP_CO_TRY(id);
  NEAP_CO_LET(const Instant created,
              co_await cluster.Persevere([&] { return FirstCreated(cluster.catalog(), record); }));
  const std::string text = fmt::format(
      "{}Database: {} (id {:016x}, created {})\nChecked:  {}\n\n{}\n{}{}\n"
      "Copies known to the cluster that this did not reach, which may still hold that data:\n{}{}"
      "The cluster knows only of the backups that its own commands made or restored.\n{}\n{}",
      kTitle, catalog::WholeName(record.name), static_cast<std::uint64_t>(*id), FormatTime(created),
      FormatTime(receipt.view.asked), receipt.claim, Listed(receipt.hosts), receipt.of_archive,
      Listed(receipt.unreached), receipt.operators_word,
      receipt.view.on_one_machine ? kOneClock : "", NotCovered(!receipt.of_archive.empty()));
  NEAP_CO_LET(const ClusterFile signer, ReadClusterFile(options.cluster_file));
  NEAP_CO_LET(const std::string message, os::SignText(signer.access.credentials, text));
  co_return os::WritePrivateFile(fs::absolute(file), message);
}

// For one partition.
void AddDropped(Receipt& receipt, const catalog::Database& before, const admin::DatabaseView& after,
                const purge::Elsewhere& elsewhere) {
  for (const catalog::Holder& holder : before.holders) {
    if (!Holds(after.record, holder.host) &&
        std::ranges::count(elsewhere.removed_hosts, holder.host) == 0 &&
        std::ranges::count(elsewhere.former_folders, holder.host, &purge::FormerFolder::host) ==
            0) {
      AddOnce(receipt.hosts, holder.host);
    }
  }
  for (const catalog::Holder& holder : after.record.holders) {
    const bool away = std::ranges::count(after.away, holder.host) > 0;
    AddOnce(receipt.unreached, holder.host + (away ? " is away, and holds it until it returns"
                                                   : " holds it in a data folder that has failed"));
  }
}

struct VerifyOptions {
  std::string file;
  std::string authority;
  bool json = false;
};

Result<> Verify(const VerifyOptions& options) {
  NEAP_LET(std::string message, os::ReadFile(options.file));
  if (message.starts_with(kByteOrderMark)) message.erase(0, kByteOrderMark.size());
  const Result<std::string> text = os::VerifyText(options.authority, message);
  if (!text || !text->starts_with(kTitle)) {
    return Fail(ErrorKind::kInvalid, "{} is not a sound receipt: {}", options.file,
                text ? "it is some other signed text" : text.error().message);
  }
  std::string verdict =
      "\nThe signature is sound: a member of the cluster wrote the lines above.\n";
  if (text->find(kNotCovered) == std::string::npos)
    verdict +=
        fmt::format("\nThey were written by a version that left this out:\n{}", NotCovered(false));
  PrintResult(options.json, {{"text", *text}}, *text + verdict);
  return {};
}

}  // namespace

CLI::Option* AddReceiptFlag(CLI::App& command, ReceiptFile& file) {
  return AddPath(command, "--receipt", file, "Write a signed record of it, for an auditor")
      ->type_name("FILE");
}

Result<> CheckCanWrite(const ReceiptFile& file) {
  if (!file) return {};
  if (fs::exists(*file)) {
    return Fail(ErrorKind::kInvalid, "{} exists. Give the receipt another name", *file);
  }
  if (access(fs::absolute(*file).parent_path().c_str(), W_OK) == 0) return {};
  return os::Refused("write", *file);
}

Task<Result<>> WritePurgeReceipt(admin::Cluster& cluster, const OperatingOptions& options,
                                 const ReceiptFile& file, const admin::Purge& purge) {
  if (!file) co_return {};
  if (!purge.done()) {
    co_return Fail(ErrorKind::kUnavailable, "the purge can't be confirmed, so there is no receipt");
  }
  Receipt receipt{purge.view,
                  fmt::format("Whatever was deleted, overwritten or expired in it before {} has "
                              "left every file on these hosts:",
                              FormatTime(purge.requested)),
                  {},
                  purge.elsewhere.Clauses(),
                  purge.elsewhere.OperatorsWord(),
                  ClaimOfArchive(cluster, purge.Records(), purge.elsewhere)};
  AddSource(receipt, purge.view.record);
  for (const catalog::Database& record : purge.Records()) {
    for (const catalog::Holder& holder : record.holders) AddOnce(receipt.hosts, holder.host);
  }
  co_return co_await Write(cluster, options, *file, receipt);
}

Task<Result<>> WriteDropReceipt(admin::Cluster& cluster, const OperatingOptions& options,
                                const ReceiptFile& file, const admin::Partitions& before,
                                std::span<const admin::DatabaseView> after,
                                const purge::Elsewhere& elsewhere) {
  if (!file) co_return {};
  Receipt receipt{after.front(),
                  "It has been dropped, and no host of the cluster holds any of it, but as listed "
                  "at the end. These have just erased it:",
                  {},
                  elsewhere.Clauses(),
                  elsewhere.OperatorsWord()};
  AddSource(receipt, before.front());
  admin::Partitions records;
  for (const admin::DatabaseView& view : after) {
    records.push_back(view.record);
    const auto earlier = std::ranges::find(before, view.record.id, &catalog::Database::id);
    AddDropped(receipt, earlier == before.end() ? view.record : *earlier, view, elsewhere);
  }
  receipt.of_archive = ClaimOfArchive(cluster, records, elsewhere);
  // One of its folders may have erased a partition, while another has failed.
  std::erase_if(receipt.hosts, [&](const NodeName& host) {
    return std::ranges::any_of(after, [&](const auto& view) { return Holds(view.record, host); });
  });
  co_return co_await Write(cluster, options, *file, receipt);
}

void AddReceiptCommands(CLI::App& neap) {
  CLI::App& group = AddGroup(neap, "receipt", "Check the record of an erasure");
  auto [command, options] =
      AddCommand(group, "verify", "Check a receipt's signature, with no cluster", Verify);
  AddPath(command, "FILE", options.file, "The receipt")->required();
  AddPath(command, "--ca", options.authority, "The cluster's ca.pem")
      ->type_name("FILE")
      ->required();
  AddJsonFlag(command, options.json);
}

}  // namespace neap::cli
