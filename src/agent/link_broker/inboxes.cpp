#include "agent/link_broker/inboxes.h"

#include <sys/mman.h>

#include "base/transient.h"
#include "link/inbox.h"

namespace ferry::agent {

Result<InboxMemory> make_inbox_memory() {
  Fd memory(memfd_create(transient_memfd_name, MFD_CLOEXEC));
  if (!memory) return fail_errno("cannot make the memory for an inbox");
  FERRY_TRY(link::Inbox::size(memory.get()));
  return std::make_shared<const Fd>(std::move(memory));
}

Result<InboxMemory> Inboxes::of(Rank rank, std::uint32_t program) {
  Entry& entry = by_rank_and_program_[{rank, program}];
  InboxMemory memory = entry.memory.lock();
  if (!memory) memory = FERRY_TRY(make_inbox_memory());
  entry = {memory, memory};
  return memory;
}

void Inboxes::on_rank_change(Rank rank, const std::optional<protocol::RankReport>& report) {
  auto next = by_rank_and_program_.lower_bound({rank, 0});
  while (next != by_rank_and_program_.end() && next->first.first == rank) {
    auto& [key, entry] = *next;
    const bool is_here = report && !report->exited && report->program.number <= key.second;
    entry.while_rank_is_here = is_here ? entry.memory.lock() : nullptr;
    next = entry.memory.expired() ? by_rank_and_program_.erase(next) : std::next(next);
  }
}

}  // namespace ferry::agent
