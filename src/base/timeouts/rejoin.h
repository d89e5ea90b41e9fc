// Durations: nodes that return to a job, and ranks that spread out onto them.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Starting an agent anew.

// How long a command waits for a new agent to be in the job. The agent itself gives up sooner,
// after offer_wait, and the command then reports that.
constexpr Duration agent_rejoin = 60s;
// The interval between checks of whether the new agent is in the job. Each is a call to it.
constexpr Duration rejoin_poll_interval = 200ms;
// How long after its start an agent holds back its answer to `ferry undrain`, until it has found
// the nodes with ranks. That takes longer if it tries a dead parent first.
constexpr Duration new_agent_in_tree = 10s;
// The bounds of the delay between attempts to bring a node back. Each is a login, or a request to
// Slurm's controller, and a node may stay away for days.
constexpr Duration rejoin_retry_min = 5s;
constexpr Duration rejoin_retry_max = 60s;

// The least time between two writes of an agent's contact file. Each has all nodes, and in a storm
// every agent hears of hundreds of new machines.
constexpr Duration contact_update_interval = 2s;

// ---- `ferry watch`.

// The interval between questions to the job's root, and to Slurm about the nodes' states.
constexpr Duration watch_poll_interval = 5s;
// How long to wait for the root's answer, which a partition holds up.
constexpr Duration watch_view = 15s;
// How long one watch keeps others away after it has last called. It spans a call that times out.
constexpr Duration watch_claim = 20s;
// How long a later watch of a job that borrows must have had the claim before it acts. It spans two
// calls of an earlier one.
constexpr Duration watch_probation = 9s;
// How long after its watch has left the job to another an attached launcher tries again.
constexpr Duration standby_watch_retry = 60s;
// How long to go on when no node answers. It may be this host that is cut off.
constexpr Duration watch_unreachable = 1h;
// How long before its time limit a second allocation is drained.
constexpr Duration second_allocation_warning = 120s;
// How long Slurm may keep a node out of service before any other is requested in its place. Most
// servers reboot in less.
constexpr Duration default_replace_after = 10min;

// ---- Borrowed machines.

// The interval between views of a job that borrows. A drain with a deadline may wait for the next.
constexpr Duration borrow_view_interval = 1s;
// The bounds of the delay between two questions for a machine. It grows with the wait.
constexpr Duration borrow_retry_min = 500ms;
constexpr Duration borrow_retry_max = 30s;
// How long --borrow-command may run before it is killed and run again. A cloud's machine boots in
// less.
constexpr Duration borrow_command = 15min;
// How long a borrowed machine waits for the job to answer. It is less than offer_wait.
constexpr Duration join_patience = 30s;
// How long a node stays drained before it is given back. Its drain's command ends meanwhile.
constexpr Duration give_back_delay = 1s;
// The first delay after a failure to give a node back, as while another step runs there. It doubles
// up to borrow_retry_max, since each try may walk the node's disks.
constexpr Duration give_back_retry = 3s;
// How long the questions about machines that are to be given up may take, with that walk.
constexpr Duration examine_machines = 5min;
// What a drain with a deadline keeps in hand, beyond twice its copy, when it stops waiting for a
// machine and crowds the others. It has yet to measure the link and to prepare its moves.
constexpr Duration crowding_margin = 8s;
// How long after its command has failed a request may still appear in the queue of a busy Slurm.
constexpr Duration late_request = 2min;
// How long a borrowed machine may stay without ranks beside the node that it was to relieve.
constexpr Duration needless_machine = 10s;

// ---- `ferry sbatch`.

// The interval at which Slurm is asked about all allocations of one script.
constexpr Duration members_poll_interval = 2s;
// The interval at which one of a script's members asks the same. With the script's other questions,
// that stays below the two calls a second that Slurm's rate limit allows a user by default.
constexpr Duration members_turn = 3s;
// The interval at which the script's own process asks for its nodes' states. Sites limit such
// calls.
constexpr Duration idle_states_interval = 10s;
// How long before its time limit an allocation gets a successor, unless that is over half its life.
constexpr Duration successor_lead = 30min;
// The time limit of an allocation whose script has none. It is what Slurm itself then assumes.
constexpr Duration longest_member = 365 * 24h;
// How long a node that the script's first allocation has just given up is waited for by name.
constexpr Duration own_node_wait = 20s;
// How long a script holds some of its nodes while it waits for the others, before it is requeued.
constexpr Duration all_nodes_wait = 15min;
// How long the script's next launch may have to wait for the move of a node's files to begin.
constexpr Duration carry_files = 10min;

// ---- `ferry roll`.

// How long a node may take to return, after the command has ended. Firmware updates take long.
constexpr Duration default_roll_return = 30min;
// How long after the command's end a reboot may still begin. `reboot` and a cloud's API return
// before the node goes down, but only by seconds.
constexpr Duration default_roll_grace = 30s;
// The same for a stand-in node, whose reboot is no more than the end of its agent.
constexpr Duration default_roll_grace_of_stand_in = 3s;
// The interval between views of the job. Each is a roll call.
constexpr Duration roll_poll_interval = 1s;
// How long the root waits for all answers to such a roll call. It is less than status_in_doubt.
constexpr Duration slow_roll_call = 8s;
// The interval while an entry waits for the views that confirm it.
constexpr Duration roll_confirm_interval = 50ms;
// The longest delay between attempts to bring a node back. Each may be a login.
constexpr Duration roll_retry_max = 5s;
// The interval at which the process that runs a node's command tells the job that it lives.
constexpr Duration roll_pulse_interval = 3s;
// After this long without a pulse, that process counts as lost. A new root is found in less.
constexpr Duration roll_pulse_silence = 20s;
// The most that the time between two views counts. Without a view, nothing could have been seen.
constexpr Duration roll_view_gap_max = 5s;
// How long to go on without a view. It outlasts the default node timeout.
constexpr Duration roll_unreachable = 20min;

// ---- Spreading out.

// The interval at which a node checks whether it is crowded. That takes no message.
constexpr Duration spread_check_interval = 1s;
// The bounds of the interval at which a crowded node asks the root for room. The answer describes
// the whole job, and the return of a node is noticed without it.
constexpr Duration spread_view_interval_min = 5s;
constexpr Duration spread_view_interval_max = 60s;
// How long a node must have had room before ranks move there. Meanwhile its health command runs,
// and an operator can give the next order.
constexpr Duration spread_delay = 10s;
// The bounds of the delay after a failed move to one node. Each attempt may stall the job.
constexpr Duration spread_retry_min = 1min;
constexpr Duration spread_retry_max = 1h;

}  // namespace ferry::timeouts
