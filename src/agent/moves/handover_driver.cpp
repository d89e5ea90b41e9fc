#include "agent/moves/handover_driver.h"

#include "base/timeouts/moves.h"

namespace ferry::agent {

Result<std::string> HandoverDriver::advance(bool unasked, const AcceptedLosses& accepted) {
  drain::Duties duties = sample();
  duties.syncing_files = !exited_files_.sync(accepted);
  duties.files_failure = exited_files_.failure(accepted);
  duties.syncing_mounts = !duties.syncing_files && !mounts_.sync();
  if (duties.files_failure.empty()) duties.files_failure = mounts_.failure(accepted);
  holds_files_ = duties.syncing_files || duties.syncing_mounts || !duties.files_failure.empty();
  auto [waiting_for, send, must_retire, failure] = handover_.advance(duties);
  if (!failure.empty()) {
    exited_files_.reset();
    mounts_.forget_failure();
    return fail("{}", failure);
  }
  if (send) exited_rank_sender_.emplace(move_context_, exited_files_, send->rank, send->attempt);
  if (must_retire) retire(unasked);
  if (handover_.has_duties())
    poll_.after(timeouts::handover_poll_interval, move_context_.on_change);
  return waiting_for;
}

drain::Duties HandoverDriver::sample() const {
  drain::Duties duties{
      .witnesses_a_vote = !witness_.idle(),
      .close_to_job_exit = move_context_.tree.is_close_to_job_exit(),
      .exited = move_context_.ranks.reports(),
      .sending_exited_rank = exited_rank_sender_ && !exited_rank_sender_->finished()};
  duties.discards_an_arrival = move_context_.is_discarding();
  if (!move_context_.leaving.empty()) duties.leaving = move_context_.leaving.begin()->first;
  for (const auto& [id, incoming] : incoming_) {
    for (const protocol::MoveReport& arrival : incoming.reports()) {
      duties.arrivals.push_back(
          {arrival.rank, move_context_.name_of(arrival.source), incoming.machine().move().phase()});
    }
  }
  return duties;
}

void HandoverDriver::retire(bool unasked) {
  exited_rank_sender_.reset();
  move_context_.set_cordon(protocol::Cordon::drained);
  const protocol::NodeSpec& node = move_context_.context.spec.nodes[move_context_.context.self];
  move_context_.tree.record(Note{Note::Kind::drained, node.why_it_must_stay_on(), unasked});
  move_context_.link_broker.retire();
  move_context_.tree.retire([this] {
    handover_.on_left_tree();
    move_context_.on_change();
  });
}

void HandoverDriver::undo() {
  exited_rank_sender_.reset();
  exited_files_.reset();
  mounts_.forget_failure();
  if (!handover_.undo()) return;
  move_context_.tree.rejoin();
  move_context_.link_broker.rejoin();
}

}  // namespace ferry::agent
