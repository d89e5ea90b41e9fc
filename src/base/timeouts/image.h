// Durations: stopping, copying and restoring a process.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Stopping and inspecting.

// How long to wait for a thread that is blocked in the kernel to stop. The rank's other threads
// stand still meanwhile.
constexpr Duration blocked_thread_stop = 5s;
// How long to wait for a runnable thread to stop. It only lacks a CPU, and an overloaded node needs
// draining most.
constexpr Duration runnable_thread_stop = 60s;
// For a rank's processes that are being loaded, or are ending, to finish that. The others stand
// still meanwhile.
constexpr Duration process_tree_stop = 5s;
// Between looks at a thread that is to stop. Most stop within microseconds; for others it grows.
constexpr Duration stop_poll_interval_min = 20us;
constexpr Duration stop_poll_interval_max = 10ms;
// The most CPU time that a thread needs to wake and be stopped. A thread that has used more is in
// another call.
constexpr Duration stop_cpu_time_max = 500us;
// The interval at which an idle tracer reaps killed processes. The keeper learns of them only
// through the tracer.
constexpr Duration tracer_reap_interval = 10ms;
// A tracer that serves a gate may miss the signal that should wake it for other work.
constexpr Duration tracer_wake_interval = 1ms;
// A rank that could not be stopped lets all calls pass, and is still traced until its gate opens.
constexpr Duration gate_opening_retry = 1s;
// How long ranks run behind their closed gates before the first wave, to show what that costs them.
constexpr Duration gate_trial = 100ms;
// The delay before a running process is inspected again, because it may have been in a state that
// soon passes.
constexpr Duration inspection_retry = 10ms;
// For the mappings of a process that waits in the kernel, after which it counts as stuck. The rank
// may be frozen meanwhile.
constexpr Duration others_maps = 3s;
// How long destroying a process may block the caller. A large or stuck process ends in the
// background.
constexpr Duration dropped_process_exit = 50ms;
// How long a keeper may take to report a process that has ended. It needs only a turn on a CPU.
constexpr Duration keeper_notice = 10s;

// ---- Memory.

// The interval between samples of which pages a program writes. Each reads the program's memory.
constexpr Duration dirty_sample_interval = 85ms;
// How long pages must stay unchanged to count as clean. The longer time applies while the program
// sweeps through its memory, because pages that it has not reached yet only seem to be clean.
constexpr Duration dirty_sampling_min = 250ms;
constexpr Duration dirty_sampling_max = 3s;
// The limit on allocating memory ahead. A virtual machine may be slow to get memory from its host,
// and the drain must still end soon.
constexpr Duration prefault_max = 5s;
// Time spent waiting for the link earns credit for compressing pages. A wait below the minimum is
// noise. The maximum limits the credit from one long stall.
constexpr Duration compression_credit_min = 1ms;
constexpr Duration compression_credit_max = 20ms;
// This much of the wait earns nothing. A stream that waits less is as fast as the compressor, and
// probably waits for a CPU at one of its ends.
constexpr Duration compression_wait_per_mebibyte = 1ms;

// ---- Files.

// A directory on a file server that has changed this lately may change again between the looks of
// two hosts. It allows for a server's clock that is somewhat behind.
constexpr Duration busy_directory_age_max = 10s;
// How far a file server's clock may be behind a node's.
constexpr Duration server_clock_lag_max = 10s;
// The wait after which the next write is sure to change a file's time: one tick of the kernel's
// clock, or of a file system that keeps only seconds, as Lustre does.
constexpr Duration file_time_tick = 10ms;
constexpr Duration coarse_file_time_tick = 1010ms;
// The digest of a file younger than this is not cached, because the file can change again within
// the same tick of its clock.
constexpr Duration digest_cache_age_min = 2s;
// How long a mount is assumed to cache attributes: NFS's default. A FUSE mount does not show its
// own value, which is usually a second.
constexpr Duration default_attribute_cache = 60s;
// Added to a mount's own value, so that its cache has surely expired.
constexpr Duration attribute_cache_margin = 1s;
// How long a first wave waits until the files that it has sent are on its source's disk too.
constexpr Duration originals_sync = 3s;
// How long a sync may make no progress before ferry gives it up, and between looks at its progress.
constexpr Duration sync_stall = 15s;
constexpr Duration sync_poll_interval = 250ms;
// How long a drain waits for a file server that no rank is known to have used to open its top
// directory. Sites have many mounts, and one that is away must not fail every drain.
constexpr Duration unused_mount_answer = 2s;

