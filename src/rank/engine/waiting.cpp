// Polling. A thread that polls does the links' work itself, so a message wakes no other thread.
#include <immintrin.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/own_call.h"
#include "base/timeouts/rank.h"
#include "rank/engine/engine.h"
#include "rank/engine/home_cpu.h"
#include "rank/engine/poll_backoff.h"
#include "rank/mpi/mpich_waits.h"

namespace ferry::rank {
namespace {

// A program whose calls all complete at once never has to poll, but its credit comes by polling.
constexpr unsigned calls_without_progress_max = 64;

// MPI polls once more after each completion. Only beyond that is the program really waiting.
constexpr std::uint64_t empty_polls_until_idle = 2;

// The library is preloaded, so its thread-local data can be reached without a call.
[[gnu::tls_model("initial-exec")]] constinit thread_local PollBackoff backoff;

// A wait for messages gets a number once it has lasted a round.
struct Wait {
  bool is_entered = false;
  Rank sender = any_rank;
  std::uint32_t number = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local Wait own_wait;
constinit std::atomic<std::uint32_t> long_wait = 0;  // its number, until another thread rests

long times_displaced() {
  rusage usage{};
  own_call(SYS_getrusage, RUSAGE_THREAD, &usage);  // the preloaded wrapper would add three calls
  return usage.ru_nivcsw;
}

// Returns whether another thread took the core. The previous count is reused only if it is recent.
// Otherwise the runs of the service thread would be mistaken for turns.
bool yield_core() {
  constinit thread_local long count = 0;
  const long before = backoff.takes_turns() ? count : times_displaced();
  own_call(SYS_sched_yield);
  count = times_displaced();
  return count != before;
}

}  // namespace

void note_wait_entered(Rank sender) {
  own_wait.is_entered = true;
  own_wait.sender = sender;
}

void note_receive_returned() {
  own_wait.is_entered = false;
  if (std::exchange(own_wait.number, 0) != 0) long_wait.store(0, std::memory_order_relaxed);
}

void note_wait_returned() {
  note_receive_returned();
  backoff.wait_returned();
}

void note_test_entered() {
  backoff.test_entered();
}

void note_test_returned() {
  backoff.test_left();
}

std::size_t Engine::poll(Lane lane, std::span<Completion> completions) {
  Lock lock(mutex_);
  program_polled_ |= lane == Lane::tagged;
  if (links_.batching().holding() && progress()) end_busy_call();
  std::size_t count = mailbox_.take_completions(lane, completions);
  if (count == 0) {
    if (!progress() && !watch_rings()) {
      wait_a_little(lock);
      return 0;
    }
    count = mailbox_.take_completions(lane, completions);
  }
  end_busy_call();
  return count;
}

// The caller polls between these calls, and so spins, yields or sleeps as in any other wait.
std::optional<collectives::Outcome> Engine::advance(const collectives::Call& call) {
  constexpr int looks = 32;
  const Lock lock(mutex_);
  const auto [has_advanced, outcome] =
      collectives_.advance(call, backoff.takes_turns() ? 0 : looks);
  if (links_.batching().holding()) progress();
  if (has_advanced) end_busy_call();
  return outcome;
}

bool Engine::progress() {
  calls_since_progress_ = 0;
  follow_backlog();
  return links_.progress();
}

void Engine::follow_backlog() {
  if (!backlog_.take_news()) return;
  mailbox_.fetch_offers();
  channels_.release_credit();
}

bool Engine::holds_senders_back() const {
  return channels_.withholds_credit() || mailbox_.has_unfetched_offers();
}

// A way back to MPI and into the next poll takes longer than several looks at the rings, and a
// message that arrives meanwhile would have to wait.
bool Engine::watch_rings() {
  constexpr int looks = 8;
  if (!backoff.spins_in_one_call() || links_.has_tcp()) return false;
  for (int look = 0; look < looks; ++look) {
    // This leaves the core's units to its other hardware thread, but would delay a prompt answer.
    if (backoff.has_waited_a_round()) _mm_pause();
    if (links_.progress()) return true;
  }
  return false;
}

void Engine::end_call() {
  program_called_ = true;
  carry_out();
  if (service_watches_links_ || next_housekeeping() < service_wakes_at_ || !agent_.all_sent()) {
    service_wakeup_.wake();
  }
}

// Ends a call that changed something. Another thread may be sleeping until that change.
void Engine::end_busy_call() {
  if (++calls_since_progress_ > calls_without_progress_max) progress();
  backoff.reset();
  if (has_home_cpu() && !channels_.is_flushed()) [[unlikely]] {
    backoff.forget_sharing();
    return_to_home_cpu();
  }
  program_was_busy_ = true;
  if (service_sleeps_) service_wakeup_.wake();
  program_wakeup_.wake();
  end_call();
}

void Engine::wait_a_little(Lock& lock) {
  const std::uint64_t empty_polls = backoff.count_empty_poll();
  if (empty_polls >= empty_polls_until_idle && channels_.use_idle_time()) {
    program_wakeup_.wake();
    return end_call();
  }
  end_call();
  if (backoff.round_is_over()) rest(lock);
}

void Engine::note_rest(Instant now) {
  if (own_wait.is_entered && own_wait.number != 0 && own_wait.number == long_wait) return;
  own_wait.number = own_wait.is_entered ? ++waits_ : 0;
  long_wait.store(own_wait.number, std::memory_order_relaxed);
  awaited_sender_ = own_wait.sender;
  wait_began_at_ = now;
}

// Whoever has a send open may be waiting for credit. The waits of threads that take turns are too
// short to count.
void Engine::follow_waits(Instant now, bool program_is_away) {
  if (!wait_chain_.is_due(now, holds_senders_back()) || loans_ != Loans::allowed) return;
  WaitChain::Program program;
  if (!channels_.has_open_sends()) {
    program.wait = long_wait;
    if (program.wait == 0 && program_is_away) program.absence = absences_;
    if (program.wait != 0 && now >= wait_began_at_ + timeouts::wait_chain_wait_min)
      program.awaited =
          awaited_sender_ < size_ ? std::set{awaited_sender_} : mailbox_.awaited_senders();
  }
  const auto is_no_help = [this](Rank rank) {
    return rank >= size_ || rank == rank_ || backlog_.is_ahead(rank) ||
           mailbox_.has_unfetched_offers(rank);
  };
  if (std::ranges::any_of(program.awaited, is_no_help)) program.awaited.clear();
  for (const Label& label : wait_chain_.look(now, program)) copy_out(Lane::pmi, label, {});
  carry_out();
}

void Engine::relieve_senders(Instant now, bool for_orders) {
  if (!backlog_.interval_is_over(now, holds_senders_back())) return;
  mailbox_.note_waits();
  backlog_.note_own_sends(
      [this](Rank peer) { return peer != rank_ && channels_.is_blocked_by(peer); });
  if (!for_orders && wait_chain_.awaits_slow_ranks(now, long_wait)) backlog_.note_slow_peers();
  channels_.tell_agent(backlog_.end_interval(now, channels_.awaits_a_peer()));
  channels_.release_credit();
  carry_out();
}

void Engine::wake_waiters() {
  const Lock lock(mutex_);
  ++wake_ups_;
  program_wakeup_.wake();
}

// A thread may have looked at its request just before the last wake-up, and so looks again.
void Engine::rest(Lock& lock) {
  [[gnu::tls_model("initial-exec")]] static constinit thread_local std::uint32_t wake_ups_seen = 0;
  const Instant now = Clock::now();
  note_rest(now);
  follow_waits(now, /*program_is_away=*/false);
  relieve_senders(now);
  const PollBackoff::Advice advice = backoff.advise(now, channels_.is_dialing());
  core_is_shared_ = backoff.shares_core();
  waiting_clock_.waited += backoff.take_idle_time();
  if (advice == PollBackoff::Advice::spin) return;
  if (advice == PollBackoff::Advice::sleep && std::exchange(wake_ups_seen, wake_ups_) != wake_ups_)
    return;
  if (advice == PollBackoff::Advice::sleep && mpi::mpich_has_talked_to_itself())
    return backoff.reset();
  if (advice == PollBackoff::Advice::yield || mpi::mpich_threads_may_compete()) {
    lock.unlock();
    const bool another_ran = yield_core();
    backoff.yielded(Clock::now(), another_ran);
    lock.lock();
  } else if (collectives_.prepare_to_sleep() && links_.arm()) {
    program_wakeup_.sleep(lock, backoff.wake_at(), {.fd = links_.signal(), .events = POLLIN});
    links_.look_at_all_sockets_next();
    backoff.slept(Clock::now());
  }
}

}  // namespace ferry::rank
