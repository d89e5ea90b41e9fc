#include "cli/moves/dispatch.h"

#include <list>
#include <set>

#include "base/log.h"
#include "base/random.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/moves.h"
#include "cli/moves/new_addresses.h"
#include "cli/moves/progress_line.h"

namespace ferry::cli {
namespace {

// Orders can be repeated safely, so a broken connection is only a delay.
constexpr int reconnections_max = 3;  // in a row

class Conversation {
 public:
  struct Handlers {
    std::function<void(move::Progress)> on_progress;
    std::function<void(Result<move::Completion>)> on_end;
  };

  Conversation(net::Loop& loop, const Contact& contact, NodeId node, move::Order order,
               Instant given_at, Instant limit, Handlers handlers)
      : loop_(loop),
        contact_(contact),
        node_(node),
        order_(std::move(order)),
        given_at_(given_at),
        limit_(limit),
        handlers_(std::move(handlers)),
        timeout_(loop),
        next_call_(loop) {
    if (auto* hold = std::get_if<move::HoldOrder>(&order_)) hold->drain.id = random_number();
    if (auto* transfer = std::get_if<move::MoveOrder>(&order_)) transfer->id = random_number();
    renew_timeout();
    connect();
  }

 private:
  void connect() {
    const auto give_order = [this](Result<Reached> reached) {
      if (!reached) return miss(reached.error());
      connection_ = reached->connection;
      connection_->start([this](net::Topic, ByteView bytes) { hear(bytes); },
                         [this](const Error& error) { reconnect(error); });
      send_order();
    };
    search_ = node_ == any_node ? reach_any_agent(loop_, contact_, give_order)
                                : reach_agent(loop_, contact_, {node_}, give_order);
  }

  void send_order() {
    move::Order order = order_;
    if (auto* hold = std::get_if<move::HoldOrder>(&order))
      hold->drain.move_options.note_delay(Clock::now() - given_at_);
    connection_->send(net::Topic::drain, order);
  }

  void reconnect(const Error& error) {
    if (++reconnections_ > reconnections_max) return end(fail("lost its agent: {}", error.message));
    renew_timeout();
    connect();
  }

  // An agent that has begun the work keeps at it while its link is down, so the command waits too.
  void miss(const Error& error) {
    if (error.kind != ErrorKind::other || Clock::now() >= end_of_outage_)
      return end(tl::unexpected(error));
    next_call_.after(timeouts::agent_call_head_start, [this] { connect(); });
  }

  void hear(ByteView bytes) {
    auto answer = decode<move::Answer>(bytes);
    if (!answer) return end(tl::unexpected(answer.error()));
    if (auto* completion = std::get_if<move::Completion>(&*answer)) return end(*completion);
    renew_timeout();
    reconnections_ = 0;
    end_of_outage_ = Clock::now() + timeouts::source_outage;
    handlers_.on_progress(std::get<move::Progress>(*answer));
  }

  void renew_timeout() {
    timeout_.at(std::min(limit_, Clock::now() + timeouts::order_silence),
                [this] { end(fail("timed out waiting for its agent")); });
  }

  void end(Result<move::Completion> completion) {
    timeout_.cancel();
    next_call_.cancel();
    search_.reset();
    if (connection_) connection_->close();
    if (!completion && connection_)
      completion = fail_as(ErrorKind::unanswered, "{}", completion.error().message);
    handlers_.on_end(std::move(completion));
  }

  net::Loop& loop_;
  const Contact& contact_;
  NodeId node_;
  move::Order order_;
  Instant given_at_;
  Instant limit_;
  Handlers handlers_;
  net::Timer timeout_;
  net::Timer next_call_;
  net::Pending search_;
  std::shared_ptr<net::Connection> connection_;
  int reconnections_ = 0;
  Instant end_of_outage_;  // counted from the agent's last progress
};

}  // namespace

Completions dispatch(const Contact& listed, const std::map<NodeId, move::Order>& orders,
                     Instant limit) {
  const Instant given_at = Clock::now();
  net::Loop loop;
  std::vector<NodeId> nodes;
  for (const auto& [node, order] : orders) {
    if (node != any_node) nodes.push_back(node);
  }
  const Contact contact = with_new_addresses(loop, listed, nodes);
  ProgressLine line;
  std::set<NodeId> late;
  Completions completions;
  std::list<Conversation> conversations;
  for (const auto& [key, order] : orders) {
    const NodeId node = key;
    Conversation::Handlers handlers{
        .on_progress =
            [&, node](move::Progress progress) {
              if (!progress.why_late.empty() && late.insert(node).second) {
                line.show(node, {});
                say("the drain of {} will miss its deadline: {}", contact.nodes.at(node).name,
                    progress.why_late);
              }
              line.show(node, std::move(progress));
            },
        .on_end =
            [&, node](Result<move::Completion> completion) {
              line.show(node, {});
              completions.emplace(node, std::move(completion));
              if (completions.size() == orders.size()) loop.stop();
            }};
    conversations.emplace_back(loop, contact, node, order, given_at, limit, std::move(handlers));
  }
  if (!orders.empty()) loop.run();
  return completions;
}

Completions dispatch_dry_run(const Contact& contact, std::span<const NodeId> nodes,
                             move::DrainOrder order, Instant limit) {
  move::Assumptions& assumed = order.move_options.assumed;
  assumed.draining.assign(nodes.begin(), nodes.end());
  Completions completions;
  for (const NodeId node : nodes) {
    completions.merge(dispatch(contact, {{node, move::HoldOrder{.drain = order}}}, limit));
    if (const Result<move::Completion>& completion = completions.at(node))
      std::ranges::copy(completion->planned, std::back_inserter(assumed.moves));
  }
  return completions;
}

std::map<NodeId, move::Order> to_each(std::span<const NodeId> nodes, const move::Order& order) {
  std::map<NodeId, move::Order> orders;
  for (const NodeId node : nodes) orders.emplace(node, order);
  return orders;
}

Result<move::ClusterView> fetch_cluster_view(const Contact& contact, Instant limit) {
  Completions completions = dispatch(contact, {{any_node, move::ClusterViewOrder{}}}, limit);
  move::Completion completion = FERRY_TRY(std::move(completions.at(any_node)));
  if (!completion.failure.empty()) return fail("{}", completion.failure);
  completion.cluster_view.nodes.resize(contact.nodes.size());
  return std::move(completion.cluster_view);
}

}  // namespace ferry::cli
