// Durations: a job's launch, output and end.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Defaults of the job's options.

// --node-timeout: a reboot of a switch or a stalled node must not end a long job.
constexpr Duration default_node_timeout = 15min;
// The limit for any length of time that a user gives, so that sums of a few still fit a Duration.
constexpr Duration given_time_max = 1'000'000'000s;
// The most of the node timeout that is spent on a wait whose end costs no running rank. An agent
// restarts, and a tree forms anew, in less.
constexpr Duration brief_node_timeout_max = 60s;
// A rank waits for a reader of its moved lock as long as the job would for a silent node, since
// giving up stops the job. A short node timeout says nothing about readers, and counts this often.
constexpr int lock_reader_node_timeouts = 10;
// How often, in that time, a root that misses ranks asks whether Slurm has suspended them.
constexpr int suspension_polls_per_brief_timeout = 6;
// How long an ended job keeps output that no launcher has taken, so that its user can attach the
// next day.
constexpr Duration default_unattended = 24h;
// The interval between runs of the health command, each of which starts a process on every node.
// With a second for the drain itself, it must fit into the 15% of a notice that no copy needs.
constexpr Duration default_health_interval = 2s;
// The time that a node has after SIGTERM or a failed health command. It is the shortest notice of
// the large clouds, and what Slurm and Kubernetes leave between SIGTERM and SIGKILL.
constexpr Duration default_notice = 30s;
static_assert(default_health_interval + 1s <= default_notice * 15 / 100);

// ---- A launch, and the end of a job.

// How long to wait for an agent to announce its port. It includes the login by ssh, or Slurm's
// start of a step.
constexpr Duration agent_start = 2min;
// Between the questions of a launch that waits for Slurm to resume its allocation.
constexpr Duration resumption_poll_interval = 2s;
// Between the tries of a step that waits for the nodes of the script's other steps.
constexpr Duration step_turn_poll_interval = 100ms;
// How long to wait for each agent to describe its CPU, so that a dead one fails the launch.
constexpr Duration cpu_query = 15s;
// How long to wait for an agent that is still clearing up after its last job.
constexpr Duration busy_agent = 10s;
// How long an agent stays reserved if the launch does not start it.
constexpr Duration reserved_agent = 5min;
// How long to wait for an absent node to answer the offer of the running job. The offer is
// repeated.
constexpr Duration rejoin_offer = 5s;
// Between two signals of one number that a move has held back. A handler often only sets a flag,
// which the program must have time to clear.
constexpr Duration held_signal_pause_min = 5ms;
constexpr Duration held_signal_pause_max = 250ms;
// Such signals are spread over this time at most. They wait as long again for a rank that blocks
// them.
constexpr Duration held_signals = 3s;
// How long after a rank Slurm may take to kill its agent too. The rank is then not to blame.
constexpr Duration step_kill = 500ms;
// The delay before SIGTERM when the job ends. If all ranks fail in the same way, the first must not
// cut short the rank that prints the reason.
constexpr Duration rank_sigterm = 500ms;
// The delay from SIGTERM to SIGKILL, in which a rank's handler can run.
constexpr Duration rank_sigkill = 2s;
// The interval between looks at a rank whose first process has ended while others run on.
constexpr Duration rank_end_poll_interval = 50ms;
// How long such processes may run once none of them has the rank's output open. A filter with an
// output of its own needs a moment, and a daemon would never end.
constexpr Duration last_processes = 5s;
// How long an agent that must quit waits for a launcher to take its output. Without this it would
// wait a day.
constexpr Duration agent_quit = 10s;
// How long it then waits for $FERRY_HOME to take that output. A shutdown allows a service 90 s.
constexpr Duration output_save = 30s;
// How long a standing agent waits for its port. A killed one has it until its last thread has gone.
constexpr Duration port_of_killed_agent = 3s;
// How long to try to tell an agent that no job will come. An agent that is not told exits later by
// itself.
constexpr Duration agent_dismissal = 3s;
// The delay before the launcher kills the agents that it started, so that none is left behind.
constexpr Duration agent_sigkill = 5s;
// Until then, the pause between two questions to Slurm about their step.
constexpr Duration step_end_poll_interval = 500ms;
// How long an agent that was started for one job waits for the offer, from its start or from the
// last Stay. Then it exits, so that a launcher that died leaves nothing behind.
constexpr Duration offer_wait = 40s;
// How long to wait for a node to answer an offer. Each level of nodes below it adds busy_agent and
// the margin, so that the parent of a silent node times out first and names it.
constexpr Duration offer_answer = 15s;
constexpr Duration offer_margin_per_level = 5s;
// The interval between offers to an agent that will be free soon. Jobs in a script follow each
// other at once.
constexpr Duration offer_retry = 50ms;
// For this long after a job's end, an offer of the same job is taken to be a late message.
constexpr Duration late_offer = 10s;
// The interval between checks that the job's contact file is there, without which no command finds
// the job.
constexpr Duration contact_check_interval = 10s;
// For the contact file to be removed at the job's end. The agent does not outwait a file server.
constexpr Duration contact_removal = 2s;
// An agent starts ranks for this long and then pauses, so that its heartbeats go out meanwhile.
constexpr Duration rank_start_slice = 100ms;
constexpr Duration rank_start_pause = 1ms;
// The interval between checks for MPI that runs without libferry.so. Most programs load MPI just
// after they start.
constexpr Duration preload_check_interval_min = 5ms;
constexpr Duration preload_check_interval_max = 1s;
// The delay before a message to a rank is sent again, when the kernel lacked memory. No event
// announces it.
constexpr Duration rank_socket_retry = 10ms;
// How long to wait for the log to reach its file: the most that a hanging file system may add to an
// exit.
constexpr Duration log_flush = 1s;
// The interval between checks of that flush. Every exit waits for it.
constexpr Duration log_flush_poll_interval = 1ms;

