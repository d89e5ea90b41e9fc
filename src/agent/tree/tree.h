// This node's place in the tree of agents, which carries reports up and the job's end down.
#pragma once

#include <list>

#include "agent/context.h"
#include "agent/tree/membership.h"
#include "protocol/status_messages.h"

namespace ferry::agent {

class Tree {
 public:
  struct Handlers {
    std::function<protocol::NodeReport()> own_report;
    std::function<void(int)> on_signal;                         // for every rank, once
    std::function<void(const protocol::JobExit&)> on_job_exit;  // end the ranks, then call leave()
    std::function<void(const protocol::tree::Absent&)> on_absent;  // only at the root
    net::Task on_replaced;  // the node has a newer agent: drop the job at once
    std::function<void(Duration)> on_node_timeout;  // `ferry set` has changed it
    std::function<void(const protocol::ledger::Replacement&)> on_new_machine;  // of another node
    std::function<void(const protocol::ledger::Entry&)> on_hold_news;
    std::function<std::optional<protocol::tree::SignalCounts>()> own_step_signals;
    std::function<void(const protocol::tree::StepSignalLog&)> on_step_signals;
  };

  Tree(Context& context, bool is_of_launch, std::vector<Incarnation> predecessors,
       const std::vector<protocol::tree::Identity>& replaced, Handlers handlers);

  // Gives another node's connection to the mesh, unless that agent has been replaced.
  void adopt(protocol::tree::Identity caller, std::shared_ptr<net::Connection> connection);

  // own_report() is read at every heartbeat; this sends it at once.
  void report_now();
  void send_waiting_report();  // at once, if one waits for the reply to the last

  // Reports at once, and calls `done` when the root has that report. A command that is answered
  // then finds its effect in the next status. `done` is also called if the root stays silent, or
  // the job ends.
  void when_root_knows(net::Task done);

  // Call this before the first report that no longer lists the rank.
  void handed_over(const protocol::tree::Handover& handover);

  void stop_job(protocol::JobExit job_exit);
  void order_stop(const protocol::JobExit& job_exit);

  bool sees_every_rank() const { return membership_->sees_every_rank(); }
  bool has_met_the_job() const { return membership_->has_been_in_tree(); }
  bool is_in_touch(NodeId node) const { return membership_->table().in_touch(node); }
  NodeId root() const { return membership_->root(); }
  bool is_root() const { return !membership_->parent(); }
  protocol::tree::Overview guess_overview() const { return membership_->guess_overview(); }
  void excuse_silence() { membership_.apply(std::mem_fn(&Member::excuse_silence)); }
  void set_node_timeout(const protocol::tree::NodeTimeout& node_timeout);
  void write(const protocol::ledger::Entry& entry);
  std::optional<std::string> replace(
      const protocol::ledger::Replacement& replacement);  // as Member
  void note_down(NodeId node);                            // the scheduler has given it up
  const protocol::tree::Timing& timing() const { return membership_->timing(); }
  const std::optional<protocol::tree::Ending>& ending() const {
    return membership_->facts().ending;
  }
  bool is_close_to_job_exit() const { return membership_->is_close_to_job_exit(); }

  // This node's figures, and the extremes of the whole job. The second are a few seconds old.
  void note_extremes(const protocol::health::JobExtremes& own);
  protocol::health::JobExtremes extremes() const { return membership_->extremes(); }

  // Whether this node has ended the job only for itself. The job may still run elsewhere.
  bool has_given_up() const { return membership_->has_given_up(); }
  bool may_have_missed_stop() const { return membership_->may_have_missed_stop(); }

  // Call this after the job's end, once the ranks are gone and their output is settled. `done` is
  // called when no other node needs this node, or at a timeout.
  void leave(net::Task done);

  // What the root knows of each node, by number. The question is repeated until it is answered.
  void request_cluster_view(std::function<void(std::vector<protocol::NodeView>)> done);

