#include "host/finding/deputy.h"

#include <memory>

#include "rpc/dial_pacing.h"
#include "rpc/dialer.h"

namespace neap::host {
namespace {

// A node that has not been heard by then is left to the command, which can ask its lookouts.
constexpr Duration kGreetingLimit = 350ms;

class Deputy {
 public:
  Deputy(io::Runtime& runtime, io::Network& network, const catalog::Directory& directory)
      : runtime_(runtime), directory_(directory), dialer_(runtime, network) {}

  Task<Result<AskForMe::Reply>> Answer(AskForMe asked) {
    const catalog::Node* const node = directory_.Find(asked.node);
    // At an earlier format, the answer would lose fields on its way.
    if (node == nullptr || runtime_.format() < Format::kV7) co_return std::nullopt;
    const rpc::Peer peer{node->peer, asked.node};
    co_await rpc::AwaitTurnToDial(runtime_, dialer_, dialling_, peer);
    const auto ask = [&](auto& question) { return Ask(peer, std::move(question), asked.limit); };
    Task<AskForMe::Reply> answer = std::visit(ask, asked.question);
    co_return co_await WhenEither(std::move(answer), OnceUnheard(peer));
  }

 private:
  template <class Message>
  Task<AskForMe::Reply> Ask(rpc::Peer peer, Message message, Duration limit) {
    auto reply = co_await dialer_.Call(std::move(peer), std::move(message), limit);
    co_return reply ? AskForMe::Reply(*std::move(reply)) : std::nullopt;
  }

  Task<AskForMe::Reply> OnceUnheard(rpc::Peer peer) {
    do co_await io::Sleep(runtime_, kGreetingLimit);
    while (dialer_.IsOpen(peer));
    co_return std::nullopt;
  }

  io::Runtime& runtime_;
  const catalog::Directory& directory_;
  rpc::Dialer dialer_;  // Its own, since answers may be large.
  Semaphore dialling_{1};
};

}  // namespace

void ServeAsDeputy(rpc::Handlers& handlers, io::Runtime& runtime, io::Network& network,
                   const catalog::Directory& directory) {
  handlers.On<AskForMe>(
      [deputy = std::make_shared<Deputy>(runtime, network, directory)](
          rpc::Channel&, AskForMe asked) { return deputy->Answer(std::move(asked)); });
}

}  // namespace neap::host
