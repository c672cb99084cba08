// io/object_store.h: named, immutable objects somewhere outside the cluster, such as a bucket.
//
// A name is segments of letters, digits, '.', '_' and '-', joined by '/'. No object's name may be
// the folder of another. Each call is tried once, and its error says what to do:
//
//   kNotFound     the store itself says that it has no such object. Never a missing bucket.
//   kUnavailable  not done: the store is out of reach, busy or full. Try again later.
//   kUnknown      no answer. It may have been done, or may yet be, even after later calls.
//   kInvalid      the address or the credentials are wrong. An operator must act.
//
// A call whose task is cancelled may still happen.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"

namespace neap::io {

[[nodiscard]] bool IsObjectName(std::string_view name);

class ObjectStore {
 public:
  // Larger files go as several objects. An upload in parts would leave bytes that no listing shows.
  static constexpr std::size_t kMostObjectBytes = 64 * kMiB;
  static constexpr std::size_t kReservationBytes = 16;

  struct Object {
    std::string name;  // Within its folder.
    std::uint64_t size_bytes = 0;

    bool operator==(const Object&) const = default;
  };
  // Both are sorted by name. A folder may stay once it is empty.
  struct Listing {
    std::vector<Object> objects;
    std::vector<std::string> folders;
  };

  virtual ~ObjectStore() = default;

  // Durable on return. Readers get the old object or the new one, whole. A call that is cut off may
  // leave another object, whose name begins with this one's.
  virtual Task<Result<>> Put(std::string name, Bytes bytes) = 0;
  // A put in two steps, which a Delete between them stops for ever, however late the second comes.
  // Until it is filled, a reservation is listed under a longer name, or else under this one with
  // kReservationBytes. Absent if the object is there already.
  virtual Task<Result<std::optional<std::string>>> Reserve(std::string name) = 0;
  // With more than kReservationBytes. kNotFound if the reservation has been deleted or filled.
  virtual Task<Result<>> Fill(std::string name, std::string reservation, Bytes bytes) = 0;
  virtual Task<Result<Bytes>> Get(std::string name) = 0;
  // What is directly in `folder`, which is a name, or empty for the top. An absent one is empty.
  virtual Task<Result<Listing>> List(std::string folder) = 0;
  // Durable on return. Succeeds if there is no such object.
  virtual Task<Result<>> Delete(std::string name) = 0;

  // Whether deleted and replaced objects may live on as old versions. If this is true or fails,
  // nothing may be claimed to have been erased.
  virtual Task<Result<bool>> KeepsVersions() = 0;
};

}  // namespace neap::io
