// host/finding/deputy.h: a host asks other nodes for a command, which so dials only a few of a
// large fleet. See admin/deputies.h.
//
// It keeps no answer, and passes on only questions that change nothing.
#pragma once

#include <optional>
#include <variant>

#include "catalog/directory.h"
#include "host/api.h"
#include "pool/stats.h"
#include "rpc/channel.h"

namespace neap::host {

// From format 7.
struct AskForMe {
  template <class... Message>
  struct AnyOf {
    using Question = std::variant<Message...>;
    using Answer = std::variant<typename Message::Reply...>;
  };
  using Kinds = AnyOf<DescribeHost, DescribeLoad, DescribeReplicas, pool::GetStats>;

  static constexpr rpc::Type kType = 210;
  using Reply = std::optional<Kinds::Answer>;  // Absent if the node gave none.

  NodeName node;
  Kinds::Question question;
  Duration limit{};
};

void ServeAsDeputy(rpc::Handlers& handlers, io::Runtime& runtime, io::Network& network,
                   const catalog::Directory& directory);

}  // namespace neap::host
