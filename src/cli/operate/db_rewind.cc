// cli/operate/db_rewind.cc: `neap db rewind`.
#include "admin/rewinding.h"
#include "cli/commands.h"
#include "cli/moment.h"
#include "cli/operate/operating.h"
#include "cli/stores.h"

namespace neap::cli {
namespace {

struct RewindOptions : OperatingOptions {
  std::string name;
  std::string to;
  bool yes = false;

  [[nodiscard]] Result<> Check() const { return CheckMoment(to); }
};

Task<Result<Outcome>> Rewind(admin::Cluster& cluster, const RewindOptions& options) {
  NEAP_CO_LET(const Instant to, ParseMoment(options.to, cluster.runtime().WallTime()));
  const auto ask = [&](std::string_view action) { return Confirm(action, options.yes); };
  const auto stores = RealStores(dynamic_cast<os::Runtime&>(cluster.runtime()));
  NEAP_CO_LET(const admin::Rewound rewound,
              co_await admin::Rewind(cluster, stores, options.name, to, ask));
  const std::string moment = rewound.moment ? " to " + archive::FormatMoment(*rewound.moment) : "";
  const std::string purges =
      rewound.undone_purge
          ? fmt::format(" That undoes the purge that was asked for at {}, and any others since.",
                        FormatTime(*rewound.undone_purge))
          : "";
  NEAP_CO_LET(
      Outcome outcome,
      co_await Done(
          cluster, rewound.record,
          fmt::format("{0} {1}{2}. Whatever it has deleted since is back.{3}\nTo "
                      "undo this: neap db rewind {1} --to {4}",
                      rewound.by_earlier_run ? "Finished an earlier rewind of" : "Rewound",
                      options.name, moment, purges, archive::FormatMoment(rewound.undo_to))));
  outcome.json["moment"] = TimeJson(rewound.moment);
  outcome.json["undo_to"] = TimeJson(rewound.undo_to);
  outcome.json["undone_purge"] = TimeJson(rewound.undone_purge);
  outcome.json["by_earlier_run"] = rewound.by_earlier_run;
  co_return outcome;
}

}  // namespace

void AddDbRewindCommand(CLI::App& db) {
  auto [command, options] =
      AddOperation(db, "rewind", "Take a database back to a moment in the archive", Rewind);
  command.add_option("NAME", options.name, "The database")->required();
  command.add_option("--to", options.to, "A time, Unix seconds, or a duration ago")
      ->type_name("TIME")
      ->required();
  AddYesFlag(command, options.yes);
  AddTimeoutFlag(command, options);
}

}  // namespace neap::cli
