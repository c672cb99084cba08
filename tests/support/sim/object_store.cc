#include "sim/object_store.h"

#include <set>

#include "base/check.h"
#include "base/sync.h"

namespace neap::sim {
namespace {

constexpr Latency kTimeout{10ms, 10s};
constexpr Latency kLateRequest{10ms, 60s};

void Retire(Bucket& bucket, const std::string& name) {
  auto old = bucket.objects.extract(name);
  if (old && bucket.keeps_versions) bucket.old_versions.push_back(std::move(old.mapped()));
}

}  // namespace

bool Bucket::Takes(const std::string& name, const Sent& put) const {
  const auto found = objects.find(name);
  return !put.reservation || (found != objects.end() && found->second.view() == *put.reservation);
}

void Bucket::Lose(const std::string& name) {
  harmed.insert(name);
  NEAP_CHECK(objects.erase(name) == 1);
}

void Bucket::Damage(const std::string& name) {
  harmed.insert(name);
  std::string bytes(objects.at(name).view());
  ++bytes[bytes.size() / 2];
  objects[name] = Bytes(std::move(bytes));
}

// Once sent, a request is served whatever becomes of its caller.
template <class Serve>
Task<std::invoke_result_t<Serve, Bucket&>> ObjectStore::Call(
    Serve serve, std::optional<std::pair<std::string, Bucket::Sent>> put) {
  using Reply = std::invoke_result_t<Serve, Bucket&>;
  if (!conditions_.reachable || bucket_.down) co_return co_await TimeOut();
  const bool delayed =
      put && !bucket_.delays.empty() && put->first.find(bucket_.delays) != std::string::npos;
  if (delayed) bucket_.delays.clear();
  const bool late = delayed || random_.Chance(conditions_.late_request_chance);
  const bool busy = random_.Chance(conditions_.slow_down_chance);
  const Duration way =
      delayed ? bucket_.delay : (late ? kLateRequest : conditions_.latency).Draw(random_);
  const auto reply = std::make_shared<std::optional<Reply>>();
  const auto sent = put ? std::optional(bucket_.on_their_way.insert(*put)) : std::nullopt;
  runtime_.timeline().After(way, [&bucket = bucket_, serve, busy, reply, sent] {
    ++bucket.requests;
    if (sent) bucket.on_their_way.erase(*sent);
    if (bucket.refuses_credentials) {
      *reply = Fail(ErrorKind::kInvalid, "the store refuses the credentials");
    } else if (busy) {
      *reply = Fail(ErrorKind::kUnavailable, "the store is busy");
    } else {
      *reply = serve(bucket);
    }
  });
  if (late || random_.Chance(conditions_.lost_reply_chance)) co_return co_await TimeOut();
  for (co_await io::Sleep(runtime_, way); !*reply;) co_await io::Sleep(runtime_, 1ms);
  co_await io::Sleep(runtime_, conditions_.latency.Draw(random_));
  co_return std::move(**reply);
}

Task<Failure> ObjectStore::TimeOut() {
  co_await io::Sleep(runtime_, kTimeout.Draw(random_));
  co_return Fail(ErrorKind::kUnknown, "the store does not answer");
}

Task<Result<>> ObjectStore::Send(std::string name, Bucket::Sent put) {
  NEAP_CHECK(io::IsObjectName(name) && put.bytes.size() <= kMostObjectBytes);
  const auto serve = [name, put](Bucket& bucket) -> Result<> {
    if (bucket.full) return Fail(ErrorKind::kUnavailable, "the store is full");
    if (!bucket.Takes(name, put)) return Fail(ErrorKind::kNotFound, "{} is not reserved", name);
    Retire(bucket, name);
    bucket.objects[name] = put.bytes;
    return {};
  };
  return Call(serve, std::pair(std::move(name), std::move(put)));
}

Task<Result<>> ObjectStore::Put(std::string name, Bytes bytes) {
  return Send(std::move(name), {std::move(bytes)});
}

Task<Result<std::optional<std::string>>> ObjectStore::Reserve(std::string name) {
  NEAP_CHECK(io::IsObjectName(name));
  const Bytes unique(fmt::format("{:0{}x}", random_.Next(), kReservationBytes));
  return Call([name, unique](Bucket& bucket) -> Result<std::optional<std::string>> {
    if (bucket.full) return Fail(ErrorKind::kUnavailable, "the store is full");
    const Bytes& found = bucket.objects.try_emplace(name, unique).first->second;
    if (found.size() != kReservationBytes) return std::nullopt;
    return std::string(found.view());
  });
}

Task<Result<>> ObjectStore::Fill(std::string name, std::string reservation, Bytes bytes) {
  NEAP_CHECK(bytes.size() > kReservationBytes);
  return Send(std::move(name), {std::move(bytes), std::move(reservation)});
}

Task<Result<Bytes>> ObjectStore::Get(std::string name) {
  NEAP_CHECK(io::IsObjectName(name));
  return Call([name](Bucket& bucket) -> Result<Bytes> {
    const auto found = bucket.objects.find(name);
    if (found == bucket.objects.end()) return Fail(ErrorKind::kNotFound, "there is no {}", name);
    if (bucket.unreadable.contains(name)) return Fail(ErrorKind::kUnknown, "cannot read {}", name);
    return found->second;
  });
}

Task<Result<io::ObjectStore::Listing>> ObjectStore::List(std::string folder) {
  NEAP_CHECK(folder.empty() || io::IsObjectName(folder));
  return Call([prefix = folder.empty() ? "" : folder + "/"](Bucket& bucket) -> Result<Listing> {
    Listing listing;
    std::set<std::string> folders;
    for (auto at = bucket.objects.lower_bound(prefix);
         at != bucket.objects.end() && at->first.starts_with(prefix); ++at) {
      const std::string name = at->first.substr(prefix.size());
      if (const std::size_t slash = name.find('/'); slash != std::string::npos) {
        folders.insert(name.substr(0, slash));
      } else {
        listing.objects.push_back({name, at->second.size()});
      }
    }
    listing.folders.assign(folders.begin(), folders.end());
    return listing;
  });
}

Task<Result<>> ObjectStore::Delete(std::string name) {
  NEAP_CHECK(io::IsObjectName(name));
  return Call([name](Bucket& bucket) -> Result<> {
    Retire(bucket, name);
    return {};
  });
}

Task<Result<bool>> ObjectStore::KeepsVersions() {
  return Call([](Bucket& bucket) -> Result<bool> { return bucket.keeps_versions; });
}

}  // namespace neap::sim
