// Durations: watching the nodes, and automatic drains.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- A node's health.

// How long the health command may run. A command that touches a failing disk hangs instead of
// failing.
constexpr Duration health_command = 60s;
// That time is counted in these steps. A suspension of the job counts as one.
constexpr Duration health_command_tick = 1s;
// How long a node without ranks tries to leave cleanly. It is short, because the job can lose such
// a node.
constexpr Duration empty_node_exit = 3s;
// The delay after a failed drain for the health command. Each attempt may stall the job.
constexpr Duration health_drain_retry = 30s;
// The bounds of how long a node that its health command has closed must pass it before it opens.
constexpr Duration health_recovery_min = 60s;
constexpr Duration health_recovery_max = 1h;
// An announced deadline that is further off than this does not count yet. Until it does, the drain
// may fail as any other, and crowds no node.
constexpr Duration announced_deadline_max = 1h;
// A deadline that is announced again differs by its rounding and the command's delay.
constexpr Duration announced_deadline_jitter = 2s;
// How often the estimate of a drain takes up the ranks' sampled sizes.
constexpr Duration drain_forecast_interval = 1s;
// A smaller change in the work on one rank is not worth a report to the root.
constexpr Duration drain_forecast_noise = 50ms;
// The interval between measurements of the link for the estimate of a drain. Each takes the link
// from the job for up to half a second.
constexpr Duration drain_forecast_probe_interval = 30min;
// The first interval after a measurement by which a drain would outlast its notice. A starved node
// measures nearly nothing, and that soon passes. It doubles up to the usual interval.
constexpr Duration drain_forecast_second_probe = 15s;
// The delay before an agent that got SIGTERM drains, and the interval between its checks. If all
// agents got the signal, they learn that meanwhile and move nothing.
constexpr Duration sigterm_check_interval = 300ms;
// The delay after that drain has failed. It doubles, because each attempt may stall the job.
constexpr Duration sigterm_drain_retry_min = 5s;
constexpr Duration sigterm_drain_retry_max = 5min;

// ---- Obstacles to a move.

// The interval between checks of the ranks. It doubles until the checks take a negligible share of
// a core.
constexpr Duration obstacle_check_interval_min = 1s;
// The same for the digests of their programs and libraries, which change only by dlopen or exec.
constexpr Duration software_check_interval_min = 8s;
// The same for threads that hang in a file system. It is a fraction of file_system_hang.
constexpr Duration hung_rank_check_interval_min = 4s;
// The longest period of any round in which an agent looks at its ranks.
constexpr Duration round_period_max = 128s;
// How long a transient obstacle may last before the user is told. A child process that lives longer
// is probably not a call of system().
constexpr Duration transient_obstacle_max = 15s;

// ---- Slow nodes.

// The interval between samples of a node's speed. The windows below are counted in samples.
constexpr Duration health_sample_interval = 2s;
// How long a node must be slow before it is drained. This is longer than most cron jobs.
constexpr Duration slowness_window = 16s;
// The same for slow storage. This is longer than most bursts of output.
constexpr Duration slow_storage_window = 60s;
// The time over which a node's usual speed is averaged, to even out the program's phases.
constexpr Duration baseline_window = 30s;
// How long samples are kept, for comparison with the time before a node became slow.
constexpr Duration health_history = 10min;
// The limit on how long a peer may claim to have been slow. It is longer than health_history.
constexpr Duration trouble_age_max = 1h;
// How long a spare runs the probe. It spans many time slices, because the scheduler favours a
// thread that has just woken over a CPU hog.
constexpr Duration spare_probe_length = 1s;
// How long to wait for a spare to run its probe of one second and answer, before the next is tried.
constexpr Duration spare_benchmark = 5s;
// How long a spare that one node has benchmarked refuses other nodes, so that two nodes do not
// choose it.
constexpr Duration spare_reservation = 15s;
// The interval between a slow node's searches for a spare. It doubles, as each search probes the
// spares.
constexpr Duration slow_drain_backoff_min = 20s;
constexpr Duration slow_drain_backoff_max = 10min;
// How long ranks stay on their new node if they are slow there too, because the cause may move with
// them.
constexpr Duration slow_ranks_probation = 30min;
// How long a spare loads its memory before and while it probes it.
constexpr Duration spare_memory_probe_length = 200ms;

// ---- Bad links.

// The least time between the starts of two rounds of probes. Three rounds then span about the
// slowness_window.
constexpr Duration link_round_interval = 6s;
// The least time between two checks, so that a job with short phases is not probed all the time.
constexpr Duration link_check_pause = 16s;
// The interval between checks while a job waits for the network, but no more than it did.
constexpr Duration link_routine_check = 10min;
// The gap between a probe's small packets, which keeps TCP from joining them.
constexpr Duration link_probe_gap = 200us;
// How long a probe sends small packets, and then bulk data, in one direction.
constexpr Duration link_probe_paced_max = 500ms;
constexpr Duration link_probe_bulk_max = 200ms;
// How long a probe may take. It allows for several retransmissions, one of them in the handshake.
constexpr Duration link_probe_length_max = 8s;
// How long to wait for the result of a probe that another node makes.
constexpr Duration link_probe_answer = link_probe_length_max + 2s;
// Two of the kernel's usual ticks. It counts a connection's busy time in ticks, so a shorter time
// means nothing.
constexpr Duration tcp_clock_step = 8ms;
// The least extra delay of a bad link. Further switches on a path add less.
constexpr Duration link_delay_min = 1ms;

}  // namespace ferry::timeouts
