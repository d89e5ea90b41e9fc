#include "cli/status/inquiry.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/timeouts/commands.h"

namespace ferry::cli {
namespace {

using protocol::StatusReply;

constexpr std::size_t replies_max = 3;

std::size_t ranks_accounted(const StatusReply& reply) {
  return std::ranges::count_if(reply.overview.ranks, &protocol::tree::RankView::accounted);
}

// No other part of the job can then see more.
bool sees_most_ranks(const StatusReply& reply) {
  return 2 * ranks_accounted(reply) > reply.overview.ranks.size();
}

// An agent that sees no host for some rank may itself be the one that is cut off, so others are
// asked too, and the one that sees most is believed.
class Inquiry {
 public:
  Inquiry(const Contact& contact, protocol::StatusRequest request)
      : contact_(contact), request_(request), unasked_(contact.all_nodes()) {}

  Result<protocol::tree::Overview> run() {
    ask_another();
    deadline_.after(timeouts::status_complete, [this] {
      is_hurried_ = true;
      if (best_) loop_.stop();
      deadline_.after(timeouts::status_any, [this] { loop_.stop(); });
    });
    loop_.run();
    if (best_ && is_left_over(*best_)) return tl::unexpected(job_ended());
    if (best_) return std::move(best_->overview);
    if (error_) return tl::unexpected(*error_);
    return fail("job {} gave no answer in {:g} s", contact_.name, to_seconds(timeouts::status_any));
  }

 private:
  void ask_another() {
    if (search_ || unasked_.empty() || waiting_.size() + replies_ >= replies_max) return;
    search_ = reach_agent(loop_, contact_, unasked_, [this](Result<Reached> reached) {
      search_.reset();
      if (reached) return ask(*reached);
      error_ = reached.error();
      unasked_.clear();
      go_on();
    });
  }

  void ask(const Reached& reached) {
    const NodeId node = reached.node;
    std::erase(unasked_, node);
    waiting_[node] = reached.connection;
    reached.connection->start([this, node](net::Topic, ByteView bytes) { hear(node, bytes); },
                              [this, node](const Error&) { hear(node, {}); });
    reached.connection->send(net::Topic::status, request_);
    second_opinion_.after(timeouts::status_second_agent, [this] { ask_another(); });
  }

  void hear(NodeId node, ByteView bytes) {
    auto reply = decode<StatusReply>(bytes);
    waiting_.erase(node);
    if (reply && is_sound(*reply)) {
      ++replies_;
      const auto merit = [](const auto& one) {
        return std::tuple(ranks_accounted(one), one.from_root);
      };
      if (!best_ || merit(*reply) > merit(*best_)) best_ = std::move(*reply);
    } else {
      error_ = job_ended();
    }
    go_on();
  }

  Error job_ended() const { return {fmt::format("job {} is not running any more", contact_.name)}; }

  // To the last agent of a job that has just ended, the other agents seem lost.
  bool is_left_over(const StatusReply& reply) const {
    if (reply.from_root && sees_most_ranks(reply)) return false;
    const std::string path = agent::contact_path(contact_.credentials.job);
    return access(path.c_str(), F_OK) != 0 || is_over(contact_);
  }

  bool is_sound(const StatusReply& reply) const {
    const std::size_t node_count = contact_.nodes.size();
    const auto is_placed = [&](const auto& rank) { return rank.location.node < node_count; };
    return reply.overview.nodes.size() == node_count &&
           std::ranges::all_of(reply.overview.ranks, is_placed);
  }

  void go_on() {
    const bool suffices = best_ && (is_hurried_ || sees_most_ranks(*best_));
    if (!suffices) ask_another();
    if (suffices || (!search_ && waiting_.empty())) loop_.stop();
  }

  const Contact& contact_;
  protocol::StatusRequest request_;
  net::Loop loop_;
  net::Timer second_opinion_{loop_};
  net::Timer deadline_{loop_};
  net::Pending search_;
  std::vector<NodeId> unasked_;
  std::map<NodeId, std::shared_ptr<net::Connection>> waiting_;
  std::size_t replies_ = 0;
  bool is_hurried_ = false;
  std::optional<StatusReply> best_;
  std::optional<Error> error_;
};

}  // namespace

Result<protocol::tree::Overview> inquire(const Contact& contact) {
  return Inquiry(contact, {}).run();
}

Result<protocol::tree::Overview> inquire_and_update(Contact& contact,
                                                    protocol::StatusRequest request) {
  protocol::tree::Overview overview = FERRY_TRY(Inquiry(contact, request).run());
  bool has_changed = false;
  for (const protocol::ledger::Entry& entry : overview.ledger_entries) {
    if (const auto* replacement = std::get_if<protocol::ledger::Replacement>(&entry))
      has_changed |= protocol::ledger::apply(*replacement, contact.nodes);
  }
  if (has_changed) agent::update_contact(contact);
  return overview;
}

Result<protocol::tree::Overview> inquire_of_everyone(Contact& contact) {
  const Instant limit = Clock::now() + timeouts::report_at_root;
  for (;;) {
    protocol::tree::Overview overview = FERRY_TRY(inquire_and_update(contact));
    if (overview.all_have_answered || overview.facts.ending || Clock::now() > limit)
      return overview;
  }
}

// Only the root is sure to have every event, and only it can replace a machine. So a root that is
// merely slow is not passed over.
Result<Bytes> ask_in_touch(const Contact& contact, const protocol::tree::Overview& overview,
                           net::Topic topic, ByteView request) {
  std::vector<NodeId> nodes = contact.all_nodes();
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    return std::pair(node != overview.root, !overview.nodes[node].in_touch);
  });
  net::Loop loop;
  Result<Bytes> reply = fail("job {} gave no answer", contact.name);
  std::shared_ptr<net::Connection> connection;
  const auto end = [&](Result<Bytes> outcome) {
    if (!reply) reply = std::move(outcome);
    loop.stop();
  };
  const auto ask = [&](Result<Reached> reached) {
    if (!reached) return end(tl::unexpected(reached.error()));
    connection = reached->connection;
    connection->start([&](net::Topic, ByteView bytes) { end(Bytes(bytes.begin(), bytes.end())); },
                      [&](const Error& error) { end(tl::unexpected(error)); });
    connection->send_bytes(topic, request);
  };
  net::Pending search;
  const auto ask_or_search = [&](Result<Reached> root) {
    if (root) return ask(std::move(root));
    search = reach_agent(loop, contact, nodes, ask);
  };
  const net::Pending call = reach_agent(loop, contact, {nodes.front()}, ask_or_search,
                                        Clock::now() + timeouts::report_at_root);
  net::Timer deadline(loop);
  deadline.after(timeouts::status_any, [&] { loop.stop(); });
  loop.run();
  return reply;
}

}  // namespace ferry::cli
