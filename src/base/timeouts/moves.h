// Durations: moves and drains, as the agents conduct them.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- The protocol of a move: the defaults of move::Timing. Safety does not depend on any of
// these.

// The delay before a message is first repeated. The mesh loses one only when a connection breaks.
constexpr Duration move_retry = 500ms;
// How long the destination may be silent before the source aborts. The job may be stalled
// meanwhile.
constexpr Duration destination_silence = 2500ms;
// The silence after which the source tests whether the kernels of the destination and of a few
// other nodes accept a connection. It waits as long for the first of them.
constexpr Duration destination_probe = 1s;
// Replaces destination_silence while none of them does. The source's own link is then at fault, so
// no other destination could be reached, and the job is stalled in any case.
constexpr Duration source_outage = 30s;
// Replaces destination_silence if that kernel accepts the connection and the rank still runs. The
// agent may only lack a core.
constexpr Duration starved_destination_silence = 8s;
// How long the source makes no such test after the longer wait has failed, so that each silent port
// does not cost one long wait.
constexpr Duration destination_probe_cooldown = 60s;
// How long to wait for one witness to answer. It is short, as any other node will do.
constexpr Duration witness_answer = 1s;
// How long a prepared move waits for the other moves of its drain, so that the job stalls only
// once.
constexpr Duration common_freeze = 5s;
// How long to wait for the rank to close its channels. Its peers hold their sends meanwhile.
constexpr Duration rank_flush = 5s;
// How long to wait for the result of the vote from a destination that is alive. Then the source
// asks to abort.
constexpr Duration vote_result = 10s;
// How long a drained witness waits for its votes to end, so that a stuck move cannot hold up a
// drain.
constexpr Duration witness_drain = 3s;

// ---- The work of a move.

// How long to wait for the files of an aborted arrival to be removed. The node may be drained for a
// disk that hangs.
constexpr Duration discard_restorer = 10s;
// To open a stream to the destination, before another destination is tried.
constexpr Duration state_stream_dial = 10s;
// How long a state stream may be silent. It is only a last resort: a move notices a silent partner
// much sooner, and cancels.
constexpr Duration state_stream_silence = 60s;
// The longest pause before a state stream sends a lost packet again. It is the least that Linux
// allows. Without it the pause doubles, and may outlast the time for which a flapping link is up.
constexpr Duration state_stream_resend_max = 1s;
// The shortest such pause on a path that loses many packets. Linux adds the round trip's variance.
constexpr Duration lossy_stream_resend_min = 10ms;
// How long a copy may lose packets before the MTU is blamed. It is much longer than
// destination_silence.
constexpr Duration copy_loss = 8s;
// How long the source waits for the reason after a stream breaks. A destination that has failed
// breaks the streams first.
constexpr Duration copy_failure_reason = 200ms;
// How long to wait for the answer to Resume. The rank answers at once, unless a signal has stopped
// or ended it.
constexpr Duration rank_resume = 2s;
// The interval between a move's heartbeats. Many fit into destination_silence.
constexpr Duration move_heartbeat_interval = 200ms;
// A move's driver wakes at least this often. If it wakes more than this much too late, it concludes
// that its agent was paused.
constexpr Duration pause_detection = 400ms;
// The delay before the destination closes the streams, so that the source first hears why the move
// failed.
constexpr Duration hang_up_delay = 1s;
// The interval between checks of the removal of an aborted arrival, which holds up the next one.
constexpr Duration discard_poll_interval = 2ms;
// Between repeats of signals that reached a rank's old node. The move ends only once they arrive.
constexpr Duration late_signal_retry = 50ms;
// Between checks of whether a process has executed another program after MPI_Finalize. A move that
// begins in between has to be repeated.
constexpr Duration exec_check_interval = 100ms;
// The interval between checks of the file with which a test holds a move, so that tests lose little
// time.
constexpr Duration hold_point_poll_interval = 5ms;
// The longest of a test's random delays at a hold point. It is about what a starved process waits
// for its CPU, and far below every timeout of a move.
constexpr Duration hold_point_delay_max = 100ms;

// ---- The pace of a copy.

// The interval between samples of a copy's packet loss. copy_loss is counted in samples, so that a
// pause of the agent does not count.
constexpr Duration copy_sample_interval = 200ms;
// A throttled sender may catch up on this much, or waking late would keep it below its rate.
constexpr Duration throttle_oversleep = 2ms;
// The start of a probe is not measured, because its bytes only fill buffers.
constexpr Duration bandwidth_probe_warm_up = 40ms;
// How long a probe measures. It is short, because it takes the link from the job.
constexpr Duration bandwidth_probe_length = 40ms;
// The interval between probes, and so the longest that a bad probe can mislead.
constexpr Duration bandwidth_probe_interval = 2s;
// What pre-copy leaves of a drain's --timeout for the other phases.
constexpr Duration precopy_margin = 1s;

// ---- Replay.

