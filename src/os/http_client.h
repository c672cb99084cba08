// os/http_client.h: one request to a node's HTTP address.
#pragma once

#include "os/http_server.h"

namespace neap::os {

// Gives the status and the body. It has no timeout of its own.
Task<Result<HttpResponse>> HttpGet(io::Network& network, Address address, std::string path);

}  // namespace neap::os
