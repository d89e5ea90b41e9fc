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
  InboxMemory& memory = by_rank_and_program_[{rank, program}];
  if (!memory) memory = FERRY_TRY(make_inbox_memory());
  return memory;
}

void Inboxes::on_rank_change(Rank rank, const std::optional<protocol::RankReport>& report) {
  const std::uint32_t first_kept = report && !report->exited ? report->program.number : UINT32_MAX;
  by_rank_and_program_.erase(by_rank_and_program_.lower_bound({rank, 0}),
                             by_rank_and_program_.lower_bound({rank, first_kept}));
}

}  // namespace ferry::agent
