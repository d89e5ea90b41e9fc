// Durations: waiting and sending inside a rank.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Waiting for a message.

// How long a rank on a shared core spins before it sleeps: long enough for a peer to wake up and
// answer.
constexpr Duration shared_core_spin = 60us;
// How long a rank on its own core spins between yields. An answer from a peer that runs comes
// sooner, and few answers come during the microsecond that a yield takes.
constexpr Duration yield_interval = 20us;
// How long a rank does not sleep after a wait that no message ended. If such waits are further
// apart, a needless sleep in each costs a tenth of the time at most.
constexpr Duration awake_after_other_wait = 1s;
// How long a rank yields before it sleeps. A thread that yields looks busy, so the kernel moves no
// work to its core.
constexpr Duration yielding_max = 3ms;
// If polls take longer than this on average, the program is working between them.
constexpr Duration idle_poll_max = 10us;
// A yield that returns sooner than this has let no other thread run.
constexpr Duration yield_to_another_min = 1us;
// Just under the shortest time slice. A thread that gives the core back sooner has done so
// voluntarily.
constexpr Duration quick_yield_max = 1200us;
// The longest that a core counts as shared without a new test, as the other thread may have gone.
constexpr Duration core_shared_max = 500ms;
// Lets a slow yield confirm the last one, even if the core counted as shared only briefly.
constexpr Duration core_shared_margin = 1ms;
// The bounds of one sleep, which grows with the wait. Ranks that wake without need load shared
// cores.
constexpr Duration sleep_min = 2ms;
constexpr Duration sleep_max = 100ms;
// The interval between checks of whether the program still polls. It is longer if the program
// sleeps, shares its core, or has polled before each check for the time `steady_polling`: each
// check takes the program's core, and holds up its peers. Two intervals fit in channel_flush.
constexpr Duration progress_check_interval = 10ms;
constexpr Duration slow_progress_check_interval = 40ms;
constexpr Duration steady_polling = 500ms;

// ---- Batching small messages.

// The longest that a message is held back, should the program make no further call.
constexpr Duration batch_hold_max = 4ms;
// An estimate of what the separate writes would have cost. A program that takes longer is computing
// between its sends, and a peer could already work on the messages that are held.
constexpr Duration batch_time_per_burst = 30us;
constexpr Duration batch_time_per_message = 5us;
constexpr Duration batch_time_per_kibibyte = 500ns;

// ---- Replay.

// A rank waits this long at the start of a call for its agent to stop it.
constexpr Duration parked_rank = 2s;
// Between a twin's looks at a log that has nothing to read.
constexpr Duration twin_log_poll_interval = 200us;

// ---- One-sided calls.

// How long a program has not polled before the service thread carries out its orders. The second
// holds while a twin is fed, which is then given up: it is longer than most programs' steps.
constexpr Duration unpolled_orders = 2ms;
constexpr Duration unpolled_orders_in_replay = 2s;

// How long a rank spins to keep or regain direct access to a window, before it gives an order.
constexpr Duration direct_access_wait = 1ms;
// How long readers are first turned away for a writer that waits. Each later turn is twice as long.
constexpr Duration first_lock_turn = 20ms;
// Between the tries of a rank that was turned away.
constexpr Duration lock_retry = 1ms;
// How long MPI_Win_lock_all keeps some locks while it waits for others, at first. A target that
// does not poll answers within that time.
constexpr Duration lock_all_hold_min = 100ms;
// The interval between checks, before a flush, of whether other ranks have left the rank's windows.
constexpr Duration visitor_poll_interval = 50us;

// ---- Collectives.

// How long a rank waits for a seat on a board, and how long its agent keeps the seats that are
// free. Without a seat the MPI library does the collectives, so an agent that stands still stops no
// rank.
constexpr Duration seat_answer = 1s;
// How long a short broadcast, gather or scatter waits for readers that are far behind. It then goes
// by messages, since a reader may be waiting for something that the writer does later.
constexpr Duration full_board = 250ms;
// How long a rank waits in a collective before it checks that its neighbours are in the same one.
// Few steps and few freezes are longer, so a correct program seldom pays for the messages.
constexpr Duration long_collective = 5s;

// ---- Other waits.

// Bounds a sleep on the engine's mutex, whose unlock() may miss a sleeper.
constexpr Duration mutex_sleep = 5ms;
// The interval between a bounded number of tries for that mutex, by a thread that may itself hold
// it.
constexpr Duration engine_lock_poll_interval = 1ms;
// Between looks at whether the program's last thread has ended. The job lasts that much longer.
constexpr Duration last_thread_poll_interval = 100ms;
// The interval between checks of the fork gate by a rank that waits to start a child.
constexpr Duration fork_gate_poll_interval = 2ms;
// The interval between reliefs of the senders that a crowded rank holds back. A sender that waits
// for a core pauses for less. A program that needs 1 GB buffered waits for 16 of them.
constexpr Duration relief_interval = 250ms;
// The same while it waits only for ranks that compute, which may be watching a sender's file, and
// once long messages have taken their share of the node's memory.
constexpr Duration slow_relief_interval = 10s;
// How long it awaits such a rank's word that it computes, which may need a new link, and how long
// that word holds.
constexpr Duration wait_chain_answer = 2s;
// A rank asks only about a wait that has lasted this long.
constexpr Duration wait_chain_wait_min = 50ms;
// How long a buffered send waits for room before it asks whether its receivers do too. The rounds
// of questions take at least as long again.
constexpr Duration full_send_buffer = 500ms;
// How long a rank that has aborted waits for the agent to end it. Exiting first would look like a
// crash.
constexpr Duration abort_exit = 10s;
// How long an abort waits for the rank's streams to be written out. A pipe may have no reader.
constexpr Duration abort_flush = 2s;
// The interval between looks at whether the agent has been told of an abort.
constexpr Duration abort_poll_interval = 1ms;

}  // namespace ferry::timeouts
