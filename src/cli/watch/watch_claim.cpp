#include "cli/watch/watch_claim.h"

#include "base/timeouts/rejoin.h"

namespace ferry::cli {

WatchClaim::WatchClaim(net::Loop& loop, const Contact& contact, bool takes_over, Duration probation,
                       net::Task on_needless)
    : loop_(loop),
      contact_(contact),
      takes_over_(takes_over),
      probation_(probation),
      on_needless_(std::move(on_needless)),
      timer_(loop) {
  claim();
}

void WatchClaim::claim() {
  call_ =
      ask_any_agent(loop_, contact_, protocol::ClaimWatch{id_, takes_over_, is_granted_},
                    [this](const Result<Reached>& reached) {
                      const auto* claimed =
                          reached ? std::get_if<protocol::WatchClaimed>(&reached->reply) : nullptr;
                      claimed != nullptr ? hear(claimed->is_granted) : declined_since_.reset();
                      timer_.after(timeouts::watch_poll_interval, [this] { claim(); });
                    });
}

// The claim of a watch that has died runs out, so only a live one is in the way for longer.
void WatchClaim::hear(bool is_granted) {
  granted_since_ = is_granted ? std::min(granted_since_, Clock::now()) : never;
  is_granted_ = is_granted && Clock::now() - granted_since_ >= probation_;
  if (is_granted) return declined_since_.reset();
  declined_since_ = declined_since_.value_or(Clock::now());
  if (Clock::now() > *declined_since_ + timeouts::watch_claim + timeouts::watch_poll_interval)
    on_needless_();
}

}  // namespace ferry::cli
