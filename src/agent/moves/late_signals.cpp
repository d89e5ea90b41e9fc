#include "agent/moves/late_signals.h"

#include "base/timeouts/moves.h"

namespace ferry::agent {

LateSignalSender::LateSignalSender(MoveContext& move_context, NodeId destination,
                                   move::LateSignals late)
    : move_context_(move_context),
      host_(destination),
      late_(std::move(late)),
      repeat_(move_context.context.loop) {
  send();
  const Instant limit = Clock::now() + move_context.timing.node_timeout;
  repeat_.every(timeouts::late_signal_retry, [this, limit] {
    if (finished()) return;
    if (Clock::now() < limit) return send();
    delivered_ = false;
    move_context_.on_change();
  });
}

void LateSignalSender::send() {
  move_context_.context.mesh.send(host_, net::Topic::late_signals, move::SignalMessage(late_));
}

void LateSignalSender::on_receipt(const move::SignalReceipt& receipt) {
  if (finished() || receipt.epoch != late_.epoch) return;
  if (!receipt.delivered) return follow_rank();
  delivered_ = true;
  move_context_.on_change();
}

// A host that has denied them for one epoch never delivers a repeat.
void LateSignalSender::follow_rank() {
  move_context_.tree.locate(late_.rank, [this, alive = lifetime_.watch(),
                                         denied = late_.epoch](const Tree::RankPosition& found) {
    if (alive.has_ended() || finished() || late_.epoch != denied) return;
    if (found.exited) {
      delivered_ = true;
      move_context_.on_change();
    } else if (found.location.epoch > denied) {
      host_ = found.location.node;
      late_.epoch = found.location.epoch;
      send();
    }
  });
}

bool LateSignalReceiver::deliver(const move::LateSignals& late) {
  constexpr std::size_t moves_max = 64;
  std::deque<move::MoveId>& moves = delivered_[late.rank];
  if (std::ranges::count(moves, late.move) > 0) return true;
  const auto process = move_context_.ranks.process(late.rank);
  if (!process || move_context_.ranks.find(late.rank)->epoch != late.epoch) return false;
  if (!process->deliver(late.signals)) return false;
  if (moves.size() == moves_max) moves.pop_front();
  moves.push_back(late.move);
  return true;
}

}  // namespace ferry::agent
