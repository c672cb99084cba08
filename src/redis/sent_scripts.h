// redis/sent_scripts.h: keeps a script known to the connection that has sent it.
//
// ioredis sends a script's text once on a connection, whatever becomes of that EVAL, and then only
// its SHA. Inside MULTI it does not recover from NOSCRIPT, and the rest of the block commits. A
// database lacks the text if the EVAL was refused, ran at the quota or was a day ago. So the
// connection's host remembers it, and sends it along with each block that needs it.
#pragma once

#include <boost/multi_index/key.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/task.h"
#include "redis/text.h"
#include "tenancy/account.h"

namespace neap::redis {

struct Session;

// Those that one tenant has sent to this host. The least recently used make way.
class ScriptTexts {
 public:
  static constexpr std::size_t kMaxBytes = 2 * kMiB;

  void Keep(std::string_view sha, std::string_view text,
            const std::shared_ptr<tenancy::Account>& account);
  [[nodiscard]] std::optional<Bytes> Use(std::string_view sha);
  void Flush();
  [[nodiscard]] std::uint64_t flushes() const { return flushes_; }

 private:
  struct Entry {
    std::string sha;
    Bytes text;
    tenancy::Claim claim;
  };
  enum Index : std::uint8_t { kByUse, kBySha };

  boost::multi_index_container<
      Entry, boost::multi_index::indexed_by<boost::multi_index::sequenced<>,
                                            boost::multi_index::ordered_unique<
                                                boost::multi_index::key<&Entry::sha>, std::less<>>>>
      entries_;
  std::size_t bytes_ = 0;
  std::uint64_t flushes_ = 0;
};

// Those that one connection has sent since the last SCRIPT FLUSH that its host saw.
struct SentScripts {
  static constexpr std::size_t kMostListed = 128;

  // By a checksum of the SHA: the number of the last block that has had its text.
  std::map<std::uint64_t, std::uint64_t> listed;
  bool unlisted = false;  // It has sent others too.
  std::uint64_t flushes = 0;
  std::uint64_t blocks = 0;
};

// Call it for each request, before it is run or queued.
void NoteScripts(Session& session, Args args);
// Adds an EVALSHA to the session's block, or rejects it.
Task<> QueueScriptCall(Session& session, Args args);

}  // namespace neap::redis
