// archive/archivist.h: one host's part in the archive. docs/archive.md says what that is for.
#pragma once

#include <map>

#include "archive/janitor.h"
#include "archive/writer.h"
#include "replication/replicas.h"

namespace neap::archive {

class Archivist {
 public:
  struct Hooks {
    OpenStore open_store;
    ImageOf image_of;
    TellTime tell_time;
  };

  Archivist(replication::Replicas& replicas, Hooks hooks);

  // It must outlive the handlers' channels.
  void Start(rpc::Handlers& handlers);
  [[nodiscard]] Lag lag() const;
  [[nodiscard]] Writers& shared() { return shared_; }
  // Fails if the cluster has no archive.
  [[nodiscard]] Result<Vault> OpenVault();
  // From the controller.
  void OnDropped(const catalog::Database& record);

 private:
  Task<> Run();
  void Review(const Vault& vault);
  void ReviewReplicas();
  Task<> AwaitReview(Duration tick);
  void ShipLargest();
  void BoundKeptLog();
  Task<> NoteEnd(Vault vault, catalog::Database record);
  Task<> EndAbandonedStops();
  Task<Result<>> FinishRewind(DbId original);
  // It lasts until the caller next waits.
  [[nodiscard]] Result<Writer*> WriterOf(DbId id);
  [[nodiscard]] Result<Vault> Open(const catalog::Archive& archive);
  Task<Result<std::vector<Holding>>> Answer(SweepArchive request);
  Task<Result<std::vector<DbId>>> Answer(FindStrays request);
  Task<Result<rpc::Done>> Answer(TryArchive request);
  Task<Result<Instant>> Answer(CatchUp request);
  Task<Result<Scrubbed>> Answer(Scrub request);
  Task<Result<bool>> Answer(CompareMark request);
  Task<Result<rpc::Done>> Answer(HoldWrites request);
  Task<Result<Held>> Answer(ReleaseWrites request);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Hooks hooks_;
  // Each has threads of its own, so it is opened once.
  std::vector<std::pair<catalog::ArchiveStore, std::shared_ptr<io::ObjectStore>>> stores_;
  std::optional<catalog::Archive> settings_;
  std::string trouble_;
  std::uint64_t requests_ = 0;
  Writers shared_;
  std::map<DbId, Writer> writers_;
  std::optional<Janitor> janitor_;
  Uptime next_look_at_rewinds_;
  Scope rewinding_;
  Scope erasing_;
  Scope scope_;
};

}  // namespace neap::archive