  // Whether the drains of all other nodes are ready for this stall.
  void ask_for_stall(std::uint32_t stall, std::function<void(protocol::StallReadiness)> done);
  void request_placement(const protocol::placement::Request& request,
                         std::function<void(const protocol::placement::Placement&)> done);

  // What the root knows of one rank. The answer may never come; ask again.
  using RankPosition = protocol::tree::RankView;
  void locate(Rank rank, std::function<void(RankPosition)> done);

  // Hands over every duty in the tree. `done` is called when this node relays for nobody, is not
  // the root, and the root has heard that it is drained. rejoin() undoes it.
  void retire(net::Task done);
  void rejoin();

  // A question to the root, or a report sent at once, takes twice this many messages.
  std::size_t hops_to_root() const { return membership_->hops_to_root(); }

  // A held rank gets no signals. The node that runs the rank next calls catch_up() with the log
  // from when it was frozen, before it adds the rank to its own ranks. It then sends the rank the
  // signals that catch_up() returns.
  using SignalLog = protocol::tree::SignalLog;
  const SignalLog& signals() const { return membership_->facts().signals; }
  std::vector<int> catch_up(const SignalLog& seen);
  void signal_job(int number);  // as a launcher does

  // For `ferry status`. Every node reports first. A reply that may be outdated, or wrongly call
  // nodes lost, is put off for a while. If no root has answered by then, it has what this node
  // knows.
  void collect_status(protocol::StatusRequest request,
                      std::function<void(const protocol::StatusReply&)> done);

  // Adds an event to the job's history. It reaches the other nodes with the next heartbeats.
  void record(protocol::history::Event::Content content);
  protocol::HistoryReply history() const;
  const protocol::history::EventHistory& event_history() const {
    return membership_->event_history();
  }

  // For Output.
  struct OutputHooks {
    std::function<bool(Rank)> owes;  // whether the launcher still lacks output of that rank
    net::Task on_reroute;            // what was on the way to the launcher may be lost
    net::Task on_dismissal;          // no launcher will take any more output
  };
  void hook(OutputHooks hooks) { output_ = std::move(hooks); }
  Incarnation launcher() const { return membership_->facts().launcher; }
  std::optional<NodeId> toward_launcher() const { return membership_->toward_launcher(); }

 private:
  using Member = protocol::tree::Member;
  using OnAnswer = std::function<void(const protocol::tree::Answer::Content&)>;

  struct RootWait {
    RootWait(net::Loop& loop, net::Task task) : done(std::move(task)), limit(loop), next(loop) {}
    net::Task done;
    net::Timer limit;
    net::Timer next;
    std::optional<std::uint64_t> question;
  };
  using RootWaits = std::list<RootWait>;

  protocol::tree::Record sample() const;
  void ask_for_confirmation(RootWaits::iterator wait);
  void end_wait(RootWaits::iterator wait);
  bool has_new_root() const;
  void collect_status(protocol::StatusRequest request,
                      std::function<void(const protocol::StatusReply&)> done, Instant limit);
  bool may_be_mistaken(const protocol::StatusReply& reply) const;
  void handle(const protocol::tree::Action& action);
  std::uint64_t ask(const protocol::tree::Question::Subject& subject, OnAnswer on_answer);

  Context& context_;
  bool is_of_launch_;
  std::vector<Incarnation> predecessors_;
  Handlers handlers_;
  std::shared_ptr<net::Connection> refused_;  // the last one, kept open for its answer to be read
  OutputHooks output_;
  std::map<std::uint64_t, OnAnswer> questions_;
  NodeId root_ = 0;  // as of the last change of route
  Instant root_changed_at_;
  net::Task on_left_;
  std::vector<net::Task> on_retired_;
  RootWaits root_waits_;
  net::Timer report_;
  bool has_ended_ = false;
  Membership membership_;
};

}  // namespace ferry::agent
