// Durations: the chase of a running process's writes. See journal/chase.md.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// The least time between two looks at the process's memory. A large process gets more.
constexpr Duration chase_look_interval = 2ms;
// Writes to a piece that follow each other within this time belong to one visit, as the update of a
// field and the exchange of its halos do.
constexpr Duration chase_visit_gap_max = 80ms;
// How long a chase goes on without a gain. The wait costs the job nothing if the senders have CPUs
// of their own, and it then covers the phases of a long time step.
constexpr Duration chase_patience = 300ms;
constexpr Duration chase_patience_on_shared_cpus = 60ms;
// A paced chase catches up on this much. The job's messages wait for the burst that follows.
constexpr Duration chase_oversleep = 300us;
// The pacer judges the link by so much sending, without a pause of this length.
constexpr Duration chase_pace_window = 30ms;
constexpr Duration chase_pause_min = 5ms;
// How long it keeps a rate before it tries a higher one, which delays the job's messages.
constexpr Duration chase_pace_hold = 1s;
// Between looks at a stream's queued packets, and the longest wait for them to leave.
constexpr Duration chase_queue_poll_interval = 50us;
constexpr Duration chase_queue_wait_max = 50ms;
// How often the agent's loop asks whether a chase has caught up.
constexpr Duration chase_poll_interval = 1ms;

}  // namespace ferry::timeouts
