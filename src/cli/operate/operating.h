// cli/operate/operating.h: what the commands that operate a running cluster have in common.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "admin/cluster.h"
#include "admin/database_view.h"
#include "admin/settings.h"
#include "admin/survey.h"
#include "admin/whole_view.h"
#include "cli/cluster_file.h"
#include "cli/command.h"
#include "cli/output.h"
#include "purge/elsewhere.h"

namespace neap::cli {

// Each such command's options derive from these.
struct OperatingOptions {
  std::string cluster_file;
  bool json = false;
  Duration patience = admin::Cluster::Options{}.patience;
};

// What a command has to say, in both forms.
struct Outcome {
  Json json;
  std::string text;
  // For a command that has something to print and has failed all the same.
  Result<> result;
};

enum class Needs : std::uint8_t {
  kCatalog,  // One that was not lost, or has been rebuilt. See admin/catalog_loss.h.
  kEtcd,     // Even an empty one.
  kNothing,  // It goes by a survey, which asks the hosts where the catalog can't be believed.
};

using Operation = std::function<Task<Result<Outcome>>(admin::Cluster&)>;

[[nodiscard]] std::vector<catalog::Node> Seeds(const ClusterFile& file);

// Connects, runs the operation with a progress line, and prints its outcome.
Result<> Operate(const OperatingOptions& options, Needs needs, const Operation& operation);

void AddOperatingFlags(CLI::App& command, OperatingOptions& options);
// For commands that wait for the cluster.
void AddTimeoutFlag(CLI::App& command, OperatingOptions& options);
void AddYesFlag(CLI::App& command, bool& yes);
void AddSettingsFlags(CLI::App& command, admin::SettingsChange& change);

template <class Options>
Declared<Options> AddOperation(CLI::App& parent, const std::string& name,
                               const std::string& summary,
                               Task<Result<Outcome>> (*run)(admin::Cluster&, const Options&),
                               Needs needs = Needs::kCatalog) {
  auto options = std::make_shared<Options>();
  CLI::App* command = parent.add_subcommand(name, summary);
  AddOperatingFlags(*command, *options);
  command->callback([options, run, needs] {
    ExitIfMistaken(*options);
    ExitIfFailed(Operate(*options, needs, [&](auto& cluster) { return run(cluster, *options); }));
  });
  return {*command, *options};
}

// For an operation whose result is the database: `db show`'s JSON, or one sentence.
Task<Result<Outcome>> Done(admin::Cluster& cluster, catalog::Database record, std::string sentence);
[[nodiscard]] Json DatabaseJson(const admin::DatabaseView& view);
[[nodiscard]] Json DatabaseJson(const admin::WholeView& whole);

// For a list of all databases. Says on stderr if some may be missing from it, and fails if all are.
Result<> WarnIfPartial(const admin::Survey& survey);

void AddSettingsRows(Table& table, const engine::Settings& settings);

// Changes the cluster-wide settings, and returns the new ones.
Task<Result<catalog::ClusterSettings>> ChangeSettings(
    admin::Cluster& cluster, catalog::Catalog::Change<catalog::ClusterSettings> change);

// Unix seconds, or null.
[[nodiscard]] Json TimeJson(std::optional<Instant> time);
// "2027-01-04T23:04:26Z (3m ago)"
[[nodiscard]] std::string TimeText(std::optional<Instant> time, Instant now);
// Unix seconds, or null for purge::kUnknown.
[[nodiscard]] Json FigureJson(Instant purged_through);
// How far a database is purged, for a view from admin::Prove. If that is unknown, the text has the
// last proof in its place. A partition has neither, since others' files may hold its keys.
[[nodiscard]] std::string PurgedText(const admin::DatabaseView& view);
[[nodiscard]] std::string PurgedText(const admin::WholeView& whole);
[[nodiscard]] std::string WhyUnknown(const admin::DatabaseView& view);
// To follow such a time. Empty unless all of the hosts are on one machine.
[[nodiscard]] std::string_view ClockRemark(const admin::DatabaseView& view);
// Adds `purged_through`, `why_unknown`, `one_clock` and `last_proved` to an object.
[[nodiscard]] Json WithPurged(Json object, const admin::DatabaseView& view);
[[nodiscard]] Json WithPurged(Json object, const admin::WholeView& whole);
[[nodiscard]] Json ElsewhereJson(const purge::Elsewhere& elsewhere);
// Of the name that an export has until it is whole.
inline constexpr const char* kDraftEnding = ".neap-part";
// A path on this machine, as purges name it.
[[nodiscard]] std::string PlaceOf(const std::string& path);
[[nodiscard]] std::string Join(const std::vector<std::string>& words);
// Unless it is there already.
void AddOnce(std::vector<std::string>& words, std::string word);

}  // namespace neap::cli
