#include "admin/uploading.h"

#include "admin/exporting.h"
#include "admin/waiting.h"
#include "archive/api.h"
#include "files/fetcher.h"

namespace neap::admin {
namespace {

// A member that answers this command may yet be cut off from the catalog and its peers. If it has
// not come to lead by this long after its answer, the next gets the data.
constexpr Duration kTurn = 5s;

class Upload {
 public:
  Upload(Cluster& cluster, host::Image image, ReadOwnFile read, UploadTerms terms)
      : cluster_(cluster),
        read_(std::move(read)),
        terms_(std::move(terms)),
        image_(std::move(image)),
        total_bytes_(TotalBytes(image_.manifest)) {
    handlers_.On<files::ReadChunk>(
        [this](rpc::Channel&, files::ReadChunk request) { return Send(request); });
    if (terms_.log.segments == 0) return;
    handlers_.On<archive::ReadSegment>(
        [this](rpc::Channel&, archive::ReadSegment request) { return Send(request); });
  }

  Task<Result<>> Attempt(DbId id) {
    NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster_, id));
    NEAP_CO_TRY(StillThere(view.record));
    if (!view.record.config.in_sync.empty()) co_return {};
    if (view.record.partition)
      label_ = fmt::format("partition {}: ", view.record.partition->number);
    if (turn_ends_ && cluster_.runtime().Now() >= *turn_ends_) {
      ++first_;
      turn_ends_.reset();
      taken_ = false;
    }
    if (view.primary() == nullptr && !taken_) {
      const Result<> sent = co_await SendToAMember(view);
      if (taken_ || !turn_ends_) turn_ends_ = cluster_.runtime().Now() + kTurn;
      NEAP_CO_TRY(sent);
    }
    co_return NotYet("{}: {}", view.record.name, Outstanding(view));
  }

 private:
  Task<Result<Bytes>> Send(files::ReadChunk request) {
    // The host asks whether this command still answers. That is no progress.
    if (request.size_bytes == 0) co_return Bytes();
    const std::size_t size_bytes = std::min(request.size_bytes, files::kChunkBytes);
    NEAP_CO_LET(Bytes chunk, co_await read_(request.file, request.offset, size_bytes));
    // A part may be asked for twice.
    std::uint64_t& reached = sent_[request.file];
    const std::uint64_t end =
        chunk.empty() ? reached : std::max(reached, request.offset + chunk.size());
    sent_bytes_ += end - std::exchange(reached, end);
    cluster_.Report(
        fmt::format("{}sent {} of {}", label_, FormatSize(sent_bytes_), FormatSize(total_bytes_)));
    if (sent_bytes_ == total_bytes_) NEAP_CO_TRY(co_await BeforeServing());
    co_return chunk;
  }

  Task<Result<archive::ReadSegment::Reply>> Send(archive::ReadSegment request) {
    const archive::Log& log = terms_.log;
    cluster_.Report(fmt::format("{}replaying part {} of {} of the log", label_, request.number + 1,
                                log.segments));
    NEAP_CO_LET(auto segment, co_await log.read(request.number));
    if (request.number + 1 == log.segments) NEAP_CO_TRY(co_await BeforeServing());
    co_return segment;
  }

  Task<Result<>> BeforeServing() const {
    co_return terms_.before_serving ? co_await terms_.before_serving() : Result<>();
  }

  // To the first whose disk takes it.
  Task<Result<>> SendToAMember(const DatabaseView& view) {
    NEAP_CO_TRY(co_await BeforeServing());
    const DbId id = view.record.id;
    Result<> refused;
    for (std::size_t i = 0; i < view.record.wanted.size(); ++i) {
      const NodeName& member = view.record.wanted[(first_ + i) % view.record.wanted.size()];
      if (view.Unseen(member)) continue;
      NEAP_CO_LET(const auto channel, co_await Dial(cluster_, member, &handlers_));
      sent_.clear();
      sent_bytes_ = 0;
      const Result<rpc::Done> taken = co_await WhileAlive(
          cluster_, member,
          terms_.log.segments == 0
              ? channel->Call(host::Import{id, image_, id}, kLongCall)
              : channel->Call(archive::ImportWithLog{id, image_, terms_.log.segments}, kLongCall));
      taken_ = taken.has_value();
      if (taken) co_return {};
      // Its folder of files may have vanished unnoticed. It puts that back after such a failure.
      if (taken.error().kind == ErrorKind::kNotFound)
        co_return NotYet("{}: {}", member, taken.error().message);
      if (taken.error().kind != ErrorKind::kSystem) co_return Failure(taken.error());
      if (refused) refused = Failure(taken.error());
    }
    co_return refused;
  }

  Cluster& cluster_;
  ReadOwnFile read_;
  UploadTerms terms_;
  std::size_t first_ = 0;  // The member whose turn it is.
  std::optional<Uptime> turn_ends_;
  bool taken_ = false;
  host::Image image_;
  std::uint64_t total_bytes_;
  std::string label_;
  std::map<FileId, std::uint64_t> sent_;  // How far into each.
  std::uint64_t sent_bytes_ = 0;
  rpc::Handlers handlers_;
};

}  // namespace

Task<Result<>> UploadImage(Cluster& cluster, DbId id, host::Image image, ReadOwnFile read,
                           UploadTerms terms) {
  Upload upload(cluster, std::move(image), std::move(read), std::move(terms));
  co_return co_await cluster.Persevere([&] { return upload.Attempt(id); });
}

std::uint64_t TotalBytes(const engine::Manifest& manifest) {
  std::uint64_t bytes = 0;
  for (const engine::Family& family : manifest.families) bytes += engine::SizeBytes(family);
  return bytes;
}

}  // namespace neap::admin
