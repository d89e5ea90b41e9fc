#include "cli/watch/view_poll.h"

#include <unistd.h>

#include "base/refusal.h"
#include "base/timeouts/rejoin.h"
#include "protocol/move/orders.h"

namespace ferry::cli {

namespace move = protocol::move;

bool has_no_contact_file(const Contact& contact) {
  return access(agent::contact_path(contact.credentials.job).c_str(), F_OK) != 0;
}

ViewPoll::ViewPoll(net::Loop& loop, const Contact& contact, Duration interval, Handlers handlers)
    : loop_(loop),
      contact_(contact),
      interval_(interval),
      handlers_(std::move(handlers)),
      timer_(loop) {
  poll();
}

void ViewPoll::poll() {
  search_ = reach_any_agent(loop_, contact_, [this](auto reached) { ask(std::move(reached)); });
}

void ViewPoll::ask(Result<Reached> reached) {
  if (!reached) {
    const bool seems_over = failed_as(reached, ErrorKind::job_not_running) ||
                            Clock::now() > reached_at_ + timeouts::watch_unreachable;
    const bool is_over =
        has_no_contact_file(contact_) || (seems_over && !handlers_.is_known_to_run());
    return is_over ? handlers_.on_job_over() : end_poll();
  }
  if (const auto* serving = std::get_if<protocol::Serving>(&reached->reply))
    handlers_.on_reached(serving->replacements);
  reached_at_ = Clock::now();
  connection_ = reached->connection;
  connection_->start([this](net::Topic, ByteView bytes) { hear(bytes); },
                     [this](const Error&) { end_poll(); });
  connection_->send(net::Topic::drain, move::Order(move::ClusterViewOrder{}));
  timer_.after(timeouts::watch_view, [this] { end_poll(); });
}

void ViewPoll::hear(ByteView bytes) {
  const auto answer = decode<move::Answer>(bytes);
  const auto* completion = answer ? std::get_if<move::Completion>(&*answer) : nullptr;
  if (completion != nullptr && completion->failure == move::job_is_ending)
    handlers_.on_job_ending();
  if (completion == nullptr || completion->cluster_view.nodes.size() != contact_.nodes.size())
    return end_poll();
  end_poll(completion->cluster_view.nodes);
}

void ViewPoll::end_poll(std::span<const protocol::NodeView> nodes) {
  handlers_.on_view(nodes);
  connection_.reset();
  timer_.after(interval_, [this] { poll(); });
}

}  // namespace ferry::cli
