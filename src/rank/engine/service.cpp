// The service thread. It always listens to the agent. It listens to the links only while the
// program is away computing: otherwise every message would wake it, on the program's own core.
#include <pthread.h>

#include "base/fork_gate.h"
#include "base/overloaded.h"
#include "base/timeouts/rank.h"
#include "rank/background_thread.h"
#include "rank/engine/engine.h"
#include "rank/engine/home_cpu.h"
#include "rank/lent_memory.h"
#include "rank/replay/log.h"

namespace ferry::rank {

void Engine::start_service() {
  service_ = start_background_thread([this] { serve(); });
  pthread_setname_np(service_.native_handle(), "ferry");
}

void Engine::serve() {
  Lock lock(mutex_);
  send_counter_addresses();
  while (!stopping_) {
    channels_.tick(Clock::now());
    links_.tick(Clock::now());
    const bool program_is_here = std::exchange(program_called_, false);
    if (program_is_here) relieve_senders(Clock::now());
    absences_ += program_is_here ? 1 : 0;
    const bool called = answer_agent();
    links_.look_at_all_sockets_next();
    if (progress() || called) program_wakeup_.wake();
    follow_waits(Clock::now(), !program_is_here && !program_wakeup_.has_sleepers());
    if (channels_.take_call_for_credit()) relieve_senders(Clock::now(), /*for_orders=*/true);
    serve_unpolled_orders(lock);
    if (loans_ == Loans::allowed) links_.exchange_loans();
    flush_once_loans_have_ended();
    carry_out();
    if (!stopping_) sleep_in_service(lock, program_is_here || program_wakeup_.has_sleepers());
  }
}

bool Engine::answer_agent() {
  using namespace protocol;
  bool any = false;
  while (std::optional<AgentLine::Call> call = agent_.receive()) {
    const auto on_incoming = [&](const Incoming& incoming) {
      const std::optional<Welcome> welcome = channels_.on_incoming(incoming);
      if (!welcome) return;
      links_.note_call(incoming);
      links_.add(incoming.peer, incoming.node, std::move(call->descriptors), welcome);
    };
    const auto on_connected = [&](const Connected& connected) {
      if (!channels_.on_connected(connected)) return;
      links_.add(connected.peer, connected.node, std::move(call->descriptors), std::nullopt);
    };
    std::visit(Overloaded{on_incoming, on_connected,
                          [&](const DialFailed& failure) { channels_.on_dial_failed(failure); },
                          [&](const RelayAnswer& answer) {
                            links_.open_port(answer, std::move(call->descriptors));
                          },
                          [](CloseForkGate close) { fork_gate::close_for(close.lease); },
                          [&](FreezeAnswer answer) { backlog_.relieve(Clock::now(), answer); },
                          [&](const GroupMemoryAnswer& answer) {
                            take_group_memory(answer, std::move(call->descriptors));
                          },
                          [&](const SeatAnswer& answer) { map_board(answer, call->descriptors); },
                          [&](Flush) { loans_ = Loans::ending; }, [&](Resume) { resume(); }},
               call->message);
    flush_once_loans_have_ended();
    links_.release_closed();
    any = true;
  }
  return any;
}

void Engine::flush_once_loans_have_ended() {
  if (loans_ != Loans::ending) return;
  if (!LentMemory::instance().try_close_gate() || !BorrowedMemory::try_drop_all()) return;
  loans_ = Loans::ended;
  leave_boards();
  channels_.on_flush();
  program_wakeup_.wake();
}

// A rank that is still flushing has not moved, and still has links.
void Engine::resume() {
  forget_home_cpu();
  if (channels_.is_flushed()) links_.arrive_on_node();
  channels_.on_resume();
  send_counter_addresses();
  ask_again_for_group_memory();
  fork_gate::open();
  loans_ = Loans::allowed;
}

void Engine::send_counter_addresses() {
  tell_agent(protocol::CounterAddresses{reinterpret_cast<std::uintptr_t>(&waiting_clock_),
                                        reinterpret_cast<std::uintptr_t>(&replay_control)});
}

Duration Engine::pause_in_service(Instant now) const {
  if (links_.batching().held_lately(now)) return timeouts::batch_hold_max;
  const bool needs_few_checks = program_wakeup_.has_sleepers() || core_is_shared_ ||
                                now - program_last_away_ > timeouts::steady_polling;
  return needs_few_checks ? timeouts::slow_progress_check_interval
                          : timeouts::progress_check_interval;
}

void Engine::sleep_in_service(Lock& lock, bool program_is_here) {
  const Instant now = Clock::now();
  if (std::exchange(service_watches_links_, !program_is_here)) program_last_away_ = now;
  service_wakes_at_ = next_housekeeping();
  // A program that sleeps in MPI watches the links itself, and wakes this thread when its wait is
  // over.
  service_sleeps_ = !std::exchange(program_was_busy_, false) && program_wakeup_.has_sleepers();
  if (program_is_here && !service_sleeps_) {
    service_wakes_at_ = std::min(next_housekeeping(), now + pause_in_service(now));
  }
  service_wakes_at_ = std::min(service_wakes_at_, orders_due_at_);
  if (loans_ == Loans::ending) service_wakes_at_ = now + timeouts::visitor_poll_interval;
  if (service_watches_links_ && !links_.arm()) service_wakes_at_ = now;
  service_wakeup_.sleep(lock, service_wakes_at_, agent_.wait_entry(),
                        {.fd = service_watches_links_ ? links_.signal() : -1, .events = POLLIN});
}

}  // namespace ferry::rank
