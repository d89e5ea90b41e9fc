// Durations: bringing a job's local files back to their first nodes.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// How long to wait for a connection to a node that should take or give files. A node that does not
// answer in that time counts as gone.
constexpr Duration home_dial = 5s;
// The interval between the signs of life of two processes that wait for each other's work on files.
constexpr Duration home_beat = 1s;
// The silence after which such a process gives the other up. The work itself may take hours.
constexpr Duration home_silence = 20s;
// How long files wait for the ranks of their first node to end. One that hangs cannot be killed.
constexpr Duration home_ranks_end = 40s;
// How long after a job's end an agent that has held its files waits for the launcher's question.
constexpr Duration home_linger = 40s;
// The interval between the launcher's looks at the nodes' stores, for its record of them, and
// between an agent's looks at whether its empty stores still are.
constexpr Duration home_record_interval = 1s;
// For one write to that record. Nothing outwaits a file server.
constexpr Duration home_record_write = 2s;
// The interval between two renewals of a seal while ranks stay beside it. After a kill, what they
// have written since the last cannot be told from input that was staged again.
constexpr Duration home_seal_renewal = 1s;
// How long a node keeps its receipts for a command that has another $FERRY_HOME. Longer than a
// holiday.
constexpr Duration home_log_expiry = 2160h;
// By how much a write on a first node must precede a rank's removal to count as the earlier one.
// Files get their times from a coarse clock, and two nodes' clocks are compared over a link.
constexpr Duration home_order_margin = 200ms;
// How long cleaners that go by age are kept from a store that waits for `ferry recover`.
constexpr Duration home_store_wait = 720h;
// The least interval between a holder's looks for files that a running group has changed.
constexpr Duration early_interval = 1s;
// How long such a file must then stay as it is to count as finished.
constexpr Duration early_quiet = 500ms;
// How long other files wait for one that does not rest, and how long a file must keep growing to
// count as a log.
constexpr Duration early_patience = 5s;
// The interval between looks, during a round, at whether a move needs the link.
constexpr Duration early_yield = 50ms;
// How long a file waits that its first node has not taken. That node may be off for days.
constexpr Duration early_retry = 5s;
// How long the decoy of a new file stays when that file has been removed. A cleaner must get from
// the one to the other in this time, and one that takes only the decoy ends the job.
constexpr Duration decoy_linger = 10s;
// How long a delivery to a successor waits for a turn that another user has taken, and between its
// looks.
constexpr Duration delivery_turn = 60s;
constexpr Duration delivery_turn_poll = 20ms;

}  // namespace ferry::timeouts