// ---- File locks.

// The interval between the samples that distinguish a lasting lock from a lock that is taken for
// each write.
constexpr Duration lock_sample_interval = 1ms;
// Between the twenty looks that tell a lasting listing of a directory from a passing one.
constexpr Duration listing_sample_interval = 2ms;
// For a passing listing to end. In the freeze the other ranks wait meanwhile.
constexpr Duration listing_end = 1s;
// For a packet from a node to itself, which the kernel usually delivers within the call.
constexpr Duration loopback_packet = 2s;
// To catch a rank without its locks. A lock that is held for longer is moved with the rank.
constexpr Duration lock_release = 1s;
// The same for a lock that another process waits for. After this, the move is refused.
constexpr Duration contended_lock_release = 5s;
// Between those stops the rank runs for as long as stopping it took, since on a crowded node it
// needs as long to get a CPU again.
constexpr Duration lock_stop_pause_min = 1ms;
constexpr Duration lock_stop_pause_max = 100ms;
// How long the destination waits for a reader that has taken a rank's lock, before it spends a core
// on catching the lock between two reads.
constexpr Duration lock_reader_patience = 1s;
// How long the destination waits for the source to release its shared locks. The source may be
// dead, and those would block only an upgrade, which is then tried without its word.
constexpr Duration shared_lock_handover = 1s;
// The interval between the destination's tries to take a lock. Short at first, as the file is
// unlocked meanwhile.
constexpr Duration lock_poll_interval_min = 20us;
constexpr Duration lock_poll_interval_max = 10ms;

// ---- Clocks.

// The most skew in the time of day that a move waits out. No namespace covers that clock, so the
// site must correct a larger skew.
constexpr Duration clock_skew_max = 1s;
// The longest that a restore waits so that no clock goes back. Beyond it the move fails.
constexpr Duration clock_lag_max = 10s;

// ---- System calls.

// The delay before a call is repeated when the kernel lacked memory, so that the kernel can reclaim
// some.
constexpr Duration kernel_memory_retry = 1ms;

// ---- Replay.

// Between chunks of a replay log. It bounds the wake-ups, and adds to a level twin's lag.
constexpr Duration log_forward_interval = 5ms;
// The same for a twin that is far behind, and so has enough of the log to go on with.
constexpr Duration log_forward_interval_max = 25ms;
// The same in the freeze, where the job waits for the twin.
constexpr Duration twin_poll_interval = 500us;
// Between checks of a twin's memory. One thread fills about 50 MB in that time.
constexpr Duration twin_memory_check_interval = 10ms;
// What a twin's wait on a futex that is not private takes. pthread_join waits in that way.
constexpr Duration twin_shared_futex_wait = 100us;
// For a rank to leave the library's call that it is in, which may sleep for a tenth of a second.
constexpr Duration call_end = 2s;
constexpr Duration park_poll_interval = 100us;
// A rank that is always found inside a call for this long is waiting there.
constexpr Duration waiting_call = 3ms;
// About what the digests of a large rank take. A twin that is further behind hides them.
constexpr Duration digest_head_start = 150ms;

// How long a rank that starts a child waits for its keeper to set the pid counter back. The keeper
// does nothing else, so this passes only if it is stopped or starved.
constexpr Duration pid_counter_reset = 10s;

// A static program does not ask for that, so the keeper looks by itself: before one that starts
// children at this pace has used up its reserve of pids, but not so often as to disturb the ranks.
constexpr Duration time_for_each_pid = 50us;
constexpr Duration pid_counter_look_min = 100ms;

// How often a keeper looks at the soft limit on CPU time of a process that has moved: when that is
// nearly reached, and when it is far away or there is none yet.
constexpr Duration cpu_limit_look_min = 20ms;
constexpr Duration cpu_limit_look_max = 500ms;

// The keeper of a rank of root's hears of each name that anyone changes on the system's disks. It
// lets the events gather for this long, so that a busy disk wakes it only a few times a second.
constexpr Duration change_events_rest = 250ms;

}  // namespace ferry::timeouts
