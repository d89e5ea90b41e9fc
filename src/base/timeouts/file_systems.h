// Durations: file systems that hang.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// How long one system call may stay blocked before its work is abandoned. A rank may be frozen
// meanwhile. A loaded file server answers much sooner.
constexpr Duration file_system_hang = 20s;
// How long a failed move waits for its work to end by itself. The rank is still frozen meanwhile.
constexpr Duration failed_move_work = 1s;
// How long a failed move then waits for the thaw. The rank may itself wait for that file system.
constexpr Duration thaw_of_abandoned_rank = 6s;
// How long a twin may stay blocked before it is killed, and then again before its move fails. The
// rank may be frozen meanwhile.
constexpr Duration twin_hang = 2s;
// How long the event loop waits for a look into a rank's memory that is blocked, and the steps in
// which it does. It is far below destination_silence.
constexpr Duration blocked_look = 500ms;
constexpr Duration blocked_look_interval = 20ms;
// Between tests of whether an earlier move's work has returned, which holds up the rank's next.
constexpr Duration abandoned_work_poll_interval = 50ms;
// Between looks at the threads of such work. Each look reads a few files in /proc.
constexpr Duration hang_look_interval = 250ms;
// How long one write() may last. It sets the file's times first, so until then they prove nothing.
constexpr Duration longest_write_call = 5min;
// The longest tick of the times on a file system that keeps no fractions of a second.
constexpr Duration coarsest_file_time = 2s;
// Between a store's looks at its own state, for damage that no event has announced, and between
// the renewals of its canary's age.
constexpr Duration store_check_interval = 1s;
constexpr Duration canary_renewal_interval = 1h;
// A store that has had no lock for this long is not still being made.
constexpr Duration store_creation = 10min;
// The least time between two of an agent's looks at the local files.
constexpr Duration local_survey_interval_min = 10s;
// How long a move waits for a disk on which the job has no files, before it does without it.
constexpr Duration unused_disk_answer = 5s;
// For estimates: what a file costs a move, beside its bytes.
constexpr Duration copy_of_one_file = 150us;
// How long a move waits for another that is taking the digest of the same file.
constexpr Duration digest_by_other_move = 2s;

}  // namespace ferry::timeouts
