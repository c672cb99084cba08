// host/copies/splits.h: gives a split's child its first data, on its parent's hosts.
//
// The departing slots wait from the parent's edit until the child's first commit. So whatever grows
// with the data is done before that: each host links its replica of the parent's files, and keeps
// up with it. See docs/splitting.md. Its messages are from format 6.
#pragma once

#include <map>

#include "host/api.h"
#include "host/copies/loans.h"
#include "replication/parent.h"
#include "replication/replicas.h"

namespace neap::host {

// To a member of the child. It is answered once that has stored the child's record, and has all of
// the parent's files under the child's name.
struct PrepareChild {
  static constexpr rpc::Type kType = 180;
  using Reply = rpc::Done;
  DbId child{};
};

// To the parent's primary. As Export, of a moment after it has given up the slots.
struct CedeSlots {
  static constexpr rpc::Type kType = 181;
  using Reply = Image;
  DbId parent{};
  engine::Cession cession;
};

struct CededImage {
  Image image;
  std::optional<engine::LinesUpdate> lines;  // See Engine::ceded_lines.
};

// From format 7, in its place.
struct CedeWithLines {
  static constexpr rpc::Type kType = 183;
  using Reply = CededImage;
  CedeSlots request;
};

// Whose keys a replica would have if all of its log were to commit.
struct KeptSlots {
  std::optional<SlotSet> own;  // Absent if it is from before any split.
  std::optional<engine::Cession> cession;
};

struct DescribeSlots {
  static constexpr rpc::Type kType = 182;
  using Reply = KeptSlots;
  DbId id{};
};

class Splits {
 public:
  explicit Splits(replication::Replicas& replicas)
      : replicas_(replicas), context_(replicas.context()), loans_(replicas) {}

  void Serve(rpc::Handlers& handlers);
  // For a replica of the child that would be its first primary. Any number may call it.
  Task<Result<replication::Seed>> Seed(catalog::Database child);

 private:
  using Parent = replication::Parent;
  struct Preparation {
    // The parent's name stays as long as the child's, so that the parent answers for the bytes.
    struct Names {
      std::shared_ptr<void> parents;
      files::FileRef childs;
    };

    Uptime until;
    std::optional<std::uint64_t> edits;  // Of the parent's manifest that it last had all of.
    std::map<FileId, Names> files;
  };

  Task<Result<>> PrepareMembers(catalog::Database child);
  Task<Result<rpc::Done>> Prepare(DbId child);
  // Null unless it is splitting off, and can take part.
  [[nodiscard]] const replication::Replica* ChildAtHand(DbId child) const;
  Task<> KeepPrepared(DbId child, Parent parent);
  // Returns whether to go on at once.
  Task<bool> FollowParent(replication::Context& folder, DbId child, const Parent& parent,
                          const Parent::Moment& moment, Preparation& preparation);
  Task<Result<CededImage>> Cede(rpc::Channel& channel, CedeSlots request);
  Task<> CorrectMap(catalog::Database child);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Loans loans_;
  std::map<DbId, Preparation> preparations_;
  Scope scope_;
};

}  // namespace neap::host
