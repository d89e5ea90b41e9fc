// The steps that short and long reductions have in common.
#pragma once

#include "rank/collectives/member.h"
#include "rank/collectives/plan.h"

namespace ferry::rank::collectives {

using Operands = std::pmr::vector<const std::byte*>;

// All the rest of the team has posted its input from `offset` on. The team's first partial result
// goes to `first`, and each further one `stride` bytes later.
inline void compute_partials(Member& member, std::size_t offset, MutableByteView first,
                             std::size_t stride) {
  const Roster& roster = member.roster();
  const Plan& plan = *member.call.plan;
  Operands operands(roster.mate_count(), &member.memory());
  for (int place = 0; place < roster.mate_count(); ++place) {
    const ByteView operand = place == roster.place
                                 ? piece_of(member.call.in[0], offset, first.size())
                                 : member.read(place);
    if (operand.size() < first.size()) return member.add_notes(note::for_library);
    operands[place] = operand.data();
    prefetch_for_reading(operand);
  }
  for (int number = 0; number < std::ssize(plan.partials) && !first.empty(); ++number)
    member.add_notes(plan.compute_partial(number, operands, offset,
                                          {first.data() + number * stride, first.size()}));
}

// Copies those of the result's bytes that this rank wants.
inline void take_result(const Call& call, std::size_t offset, ByteView result) {
  const std::size_t skipped = call.out_offset - std::min(call.out_offset, offset);
  const MutableByteView room = piece_of(call.out[0], offset + skipped - call.out_offset, SIZE_MAX);
  copy_bytes(piece_of(result, skipped, room.size()), room.data());
}

// Ends a short reduction, once this rank has the notes of all.
inline void take_whole_result(Member& member, ByteView result) {
  if (!is_sure(member.notes())) return;
  take_result(member.call, 0, result);
  member.outcome.bytes = member.call.in.bytes;
}

}  // namespace ferry::rank::collectives
