// cli/commands.h: each of these adds one file's commands to the program.
#pragma once

#include "cli/command.h"

namespace neap::cli {

// A cluster.
void AddUpCommands(CLI::App& neap);
void AddInitCommand(CLI::App& neap);
void AddCredentialsCommands(CLI::App& neap);
void AddEtcdCommands(CLI::App& neap);
void AddServeCommands(CLI::App& neap);

// Operating.
void AddDbCommands(CLI::App& neap);
void AddDbCopyCommands(CLI::App& db);
void AddDbRewindCommand(CLI::App& db);
void AddDbTransferCommands(CLI::App& db);
void AddDbViewCommands(CLI::App& db);
void AddArchiveCommands(CLI::App& neap);
void AddHostCommands(CLI::App& neap);
void AddPoolCommands(CLI::App& neap);
void AddStatusCommand(CLI::App& neap);
void AddDiagnoseCommands(CLI::App& neap);
void AddTopCommand(CLI::App& neap);
void AddUsageCommand(CLI::App& neap);
void AddForecastCommand(CLI::App& neap);
void AddDashboardCommand(CLI::App& neap);
void AddRewritesCommand(CLI::App& neap);
void AddPurgesCommand(CLI::App& neap);
void AddReceiptCommands(CLI::App& neap);
void AddClusterCommands(CLI::App& neap);
void AddUpgradeCommand(CLI::App& neap);

// The simulator and the demo.
void AddSimulateCommand(CLI::App& neap);
void AddDemoCommand(CLI::App& neap);

}  // namespace neap::cli
