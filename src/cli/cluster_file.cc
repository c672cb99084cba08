#include "cli/cluster_file.h"

#include <array>

#include "cli/output.h"
#include "os/files.h"

namespace neap::cli {
namespace {

constexpr std::array kTlsChoices = {std::pair("tls", &os::Access::tls),
                                    std::pair("client_tls", &os::Access::client_tls)};

ClusterFile FromJson(const Json& json, const std::filesystem::path& folder) {
  ClusterFile cluster;
  json.at("etcd").get_to(cluster.access.etcd);
  cluster.access.credentials = folder / json.at("credentials").get<std::string>();
  for (const auto& [key, choice] : kTlsChoices) {
    if (!json.contains(key)) continue;
    if (json[key].is_null()) {
      cluster.bars_earlier_releases = true;
    } else {
      cluster.access.*choice = json[key].get<bool>();
    }
  }
  cluster.first_format = json.value("first_format", Format::kV1);
  for (const Json& node : json.value("nodes", Json::array())) {
    cluster.nodes.push_back({.name = node.at("name"),
                             .role = node.at("role"),
                             .peer = node.at("peer"),
                             .client = node.value("client", ""),
                             .http = node.value("http", ""),
                             .dir = node.value("dir", ""),
                             .pid = node.value("pid", 0),
                             .started = node.value("started", "")});
  }
  return cluster;
}

Json ToJson(const ClusterFile::Node& node) {
  Json json = {{"name", node.name}, {"role", node.role}};
  if (!node.dir.empty()) {
    json.update({{"pid", node.pid}, {"started", node.started}, {"dir", node.dir}});
  }
  if (!node.client.empty()) json["client"] = node.client;
  if (!node.http.empty()) json["http"] = node.http;
  json["peer"] = node.peer;
  return json;
}

}  // namespace

Result<ClusterFile> ReadClusterFile(const std::filesystem::path& path) {
  NEAP_LET(const std::string text, os::ReadFile(path));
  try {
    return FromJson(Json::parse(text), std::filesystem::absolute(path).parent_path());
  } catch (const Json::exception& error) {
    return Fail(ErrorKind::kInvalid, "{} is not a cluster file: {}", path.native(), error.what());
  }
}

Result<> WriteClusterFile(const std::filesystem::path& path, const ClusterFile& cluster) {
  Json json = {{"nodes", Json::array()},
               {"etcd", cluster.access.etcd},
               {"credentials", cluster.access.credentials.native()}};
  for (const ClusterFile::Node& node : cluster.nodes) json["nodes"].push_back(ToJson(node));
  if (cluster.first_format > Format::kV1) json["first_format"] = cluster.first_format;
  for (const auto& [key, choice] : kTlsChoices) {
    if (const std::optional<bool>& chosen = cluster.access.*choice) {
      json[key] = *chosen;
    } else if (cluster.bars_earlier_releases) {
      json[key] = nullptr;
    }
  }
  try {
    return os::WritePrivateFile(path, json.dump(2) + "\n");
  } catch (const Json::type_error&) {
    return Fail(ErrorKind::kInvalid, "cannot write {}: its paths must be UTF-8", path.native());
  }
}

}  // namespace neap::cli
