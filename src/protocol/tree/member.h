// One member of the tree: an agent, or the launcher. Events and the time go in, and actions come
// out.
//
// A member attaches to any node whose root has a lower number than the member. A member without a
// parent is a root. There is no election, because two roots do no harm: a root waits for its
// timeouts before it acts, and trees merge when they meet. A retired agent and the launcher are
// always leaves, and the launcher is a child of the root. A node that is being drained stays under
// a root with any number.
//
// Member hands each event to the role that it concerns: Children, RootRole, LauncherRole, Questions
// or ParentSearch. Its own part, in as_child.cpp, is the heartbeat to the parent.
#pragma once

#include "protocol/tree/questions.h"
#include "protocol/tree/search.h"
#include "protocol/tree/wait_notices.h"

namespace ferry::protocol::tree {

class Member {
 public:
  // Most of an idle agent's cost is waking for its children. Three levels hold 1,111 nodes.
  static constexpr std::size_t fan_out = 10;
  static constexpr std::size_t children_max = Children::count_max;

  // Returns the agent's current report and owes_output. The launcher has no sampler.
  using Sampler = std::function<Record()>;

  // `spec` must outlive the member. The first tick starts it.
  Member(const JobSpec& spec, Identity self, Sampler sampler, Instant now);
  Member(const Member&) = delete;

  std::vector<Action> take_actions();  // also checks the invariants
  Instant deadline() const;

  void tick(Instant now);
  void receive(NodeId from, const Message& message, Instant now);
  void trouble(NodeId node, Instant now);  // a connection to it broke, or could not be made
  void stop_job(const JobExit& job_exit, Instant now);
  void order_stop(const JobExit& job_exit, Instant now);  // for the user: see Ending::is_ordered
  // The answer to Inquire, or the scheduler's word. An agent that has left the job may know its
  // end.
  void hear_of(NodeId node, Finding finding, const std::optional<Ending>& ending, Instant now);

  // For an agent.
  void report_now(Instant now);
  // Returns the id of a question that the root answers once it has this report.
  std::uint64_t report_and_confirm(Instant now);
  void send_waiting_report(Instant now);  // without waiting for the reply to the last one
  void handed_over(const Handover& handover, Instant now);  // goes with the next report
  void record(Duration unix_time, history::Event::Content content);
  // Goes with the next heartbeat.
  void note_extremes(const health::JobExtremes& own) { state_.own_extremes = own; }
  void finish(Instant now);
  void retire(Instant now);
  // Whether this root may soon stop the job for a missing rank. It should then not retire, because
  // the next root would restart the timeout.
  bool is_close_to_job_exit() const { return root_.is_close_to_job_exit(); }
  // Other nodes are known to be suspended, so their node timeout starts anew.
  void excuse_silence(Instant now);
  void set_node_timeout(const NodeTimeout& node_timeout, Instant now);
  void rejoin(Instant now);
  void write(const ledger::Entry& entry, Instant now);
  // Only at the root. Returns why the place cannot be given away, or nothing once it is.
  std::optional<std::string> replace(const ledger::Replacement& replacement, Instant now);
  std::uint64_t ask(const Question::Subject& subject, Instant now);
  void withdraw(std::uint64_t question) { questions_.withdraw(question); }
  void learn_signals(const SignalLog& log, Instant now);
  Overview guess_overview() const;  // for when the root does not answer

  // For the launcher.
  void signal(int number, Instant now);
  bool owes_signals() const { return launcher_.owes_signals(); }  // to its root
  // Whether the job may not have heard of the stop that this launcher has ordered.
  bool may_have_missed_stop() const;
  bool has_root_had_stop() const { return !state_.is_stop_unconfirmed; }
  void agent_died(NodeId node, Instant now);
  // While this is set, the launcher never gives up on a job that it cannot reach.
  void keep_waiting(bool waits) { state_.keeps_waiting = waits; }
  const NodeTable& table() const { return state_.table; }  // a copy of the root's

  // Before any other event, with those that the offer names. A new agent may be the root at once,
  // and would believe the old table of such an agent.
  void note_replaced(const std::vector<Identity>& agents);

  // The driver must drop every message of such an agent, on any topic, and answer with Replaced.
  bool is_replaced(Identity agent) const { return state_.table.replaced().contains(agent); }

  // Whether this member has had an answer from a parent, or a child.
  bool has_been_in_tree() const { return has_been_in_tree_; }
  bool has_given_up() const { return state_.has_given_up(); }
  bool sees_every_rank() const { return state_.sees_every_rank(); }
  const health::JobExtremes& extremes() const { return state_.root_broadcast.extremes; }
  // The next hop on the way to the launcher, while there is one.
  std::optional<NodeId> toward_launcher() const;
  NodeId root() const { return state_.root(); }
  std::optional<NodeId> parent() const { return state_.parent_node(); }
  bool is_attached_to(NodeId node) const { return parent() == node && state_.parent->incarnation; }
  std::size_t hops_to_root() const { return state_.root_broadcast.path.size() - 1; }
  std::size_t child_count() const { return children_.size(); }
  const Timing& timing() const { return state_.timing; }
  const Facts& facts() const { return state_.facts; }
  const history::EventHistory& event_history() const { return state_.event_history; }

 private:
  void advance(Instant now);
  void settle();
  void confirm_retirement();
  void release_if_done();
  void fence_replaced_agents();
  void step_down();
  void handle(NodeId from, const Replaced& replaced);
  void handle(NodeId from, const Heartbeat& heartbeat);
  void handle(NodeId from, const Goodbye&) { children_.drop(from); }
  void handle(NodeId from, const Probe& probe) { search_.answer(from, probe); }
  void handle(NodeId from, const Offer& offer);
  void handle(NodeId from, const Question& question) { questions_.handle(from, question); }
  void handle(NodeId from, const Answer& answer) { questions_.handle(from, answer); }

  // as_child.cpp
  void attach(NodeId node, std::optional<NodeId> succeeds = {});
  void detach(ParentSearch::Start start = ParentSearch::Start::at_once);
  void succeed_root();
  void beat();
  void beat_if_needed();
  void handle(NodeId from, const Reply& reply);
  void handle(NodeId from, const Redirect& redirect);
  void leave_former_parents();
  void take_reply(const Reply& reply);

  MemberState state_;
  Children children_{state_};
  RootRole root_{state_, children_};
  LauncherRole launcher_{state_};
  Questions questions_{state_, root_};
  ParentSearch search_{state_, root_, launcher_};
  WaitNotices wait_notices_{state_};

  Instant clock_;                    // of the last event, by the driver's clock
  Instant last_tick_;                // likewise
  Instant last_heartbeat_;           // by state_.now
  std::set<NodeId> former_parents_;  // each gets a Goodbye once the new parent has replied
  bool has_been_in_tree_ = false;    // never cleared
  bool retiring_ = false;            // only while retired, and until the action Retired
  bool released_ = false;            // never cleared; nothing is sent afterwards
};

}  // namespace ferry::protocol::tree
