// Durations: the commands that a user types.
#pragma once

#include "base/time.h"

namespace ferry::timeouts {

// ---- Commands.

// How long to wait for one agent to answer. Other agents are called meanwhile, so a dead agent
// delays nothing.
constexpr Duration agent_ping = 10s;
// How long to wait for an agent to send the job's spec, which grows with the job.
constexpr Duration attach = 30s;
// How long to wait for the root of a job that is ending. The root delays an answer by at most
// root_answer. After this, an agent answers from its own table.
constexpr Duration status_from_root = 500ms;
// After this, a command takes the best answer that it has. It is longer than status_from_root.
constexpr Duration status_complete = 750ms;
// How long an agent puts off an answer that may be outdated, or wrongly call nodes lost. The root
// answers in that time, or the tree forms anew.
constexpr Duration status_in_doubt = 10s;
// How long to wait for any answer at all, before the job counts as out of reach.
constexpr Duration status_any = 15s;
// The status of a large job does not mention drains that would take less than this.
constexpr Duration notable_drain = 1s;
// How long to wait for a node to confirm its cordon. A slower node is cordoned a little later, by
// its own drain.
constexpr Duration cordon = 2s;
// How long to wait for a node's report to reach the root, so that the user's next command finds it.
// The tree gives up a silent node after as long.
constexpr Duration report_at_root = 3s;
// How long `ferry move` waits for the root to hear from the destination. That spares the next move
// a search for the ranks.
constexpr Duration arrival_at_root = 1s;
// How long an agent may be silent during an order. It normally reports several times a second. The
// order outlasts a command that gives up.
constexpr Duration order_silence = 90s;
// The extra time after --timeout, in which the agent aborts its moves and resumes the ranks.
constexpr Duration abort_after_timeout = 5s;
// How long to wait for a local agent, because any user can pose as an agent that never answers. A
// real agent answers at once, unless it drains.
constexpr Duration local_agent_answer = 10s;
// The same limit for a drain that the command waits for, if there is no --timeout.
constexpr Duration local_agent_drain = 10min;
// How long to wait for a job to end after `ferry stop`, so that a script does not hang on it.
constexpr Duration stop = 60s;
// How long `ferry stop` leaves the job's end to a launcher on its own host that is out of touch, as
// during a change of the root.
constexpr Duration launcher_return = 10s;
// How long to wait for one of Slurm's commands. A controller that hangs must not hold up a launch.
constexpr Duration slurm_query = 20s;
// How long a question that a script depends on is repeated. It outlasts a controller's restart, and
// the default time after which a backup takes over.
constexpr Duration slurm_absence = 5min;
// The first delay before that. It doubles, so that a busy controller gets no busier.
constexpr Duration slurm_retry_min = 500ms;
// How long after a job's start a launch waits for Slurm's accounting to know the job. The
// controller sends new jobs there every 5 s.
constexpr Duration slurm_accounting_lag = 10s;
// The interval between the questions meanwhile, each of which is a query of the site's database.
constexpr Duration slurm_accounting_poll_interval = 500ms;
// How long a command asks the job for addresses that no name server gives, before it dials the old.
constexpr Duration addresses_from_job = 3s;
// The interval between checks of whether a launcher under Slurm is in touch with its job. While it
// is not, each asks Slurm's controller.
constexpr Duration slurm_step_poll_interval = 5s;
// The delay before more agents are called, if the first is silent. A live agent answers sooner.
constexpr Duration agent_call_head_start = 100ms;
// The same delay for a status request.
constexpr Duration status_second_agent = 100ms;
// The interval between the screens of a watched status. Nodes report about as often.
constexpr Duration status_watch_interval = 1s;
// The delay before asking again, because the root may not yet know of a rank that has just started
// or moved.
constexpr Duration rank_search_retry = 50ms;
// The interval between checks of whether a stopped job has ended. Each calls its agents.
constexpr Duration stop_poll_interval = 200ms;
// What Slurm gives a step between SIGTERM and SIGKILL, unless the site has changed KillWait.
constexpr Duration slurm_kill_wait = 30s;
// The delay after a failed drain or undrain that Slurm asked for. Each attempt may stall the job.
constexpr Duration slurm_drain_retry = 60s;

// ---- The terminal.

// The time that Ctrl-Z gets to reach the ranks, before the launcher stops itself.
constexpr Duration suspend_delay = 200ms;
// How long the launcher waits before that for the root to confirm the signal. A silent root has a
// successor by then.
constexpr Duration suspend_confirmation = 10s;
// How long other hosts must have refused commands before their job's contact file is removed. The
// refusals may be a firewall's.
constexpr Duration refused_contact = 24h;

// How long a command that all nodes have refused waits for a datagram that shows a live agent. That
// is a round trip between continents, and each command pays it while a dead job's contact is left.
constexpr Duration echo_answer = 250ms;
// Interrupts within this time count as one, because timeout(1) and batch systems signal both a
// process and its group.
constexpr Duration repeated_interrupt = 1s;
// The interval between checks of whether the launcher is in the foreground again, and may read the
// terminal.
constexpr Duration background_poll_interval = 200ms;
// Between two readings of a drain's bytes and rate. Each is a new report for the root.
constexpr Duration drain_gauge_interval = 500ms;
// How long `ferry status --all` waits for all jobs of one user, whose home may hang.
constexpr Duration jobs_of_one_user = 60s;

static_assert(status_from_root < status_complete && status_complete < status_any);
static_assert(status_in_doubt < status_any);

}  // namespace ferry::timeouts
