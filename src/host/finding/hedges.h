// host/finding/hedges.h: bounds the connections that a host opens only because an answer is late.
//
// When a database's primary or the catalog is slow, another member may know more. But if they are
// slow because the fleet is busy with handshakes, dialling that member makes it worse. So a host
// that has just opened many links makes do with the connections that it has, and with the catalog.
#pragma once

#include "replication/context.h"

namespace neap::host {

// Whether it may use a link to that host, though it could do without.
[[nodiscard]] bool MayLink(const replication::Context& context, const NodeName& host);
// The same for AskForRecord.
[[nodiscard]] bool MayAsk(const replication::Context& context, const NodeName& host);

// That host's record of that name. It dials only if no connection to the host is open.
Task<Result<catalog::Database>> AskForRecord(replication::Context& context, NodeName host,
                                             std::string name, Duration limit);

}  // namespace neap::host
