#include "rank/collectives/collectives.h"

#include <immintrin.h>

namespace ferry::rank::collectives {

bool Collectives::try_join(std::uint64_t roster, int board_file, int seat_count, int own_seat) {
  Member& member = members_.try_emplace(roster, carrier_, memory_).first->second;
  return member.team.try_map_board(board_file, seat_count, own_seat);
}

void Collectives::leave_boards() {
  for (auto& [roster, member] : members_) member.team.leave_board();
}

Collectives::Progress Collectives::advance(const Call& call, int looks) {
  Member& member = members_.try_emplace(call.roster->id, carrier_, memory_).first->second;
  const bool begins = !member.is_in_call();
  if (begins) member.begin(call);
  // Ranks that arrive together should not lose time in a poll for other messages.
  const bool goes_on = can_go_on_soon(member, begins ? 16 * looks : looks);
  if (goes_on) {
    member.go_on();
  } else if (member.has_waited_long(Clock::now())) {
    take_notices();
    member.compare_with_neighbours();
  }
  if (begins && ++calls_ % 64 == 0)
    take_notices();    // they would pile up in a rank that is always late
  take_completions();  // those of waking messages would pile up in a rank that never waits
  return {begins || goes_on, member.take_outcome()};
}

bool Collectives::take_completions() {
  bool any = false;
  for (Completion completion; carrier_.take_completions({&completion, 1}) > 0; any = true) {
    if (auto* const open = static_cast<OpenMessages*>(completion.context))
      open->note_completion(completion);
  }
  return any;
}

void Collectives::take_notices() {
  constexpr Pattern any_notice{.tag = notice_bit, .ignored_tag_bits = ~notice_bit};
  while (const std::optional<ProbeResult> notice = carrier_.peek(any_notice)) {
    carrier_.receive(any_notice, {}, nullptr);
    const auto found = members_.find((notice->label.tag & ~notice_bit) >> stamp_bits);
    if (found != members_.end()) found->second.take_notice(notice->label);
  }
}

// The question itself may start a receive, which may complete at once.
bool Collectives::can_go_on(Member& member) {
  while (!member.can_go_on()) {
    if (!take_completions()) return false;
  }
  return true;
}

bool Collectives::can_go_on_soon(Member& member, int looks) {
  if (can_go_on(member)) return true;
  for (; looks > 0 && member.team.waits_for_board(); --looks) {
    _mm_pause();
    if (member.can_go_on()) return true;
  }
  return false;
}

bool Collectives::prepare_to_sleep() {
  for (auto& [roster, member] : members_) {
    if (!member.is_in_call()) continue;
    if (can_go_on(member)) return false;
    if (!member.team.waits_for_board()) continue;
    constexpr Pattern waking{.tag = waking_tag};
    while (carrier_.peek(waking)) carrier_.receive(waking, {}, nullptr);
    const std::optional<int> waker = member.team.awaited_seat();
    member.team.ask_to_be_woken();
    if (can_go_on(member) || member.team.awaited_seat() != waker) return false;
  }
  return true;
}

}  // namespace ferry::rank::collectives
