// catalog/mirror.h: keeps a reader up to date with all the keys under one prefix.
#pragma once

#include <functional>
#include <string>

#include "io/consensus.h"
#include "io/runtime.h"

namespace neap::catalog {

struct MirrorReader {
  // In place of listing the prefix, for a reader that knows a cheaper way.
  std::function<Task<Result<io::Consensus::Listing>>()> list;
  // Awaited between fetching a listing and reporting it, so a reader can get ready meanwhile.
  std::function<Task<>()> ready;
  // A listing begins: each key that exists now is about to be reported.
  std::function<void()> listing;
  std::function<void(const io::Consensus::Item&)> changed;
  std::function<void()> listed;
};

// Lists, watches, and lists again whenever the watch is lost. Never returns.
Task<> Mirror(io::Runtime& runtime, io::Consensus& consensus, std::string prefix,
              MirrorReader reader);

}  // namespace neap::catalog
