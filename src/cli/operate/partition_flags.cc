#include "cli/operate/partition_flags.h"

#include <charconv>

#include "cli/output.h"

namespace neap::cli {

void AddPartitionFlags(CLI::App& command, admin::PartitionsChange& change) {
  const auto store = [&change](const std::string& text) {
    change.automatic = text == "auto";
    if (text == "auto") return;
    const char* const end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data(), end, change.count.emplace());
    if (error == std::errc() && stop == end) return;
    throw CLI::ValidationError("--partitions",
                               fmt::format("'{}' is neither auto nor a number from 1 to {}", text,
                                           catalog::kMostPartitions));
  };
  // Partitions let a tenant outgrow a host. They are off since a command's keys must then share a
  // slot. Turn them on for a tenant that is too large or too busy. See journal/partitions.md.
  command
      .add_option_function<std::string>(
          "--partitions", store, "Spread it over this many primaries; auto splits as it grows")
      ->type_name("N|auto");
  AddSize(command, "--partition-size", change.partition_bytes, "Where auto splits a partition")
      ->default_str("256GiB");
}

Task<Result<>> AgreeToSplit(admin::Cluster& cluster, std::string name,
                            admin::PartitionsChange change, bool yes) {
  NEAP_CO_LET(const catalog::Database first, co_await cluster.Find(name));
  NEAP_CO_TRY(co_await admin::CheckCanSplit(cluster, first, change));
  if (first.partition) co_return {};
  co_return Confirm(
      fmt::format("give '{}' partitions, which can't be undone. A command, transaction "
                  "or script whose keys are in several slots will get CROSSSLOT",
                  name),
      yes);
}

Result<> CheckFlags(const admin::PartitionsChange& given) {
  if (!given.partition_bytes || given.count || given.automatic == true) return {};
  return Fail(ErrorKind::kInvalid, "--partition-size needs --partitions");
}

}  // namespace neap::cli
