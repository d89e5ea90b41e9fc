// How long ferry waits before it gives something up, and why.
//
// The state machines that a simulator runs at other speeds have their own tables:
// protocol/move/timing.h and protocol/tree/timing.h, which derives from the job's node timeout.
// Periods of polling and tuning constants stay with the code that they pace.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Connections between agents, and to them.

// To connect and shake hands with another agent, before that counts as a broken connection.
constexpr Duration mesh_dial = 8s;
// Before an unused connection is closed, so that an agent does not stay connected to all.
constexpr Duration mesh_idle = 20s;
// The same with too many connections. Heartbeats come sooner, so the tree's stay open.
constexpr Duration mesh_idle_when_crowded = 2s;
// Before TCP gives up a silent peer. Its own limit is a quarter of an hour.
constexpr Duration connection_silence = 6s;
// For a caller to say who it is, so that strangers cannot hold descriptors.
constexpr Duration unauthenticated_connection = 20s;

// ---- Links between ranks.

// A node that is switched off says nothing, so a connection that takes this long starts a lookup.
constexpr Duration lookup_if_unconnected = 10ms;
// Longer, as a node that has taken the connection is most likely busy, or has parked the call.
constexpr Duration lookup_if_unanswered = 500ms;
// Connecting anew finds a healed network sooner than TCP's back-off does.
constexpr Duration link_connect = 2500ms;
// Before a call is placed anew. It is long because a call to a rank in a move is parked.
constexpr Duration link_answer = 30s;
// Only a last resort: link_connect ends the attempt sooner.
constexpr Duration link_socket_connect = 10s;
// Before TCP gives up a silent link. That costs only time, as the rank dials again.
constexpr Duration link_silence = 5s;
// A link that carried nothing and lived between these two was ended by link_silence. One that was
// reset or lay idle tells nothing of the MTU.
constexpr Duration stalled_link_life_min = 4s;
constexpr Duration stalled_link_life_max = 30s;
// Before the user is told that two nodes cannot connect, so that a short cut goes unremarked.
constexpr Duration partition_warning = 10s;
// For a rank to dial again after a cut that has ended just within the node timeout.
constexpr Duration partition_redial = 5s;

// ---- A launch, and the end of a job.

// For an agent to announce its port. It includes the login by ssh, or Slurm's start of a step.
constexpr Duration agent_start = 2min;
// For each agent to describe its CPU, so that a dead one fails the launch.
constexpr Duration cpu_query = 15s;
// For an agent that is still clearing up after its last job.
constexpr Duration busy_agent = 10s;
// Before an agent that a launch has reserved and not started counts as idle again.
constexpr Duration reserved_agent = 5min;
// For an absent node to answer the offer of the running job. The offer is repeated.
constexpr Duration rejoin_offer = 5s;
// When all ranks fail alike, the first to do so must not cut short the one that says why.
constexpr Duration rank_sigterm = 500ms;
// After SIGTERM, for a rank's handler to run.
constexpr Duration rank_sigkill = 2s;
// Output that no launcher takes would otherwise keep an agent that must quit for a day.
constexpr Duration agent_quit = 10s;
// For an agent to hear that no job will come. If it does not, it ends by itself, later.
constexpr Duration agent_dismissal = 3s;
// Before the launcher kills the agents that it started, so that none is left behind.
constexpr Duration agent_sigkill = 5s;

// ---- Moves.

// For the files of an aborted arrival to be removed. The node may be drained for a disk that hangs.
constexpr Duration discard_arrival = 10s;
// To open a stream to the destination, before another destination is tried.
constexpr Duration state_stream_dial = 10s;
// Only a last resort: a move notices a silent partner much sooner, and cancels.
constexpr Duration state_stream_silence = 60s;
// Of lost packets, before the MTU is blamed. Far longer than a silent heartbeat is borne.
constexpr Duration copy_loss = 8s;
// A destination that has failed breaks the streams first and says why afterwards.
constexpr Duration copy_failure_reason = 200ms;
// The rank answers Resume at once, unless a signal has stopped it or ended it.
constexpr Duration rank_resume = 2s;
// For a thread that is blocked in the kernel to stop. The rank's other threads stand still
// meanwhile.
constexpr Duration blocked_thread_stop = 5s;
// A thread that only lacks a CPU will stop, and an overloaded node is one that most needs draining.
constexpr Duration runnable_thread_stop = 60s;
// An NFS server keeps the locks of a machine that has gone silent for 90 s.
constexpr Duration lock_handover = 120s;
// For a source that may be dead, and whose shared locks would be in the way only of an upgrade.
constexpr Duration shared_lock_handover = 1s;

// ---- A node's health.

// A command that touches a dying disk does not fail, it hangs.
constexpr Duration health_command = 60s;
// The job can lose a node without ranks, so it does not wait long to leave in good order.
constexpr Duration empty_node_exit = 3s;
// For a spare to run its probe of one second and answer, before the next is tried.
constexpr Duration spare_benchmark = 5s;

// ---- Commands.

// For one agent to answer. Others are called meanwhile, so a dead one delays nothing.
constexpr Duration agent_ping = 10s;
// For an agent to send the job's spec, which grows with the job.
constexpr Duration attach = 30s;
// For the root, which holds a question back for 300 ms at most. Then an agent answers from its own
// table.
constexpr Duration status_from_root = 500ms;
// Longer than status_from_root. Then a command takes the best answer that it has.
constexpr Duration status_complete = 750ms;
// For any answer at all, before the job counts as out of reach.
constexpr Duration status_any = 15s;
// A node that does not answer within this is cordoned by its drain, a little later than the others.
constexpr Duration cordon = 2s;
// For the root to learn of a cordon, so that the user's next command finds it.
constexpr Duration cordon_at_root = 1s;
// An agent at work speaks several times a second. This outlasts the default node timeout.
constexpr Duration order_silence = 90s;
// An agent whose --timeout has passed still has to bring its ranks back to life.
constexpr Duration abort_after_timeout = 5s;
// Any user can pose as an agent that never answers. A true one answers at once, unless it drains.
constexpr Duration local_agent_answer = 10s;
// The same for a drain that is waited for and has no --timeout.
constexpr Duration local_agent_drain = 10min;
// For a job to end after `ferry stop`, so that a script does not hang on it.
constexpr Duration stop = 60s;
// For one of Slurm's commands. A controller that hangs must not hold up a launch.
constexpr Duration slurm_query = 20s;

static_assert(link_connect < link_socket_connect);
static_assert(stalled_link_life_min < link_silence && link_silence < stalled_link_life_max);
static_assert(status_from_root < status_complete && status_complete < status_any);

}  // namespace ferry::timeouts
