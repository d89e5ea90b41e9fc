#include "agent/moves/exited_files_trial.h"

#include "base/timeouts/moves.h"
#include "net/bulk_stream.h"
#include "protocol/drain/handover.h"

namespace ferry::agent {
namespace {

// If no other node runs a rank, a spare will after the drain's moves.
std::optional<NodeId> choose_node(std::span<const protocol::NodeView> nodes, NodeId self) {
  if (const auto host = protocol::drain::choose_exited_rank_host(nodes, self, 0)) return host;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (node != self && nodes[node].in_touch && nodes[node].report.cordon == protocol::Cordon::open)
      return node;
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> ExitedFilesTrial::advance(const AcceptedLosses& accepted) {
  poll_.after(timeouts::handover_poll_interval, move_context_.on_change);
  if (!files_.sync(accepted)) return "the files of exited ranks to be written out";
  const std::string failure = files_.failure(accepted);
  if (failure.empty()) return "";
  if (outcome_) {
    FERRY_TRY(*outcome_);
    return fail("{}", failure);
  }
  if (!std::exchange(has_asked_, true)) {
    move_context_.tree.request_cluster_view([alive = std::weak_ptr(alive_)](const auto& nodes) {
      if (const auto self = alive.lock()) (*self)->dial(nodes);
    });
  }
  return "another node to look for the files of exited ranks";
}

void ExitedFilesTrial::dial(const std::vector<protocol::NodeView>& nodes) {
  const Context& context = move_context_.context;
  const std::optional<NodeId> node = choose_node(nodes, context.self);
  if (!node) return finish(fail("no other node is open"));
  dial_ = net::open_stream(
      context.loop, context.spec.nodes.at(*node).address, context.credentials, context.self,
      exited_rank_ticket, timeouts::exited_rank_dial, [this](auto stream) {
        stream ? ask(std::move(*stream)) : finish(tl::unexpected(stream.error()));
      });
}

// The receiver takes nothing if the stream ends before the rank.
void ExitedFilesTrial::ask(std::unique_ptr<Stream> stream) {
  const auto seen = std::make_shared<SeenElsewhere>();
  stream_task_.emplace(move_context_.context.loop, std::move(stream));
  stream_task_->run(
      [samples = files_.samples(), seen](Stream& receiver) -> Result<> {
        FERRY_TRY(write_encoded(receiver, samples));
        *seen = FERRY_TRY(read_encoded<SeenElsewhere>(receiver));
        return {};
      },
      [this, seen](const Result<>& result) {
        files_.on_seen(*seen);
        finish(result);
      });
}

void ExitedFilesTrial::finish(Result<> outcome) {
  if (!outcome)
    outcome =
        fail("cannot look elsewhere for the files of exited ranks: {}", outcome.error().message);
  outcome_ = std::move(outcome);
}

}  // namespace ferry::agent
