// Asks a job for its cluster view at intervals, for as long as it runs.
#pragma once

#include <span>

#include "cli/reach.h"
#include "protocol/view.h"

namespace ferry::cli {

// A node without power cannot say that the job is over, but the missing contact file can.
bool has_no_contact_file(const Contact& contact);

class ViewPoll {
 public:
  struct Handlers {
    // Indexed by NodeId. Empty if the job gives no view, as when it is ending.
    std::function<void(std::span<const protocol::NodeView>)> on_view;
    net::Task
        on_job_ending;  // at each poll while the agents wait for a launcher, or for each other
    net::Task on_job_over;
    std::function<bool()> is_known_to_run;  // though no node has answered for long
    // Before each view, with the count in the spec of the agent that gives it.
    std::function<void(std::uint64_t replacements)> on_reached;
  };

  ViewPoll(net::Loop& loop, const Contact& contact, Duration interval, Handlers handlers);

 private:
  void poll();
  void ask(Result<Reached> reached);
  void hear(ByteView bytes);
  void end_poll(std::span<const protocol::NodeView> nodes = {});

  net::Loop& loop_;
  const Contact& contact_;
  Duration interval_;
  Handlers handlers_;
  Instant reached_at_ = Clock::now();
  net::Pending search_;
  std::shared_ptr<net::Connection> connection_;
  net::Timer timer_;  // for the next poll, or for the answer while there is a connection
};

}  // namespace ferry::cli