// ---- The tree of agents. tree::Timing derives the rest from the node timeout.

// The bounds of the heartbeat interval. The minimum limits the load, and the maximum keeps the
// status fresh.
constexpr Duration heartbeat_interval_min = 50ms;
constexpr Duration heartbeat_interval_max = 1s;
// The silence after which parent and child drop each other. That costs only time, so it can be
// short.
constexpr Duration tree_silence_max = 3s;
// How long to wait for the first report of a rank's node. A launch can be slow, whatever the node
// timeout.
constexpr Duration first_contact_min = 30s;
// How long nodes without ranks wait to be joined to the job again, before they exit.
constexpr Duration rejoin_wait_min = 10s;
// The interval between ticks while a question or an orphan waits. They should not have to wait for
// a heartbeat.
constexpr Duration hurried_tree_tick = 50ms;
// The longest that the root holds a question back, for reports that are under way.
constexpr Duration root_answer = 300ms;
// How long to wait for a destination to claim the rank of a dead source, before that rank counts as
// lost.
constexpr Duration dead_source_grace = 500ms;
// How long a node must refuse every call before its agent counts as gone. A firewall that is being
// reloaded refuses for less.
constexpr Duration refusal_as_proof = 5s;
// How long to wait for the address of a silent node to say whether it has an agent of the job.
constexpr Duration absent_node_answer = 5s;
// How long ranks are missing before the user is told. The tree mends itself sooner.
constexpr Duration first_wait_notice = 10s;
// The interval between further such notices.
constexpr Duration wait_notice_interval = 2min;

// ---- Output and input.

// The interval between reads of a stream that keeps bringing a few bytes. No user notices it.
constexpr Duration output_read_interval = 20ms;
// How long a stream is read without pauses after a large read.
constexpr Duration output_bulk = 2s;
// How long after a node's start its ranks' output waits for the launcher, before it is spooled.
constexpr Duration launcher_expected = 3s;
// The interval between checks for overdue receipts and unfinished lines. The next three are counted
// in ticks.
constexpr Duration output_tick = 250ms;
// The delay before rank 0's unfinished line is shown. Only rank 0 can be answered, so it may be a
// prompt.
constexpr Duration prompt = 1s;
// The same for other ranks. It is longer, so that their lines stay whole.
constexpr Duration unfinished_line = 5s;
// The interval between requests for rank 0's input, as a request or its answer may be lost.
constexpr Duration input_request_interval = 1s;
// How long to wait for the rest of a line that is partly printed. Other ranks' output waits
// meanwhile.
constexpr Duration long_line = 3s;

}  // namespace ferry::timeouts