// A link is measured for this long, or until a bounded number of bytes have gone.
constexpr Duration link_probe = 100ms;
// A rank whose copy takes less gains nothing from a twin.
constexpr Duration twin_worthwhile_copy = 100ms;
// A twin that is no further behind counts as level with its rank.
constexpr Duration twin_level = 40ms;
// The longest that a drain waits for twins to catch up. With two copies of a node's state at
// 10 Gbit/s, it still fits into a reclaim notice of 30 s.
constexpr Duration twin_catch_up = 12s;
// Twins must gain on their ranks within each such window. It spans several steps of most programs.
constexpr Duration twin_progress_window = 2s;
// A freeze waits this much longer for a twin than the twin's lag suggests.
constexpr Duration twin_arrival_margin = 500ms;
// The wait for a twin with --method replay, where the user wants the twin whatever it costs.
constexpr Duration forced_twin_arrival = 60s;
// A freeze waits this long for the rank's next MPI call. The rank computes meanwhile.
constexpr Duration next_mpi_call = 8s;

// ---- Drains.

// The bounds of a drain's wait for other draining nodes, so that all stall the job together. The
// upper one leaves most of a reclaim notice of 30 s.
constexpr Duration common_stall_min = 500ms;
constexpr Duration common_stall_max = 8s;
// How long even a quick node waits for the slowest of a storm, if its deadline allows. Among a
// hundred machines, one has needed 19 s where the others took 2.
constexpr Duration straggler_wait = 30s;
// A cloud reclaims many nodes at about the same time. So a drain that has a deadline, and time to
// spare, lets its ranks run for this long before it first stalls the job.
constexpr Duration notices_within = 2s;
// How long the root keeps room for moves that their source has not reported. A source that lives
// reports them at once.
constexpr Duration placement_promise = 5s;
// How long a destination that was full or closed is not chosen again. By then the root has its
// report.
constexpr Duration lost_race = 1s;
// How long a drain waits for the figures of the moves by which its ranks have come back.
constexpr Duration recall_report = 2s;
// The interval between a drain's reports of progress, which also tell its command that the agent is
// alive.
constexpr Duration drain_tick = 200ms;
// The delay before a refused move is tried again, since any obstacle may pass soon. It doubles a
// few times.
constexpr Duration drain_backoff_min = 100ms;
// The same delay while an order waits for a transient obstacle. It does not grow, so that no short
// gap is missed.
constexpr Duration transient_retry_interval = 200ms;
// A source that has heard from no node for this long blames its own network, and not the
// destination. A node that is in touch receives a heartbeat or a reply every second.
constexpr Duration source_isolated = 2s;
// How long to wait for a rank that has freed its memory to be seen exiting, which is no failure of
// the drain.
constexpr Duration rank_exiting = 5s;
// How long an order waits for a rank to reach MPI_Init, before it moves the rank as it is.
constexpr Duration mpi_init = 5s;
// How long one lease holds back a rank's forks. Each drain_tick renews it, so it ends if the agent
// dies.
constexpr Duration fork_gate_lease = 1s;
// The interval between checks of a drained node's remaining duties, as not every duty announces its
// end.
constexpr Duration handover_poll_interval = 5ms;
// How long to try to reach the node that is to take over an exited rank. It is short, because any
// other node will do.
constexpr Duration exited_rank_dial = 2s;
// The limit for that whole transfer, so that a silent node cannot hold up a drain.
constexpr Duration exited_rank_transfer = 30s;
// The delay before the next node is tried, so that refusals do not spin.
constexpr Duration exited_rank_retry = 200ms;

// ---- Deadlines, and the trial of destinations.

// What a drain leaves of its deadline for the flush, the vote and the handover.
constexpr Duration deadline_margin = 1500ms;
// A pre-copy or a replay that would have to end sooner than this is not begun.
constexpr Duration precopy_worthwhile = 1s;
// The longest that a drain's moves wait for one round of probes. A sound path needs half of it.
constexpr Duration spare_trial_round = 500ms;
// A slow destination is left only if that saves this much, since the moves then begin anew.
constexpr Duration spare_change_gain = 2s;
// The same if an end lacked CPUs, and not the network. That often passes, or hits the next probe.
constexpr Duration busy_spare_change_gain = 15s;
// How long a probe tries to connect. It allows for one lost packet.
constexpr Duration path_probe_dial = 1500ms;
// The start of a probe is not measured, because TCP speeds up and buffers fill meanwhile.
constexpr Duration path_probe_warm_up = 100ms;
// How long a probe then measures. The drain waits for it.
constexpr Duration path_probe_length = 150ms;
// The interval between a probe's looks at its connection, so that a fast path is soon done.
constexpr Duration path_probe_sample_interval = 2ms;
// How long a node reads a probe whose sender has not ended it.
constexpr Duration path_probe_abandoned = 10s;

// ---- Fences, which hold other ranks back from a moving rank's files.

// The delay before a request for a fence is first repeated. The move waits meanwhile.
constexpr Duration fence_retry = 50ms;
// The delay before all nodes are asked, and not only the likely ones, because a rank may have moved
// unnoticed.
constexpr Duration fence_ask_all = 500ms;
// A rank that stays in a lock call for this long waits for a lock, and will not reach the fence.
constexpr Duration fence_lock_call = 1s;
// How long to wait for every rank to answer, before the move is refused. Those behind the fence
// wait meanwhile.
constexpr Duration fence_silence = 8s;
// The delay before a node first asks whether a fence is lifted, in case that message was lost.
constexpr Duration fence_query = 500ms;

// How long a neighbour's signal waits for a rank's release, and how long the end of its old copy
// waits for such a signal. Each takes microseconds, unless a process is stopped or waits for a
// lock.
constexpr Duration neighbours_signal = 2s;
constexpr Duration neighbours_signal_poll_interval = 1ms;

}  // namespace ferry::timeouts
