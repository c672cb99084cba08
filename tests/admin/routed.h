// Tenants of the partitioned database "big", whose connections stay open.
#pragma once

#include <absl/strings/str_split.h>

#include "tests/admin/partitioned.h"
#include "tests/host/tenant.h"

namespace neap::admin {

class RoutedTest : public PartitionedTest {
 protected:
  using Words = std::vector<std::string>;

  host::Tenant Connect(std::size_t host, const std::string& user = "big") {
    return {rig, app, host, user};
  }

  static Words Pipe(host::Tenant& tenant, const std::vector<Words>& commands) {
    for (const Words& command : commands) tenant.Send(command);
    Words replies;
    while (replies.size() < commands.size()) replies.push_back(tenant.Receive());
    return replies;
  }

  // Returns the keys, in order. Each is its own value.
  static Words Populate(host::Tenant& tenant, int count) {
    Words keys;
    std::vector<Words> sets;
    for (int i = 0; i < count; ++i) {
      keys.push_back(fmt::format("key{:05}", i));
      sets.push_back({"SET", keys.back(), keys.back()});
    }
    EXPECT_THAT(Pipe(tenant, sets), testing::Each("OK"));
    return keys;
  }

  // Of an array, and of those in it.
  static Words Items(const std::string& reply) {
    return absl::StrSplit(reply, absl::ByAnyChar("[] "), absl::SkipEmpty());
  }

  // Adds the page's keys, and returns the next cursor.
  static std::string ScanPage(host::Tenant& tenant, const std::string& cursor, Words& keys) {
    const std::string reply = tenant.Do({"SCAN", cursor});
    EXPECT_THAT(reply, testing::StartsWith("["));
    if (!reply.starts_with('[')) return "0";
    const Words items = Items(reply);
    keys.insert(keys.end(), items.begin() + 1, items.end());
    return items.front();
  }

  std::size_t LeaderOf(std::uint32_t partition) {
    return NumberOf(Records()[partition].config.primary);
  }

  sim::Machine& app = world.AddMachine("app");
};

}  // namespace neap::admin
