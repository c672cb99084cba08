// objects/s3_store.h: an object store in a bucket of S3, or of a server that speaks its protocol.
#pragma once

#include <memory>
#include <string_view>

#include "io/object_store.h"
#include "objects/s3_client.h"

namespace neap::objects {

// `url` is "s3://bucket" or "s3://bucket/folder". It checks only their form, and sends nothing.
[[nodiscard]] Result<std::unique_ptr<io::ObjectStore>> OpenS3Store(os::Runtime& runtime,
                                                                   std::string_view url,
                                                                   S3Access access);

}  // namespace neap::objects
