#include "cli/roll/job_link.h"

#include <thread>

#include "base/refusal.h"
#include "base/timeouts/rejoin.h"
#include "cli/status/inquiry.h"
#include "cli/watch/view_poll.h"

namespace ferry::cli {

Result<std::optional<protocol::roll::View>> JobLink::view() {
  Result<protocol::tree::Overview> overview =
      inquire_and_update(contact_, {.awaits_everyone = true});
  if (overview ? overview->facts.ending.has_value()
               : failed_as(overview, ErrorKind::job_not_running) || has_no_contact_file(contact_))
    return fail("job {} has ended", contact_.name);
  if (!overview || !overview->is_settled) {
    if (Clock::now() < viewed_at_ + timeouts::roll_unreachable) return std::nullopt;
    return fail("some of job {} has been out of reach for {:g} s", contact_.name,
                to_seconds(timeouts::roll_unreachable));
  }
  viewed_at_ = Clock::now();
  overview_ = std::move(*overview);
  ledger_ = protocol::ledger::Ledger();
  ledger_.merge(overview_.ledger_entries);
  return protocol::roll::View{ledger_, overview_.nodes};
}

Result<protocol::roll::View> JobLink::await_view() {
  for (;; std::this_thread::sleep_for(timeouts::roll_poll_interval)) {
    if (const auto settled = FERRY_TRY(view())) return *settled;
  }
}

// The next view shows whether the entry has arrived.
void JobLink::write(const protocol::roll::Write& write) const {
  const protocol::LaunchRequest request = protocol::WriteLedger{write.entry};
  std::ignore = ask_in_touch(contact_, overview_, net::Topic::launch, encode(request));
}

void run_for(net::Loop& loop, Duration length) {
  net::Timer timer(loop);
  timer.after(length, [&] { loop.stop(); });
  loop.run();
}

}  // namespace ferry::cli
