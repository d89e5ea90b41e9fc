// The engine's part in collectives: their seats and their messages.
#include "base/timeouts/rank.h"
#include "rank/engine/engine.h"

namespace ferry::rank {

using collectives::Board;

collectives::Seat Engine::take_seat(std::uint64_t roster, std::uint32_t ranks) {
  Lock lock(mutex_);
  if (loans_ != Loans::allowed || !collectives_.has_room_for_board()) return {};
  const std::optional<collectives::Seat>& seat = wanted_seats_[roster];
  channels_.tell_agent(protocol::AskForSeat{roster,
                                            std::min<std::uint32_t>(ranks, Board::seats_max),
                                            Board::common_bytes, Board::seat_bytes});
  carry_out();
  const Instant deadline = Clock::now() + timeouts::seat_answer;
  wait_until(lock, [&] { return seat || Clock::now() > deadline; });
  return wanted_seats_.extract(roster).mapped().value_or(collectives::Seat());
}

void Engine::map_board(const protocol::SeatAnswer& answer, std::span<const Fd> descriptors) {
  const auto wanted = wanted_seats_.find(answer.roster);
  if (wanted == wanted_seats_.end() || wanted->second) return;
  const bool has_joined =
      !descriptors.empty() &&
      collectives_.try_join(answer.roster, descriptors.front().get(),
                            static_cast<int>(answer.seat_count), static_cast<int>(answer.seat));
  wanted->second = {has_joined ? answer.board : 0, answer.seat, rank_};
}

void Engine::forget_roster(std::uint64_t roster) {
  const Lock lock(mutex_);
  collectives_.forget(roster);
}

void Engine::leave_boards() {
  for (auto& [roster, seat] : wanted_seats_) seat.emplace();
  collectives_.leave_boards();
}

void Engine::CollectiveLane::send(const Label& label, ByteView message, void* context) {
  engine_.send_to_peer(Lane::collective, label, message, context);
}

void Engine::CollectiveLane::receive(const Pattern& pattern, MutableByteView buffer,
                                     void* context) {
  engine_.mailbox_.receive(Lane::collective, pattern, buffer, context);
}

std::optional<ProbeResult> Engine::CollectiveLane::peek(const Pattern& pattern) {
  return engine_.mailbox_.peek(Lane::collective, pattern, /*claim=*/false);
}

std::size_t Engine::CollectiveLane::take_completions(std::span<Completion> completions) {
  return engine_.mailbox_.take_completions(Lane::collective, completions);
}

}  // namespace ferry::rank
