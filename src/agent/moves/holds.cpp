// Closes and opens the node as its ledger::Holds decide, and serves the commands that lift holds.
#include "agent/drained_boot.h"
#include "agent/moves/moves.h"
#include "base/timeouts/rejoin.h"

namespace ferry::agent {

void Moves::write_holds() {
  move_context_.stays_closed = holds_.stays_closed();
  move_context_.is_rolled = holds_.has(protocol::ledger::Holder::roll) ||
                            holds_.has(protocol::ledger::Holder::other_roll);
  move_context_.show_duty();
  for (const auto& entry : holds_.take_writes()) move_context_.tree.write(entry);
}

void Moves::hear_of_holds(const protocol::ledger::Entries& entries) {
  holds_.hear(entries);
  for (const Party party : holds_.parties()) {
    const Duration set_at(party.term);
    if (party.holder == Holder::host && set_at < move_context_.started &&
        was_undrained_after(set_at))
      holds_.lift(party);
  }
  if (move_context_.ended) return;
  if (is_open() && holds_.is_closed()) {
    close();
    drain({.cause = holds_.describe()}, true).add_listener([](const auto&) {});
  }
  reopen_if_free("called off, as ferry roll is done with it", "ferry roll is done with it", true);
}

void Moves::cordon(Party party) {
  if (party.holder == Holder::host) party.term = unix_time().count();
  holds_.set(party);
  if (holds_.is_closed()) close();
  write_holds();
}

// A roll counts too, since the holder may not have heard of its hold yet.
bool Moves::is_at_risk() const {
  return holds_.has(Holder::health) || holds_.has(Holder::sigterm) || holds_.has(Holder::roll) ||
         holds_.has(Holder::other_roll) || power_off_ != never;
}

void Moves::close() {
  if (!is_open()) return;
  move_context_.set_cordon(protocol::Cordon::draining);
  witness_.retire();
  for (auto& [id, incoming] : incoming_)
    incoming.abort({"it is being drained itself", move::RetryPolicy::undrain});
  move_context_.tree.report_now();
}

// The ledger is written last, since the tree hands each entry back to hear_of_holds().
void Moves::reopen_if_free(const std::string& for_drains, const std::string& cause, bool unasked) {
  if (!is_open() && !holds_.is_closed()) {
    for (DrainDriver& task : tasks_) {
      if (task.is_drain()) task.cancel(for_drains);
    }
    power_off_ = never;
    move_context_.late_warning.on_opening();
    move_context_.is_doomed = false;
    move_context_.set_cordon(protocol::Cordon::open);
    move_context_.tree.record(Note{Note::Kind::reopened, cause, unasked});
    witness_.rejoin();
    handover_.undo();
    move_context_.tree.report_now();
  }
  write_holds();
  move_context_.on_change();
}

void Moves::release_unasked(std::initializer_list<Holder> holders, const std::string& cause) {
  if (move_context_.ended) return;
  for (const Holder holder : holders) holds_.lift({holder});
  reopen_if_free("called off, as " + cause, cause, true);
}

void Moves::execute(Caller caller, const move::OpenOrder& order) {
  holds_.hear(order.seen);
  if (holds_.has(Holder::host)) exempt_from_drained_boot(move_context_.context.spec.id);
  holds_.lift_all();
  reopen_if_free("called off by `ferry undrain`", "ferry undrain");
  answer_when_in_tree(caller);
}

void Moves::execute(Caller caller, const move::ReleaseOrder& order) {
  for (const Party party : order.parties) {
    const std::string cause = party.holder == Holder::scheduler ? "Slurm has it in service"
                                                                : "ferry roll is done with it";
    holds_.lift(party);
    reopen_if_free("called off, as " + cause, cause);
  }
  answer_when_in_tree(caller);
}

// A new agent begins as the root of a tree of its own.
void Moves::answer_when_in_tree(Caller caller) {
  if (move_context_.tree.sees_every_rank() ||
      Clock::now() > started_at_ + timeouts::new_agent_in_tree) {
    return move_context_.tree.when_root_knows(
        [=, this] { answer(caller, move::Completion{.why_closed = holds_.describe()}); });
  }
  move_context_.tree.request_cluster_view([=, this](const auto&) { answer_when_in_tree(caller); });
}

void Moves::execute(Caller caller, const move::CancelOrder&) {
  cancel([caller](const std::string& failure) { answer(caller, move::Completion{failure}); });
}

// Only the orders that it calls off lose their holds. A notice is no order that a user can take
// back.
void Moves::cancel(DrainDriver::OnEnd done) {
  constexpr const char* reason = "called off by `ferry cancel`";
  if (move_context_.ended) return done("");
  const DrainDriver* running = find_drain();
  const bool has_notice =
      running != nullptr && running->is_before_deadline() && !is_drained() &&
      (parties_of_drain_.contains(Holder::health) || parties_of_drain_.contains(Holder::sigterm));
  const bool spares_drain = is_drained() || has_notice;
  if (const auto party = std::exchange(awaited_drain_, std::nullopt); party && !spares_drain)
    holds_.lift(*party);
  if (running != nullptr && !spares_drain) {
    for (const auto& [holder, party] : parties_of_drain_) holds_.lift(party);
  }
  for (DrainDriver& task : tasks_) {
    if (!task.is_drain() || !spares_drain) task.cancel(reason);
  }
  reopen_if_free(reason, "ferry cancel");
  on_cancelled_.emplace_back(
      std::bind_front(std::move(done), has_notice ? "its drain goes on, since the node has had a "
                                                    "notice; `ferry undrain` calls even that off"
                                                  : ""));
}

}  // namespace ferry::agent
