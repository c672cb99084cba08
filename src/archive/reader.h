// archive/reader.h: the files of one snapshot, and the log from there to a moment.
#pragma once

#include <list>
#include <map>

#include "archive/route.h"
#include "archive/source.h"

namespace neap::archive {

class Reader final : public Source {
 public:
  // It sets `broken` once reading has found an object missing or wrong.
  Reader(Vault vault, Route route, Promise<Error> broken);

  Task<Result<>> Check(FileInfo file) override;
  Task<Result<Bytes>> Read(FileId file, std::uint64_t offset, std::size_t size) override;
  [[nodiscard]] Log log() override;

 private:
  struct File {
    std::uint64_t size_bytes = 0;
    Stamp stamp;
    std::uint64_t ahead = 0;  // The next part to read ahead.
  };
  struct Part {
    PartName name;
    Semaphore fetching{1};
    std::optional<Bytes> bytes;
    std::size_t read_bytes = 0;
  };

  std::shared_ptr<Part> Recent(PartName name);
  Task<Result<Bytes>> Fetch(std::shared_ptr<Part> part);
  Task<Result<Segment>> ReadSegment(std::size_t number);

  Vault vault_;
  Route route_;
  DbId db_ = route_.db;
  std::map<FileId, File> files_;
  std::list<std::shared_ptr<Part>> recent_;  // The latest first. Reads are smaller than parts.
  Promise<Error> broken_;
  Scope ahead_;
};

}  // namespace neap::archive
