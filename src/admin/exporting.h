// admin/exporting.h: asking a database's primary for one moment of it, all in files.
#pragma once

#include <memory>

#include "admin/cluster.h"
#include "host/api.h"

namespace neap::admin {

// A channel of its own, because a host keeps an exported file only while that channel lasts.
Task<Result<std::shared_ptr<rpc::Channel>>> Dial(Cluster& cluster, NodeName host,
                                                 const rpc::Handlers* handlers);

struct Exported {
  catalog::Database record;
  host::Image image;
  std::shared_ptr<rpc::Channel> channel;  // To read the image's files by.
};

// One attempt. The image has every write that was acknowledged before the call, and the record has
// the families of the image's moment.
Task<Result<Exported>> Export(Cluster& cluster, DbId id);
// `before` is its record, as just read.
Task<Result<Exported>> Export(Cluster& cluster, catalog::Database before);

// Keys that end by then had expired at the image's moment.
[[nodiscard]] Instant ExpiredBy(const host::Image& image);

}  // namespace neap::admin
