// What a Job consists of. Only the files that implement Job include this.
#pragma once

#include "agent/commands.h"
#include "agent/daemon/contact_publisher.h"
#include "agent/daemon/job.h"
#include "agent/group_memory/reunions.h"
#include "agent/health/drain_on_sigterm.h"
#include "agent/health/health_command.h"
#include "agent/health/local_drain_socket.h"
#include "agent/health/obstacle_watch.h"
#include "agent/health/slow_node.h"
#include "agent/health/software_watch.h"
#include "agent/home/hidden_files.h"
#include "agent/hosting/boards.h"
#include "agent/hosting/ranks.h"
#include "agent/link_broker/link_broker.h"
#include "agent/memory/message_room.h"
#include "agent/memory/node_memory.h"
#include "agent/moves/moves.h"
#include "agent/moves/spreading.h"
#include "agent/tree/suspension_watch.h"
#include "agent/tree/tree.h"
#include "base/timeouts/job.h"

namespace ferry::agent {

struct Job::Parts {
  // job.cpp: the wiring between the parts.
  Parts(net::Loop& loop, protocol::Offer offer, const net::Credentials& credentials,
        Incarnation incarnation, home::Service& service, net::Task over);
  void log_trouble(NodeId node, const Error& error);
  home::EarlyHost early_host();
  Tree::Handlers tree_handlers();
  void hear_of_hold(const protocol::ledger::Entry& entry);
  void use_machine(const protocol::ledger::Replacement& replacement);
  void use_node_timeout(Duration timeout);
  Ranks::Handlers rank_handlers();
  protocol::NodeReport own_report() const;
  void route(Rank rank, const protocol::FromRank& message);
  void tell_of_freezes(Rank rank, protocol::FreezeQuestion question);
  void note_rdma(Rank rank, const protocol::RdmaState& rdma);
  void note_change(Rank rank);
  void invite(const protocol::tree::Absent& absent);
  void check_contact_later();

  // job_requests.cpp: the answers to commands.
  void serve_commands();
  protocol::LaunchReply replace(const protocol::ledger::Replacement& replacement);
  protocol::LaunchReply answer(const protocol::LaunchRequest& request,
                               const net::Connection& connection);
  bool misses_ranks() const;
  protocol::LaunchReply grant(protocol::ClaimWatch claim);
  protocol::Addresses tell_addresses() const;
  protocol::LaunchReply stay();
  protocol::LaunchReply dismiss() const;
  void tell_status(const Caller& caller, protocol::StatusRequest request);

  // job_end.cpp: the job's end, and the agent's own.
  void keep_time_limit();
  void stop_if_unfinished();
  void note_risk();
  std::set<std::string> nodes_at_risk() const;
  void end();
  void leave_if_finished();
  void bring_files_home();
  void take_launchers_signal(int number);
  bool has_had_jobs_sigterm();
  void take_step_signals(const protocol::tree::StepSignalLog& log);
  bool is_stopped_by_command() const;
  void grant_kill_wait();
  void quit(int signal_number);
  void start_drain_on_sigterm();
  void finish_soon();
  void save_and_finish(Instant limit = Clock::now() + timeouts::agent_quit / 2);
  void ask_whether_others_stay();
  void finish(bool leaves_early = false);

  protocol::JobSpec spec;  // only its node timeout and its other nodes change
  const net::Signature permit;
  const bool rejoins;
  const protocol::ledger::Entries inherited_holds;
  net::Task on_over;
  home::Service& home_service;
  net::Pending homeward;
  bool has_tried_home = false;
  bool ending = false;
  bool leaving = false;
  bool quitting = false;     // finish_soon() was called
  bool others_stay = false;  // as the root said since: some agent is not quitting
  std::map<NodeId, Instant> next_trouble_line;
  Instant next_fallback_note;
  protocol::ClaimWatch watch;  // the last that was granted
  Instant watch_claimed_until;
  net::Mesh mesh;
  Context context;
  Commands commands;
  Tree tree;
  Output output;
  Ranks ranks;
  LinkBroker link_broker;
  Moves moves;
  SlowNodeWatch slow_node_watch;
  ObstacleWatch obstacle_watch;
  SoftwareWatch software_watch;
  home::HiddenFiles hidden_files;
  HealthCommand health_command;
  SuspensionWatch suspension_watch;
  Spreading spreading;
  Boards boards;
  GroupMemoryRequests group_memory;
  MessageRoom message_room;
  Reunions reunions;
  LocalDrainSocket drain_socket;
  std::optional<DrainOnSigterm> drain_on_sigterm;
  std::map<NodeId, net::Pending> invitations;
  ContactPublisher contact;
  net::Timer contact_check;
  net::Timer quit_deadline;
  net::Timer quit_question;
  net::Timer time_limit{context.loop};
  net::Timer arrivals_timer{context.loop};
  Instant arrivals_awaited_until;
  net::Timer kill_wait_timer{context.loop};
  net::Pending kill_wait_question;
  Instant default_grace_end;
  const Instant joined_at = Clock::now();
};

}  // namespace ferry::agent
