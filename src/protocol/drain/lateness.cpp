#include "protocol/drain/lateness.h"

#include <algorithm>

namespace ferry::protocol::drain {
namespace {

// Only another order can then save the node, which gets a fifth of the time that is left.
constexpr int weight_without_drain = 4;

}  // namespace

void Lateness::on_deadline(Instant at, bool is_asked, Instant now) {
  if (at <= now) return;
  if (deadline_ <= now && is_asked) *this = {};
  if (deadline_ == never || deadline_ <= now) {
    looked_at_ = now;
    lost_ = {};
    deadline_ = at;
  }
  deadline_ = std::min(deadline_, at);
}

int Lateness::weight() const {
  if (standing_ == Standing::given_up) return weight_without_drain;
  return standing_ == Standing::held_up ? 1 : 0;
}

bool Lateness::advance(Standing standing, Instant now) {
  if (deadline_ == never || now >= deadline_) {
    standing_ = Standing::empty;
    return false;
  }
  lost_ += weight() * (now - looked_at_);
  looked_at_ = now;
  standing_ = standing;
  if (now < next_look()) return false;
  has_warned_ = true;
  return true;
}

Instant Lateness::next_look() const {
  if (deadline_ == never || weight() == 0 || has_warned_ || has_signalled_) return never;
  return looked_at_ + (deadline_ - looked_at_ - lost_) / (weight() + 1);
}

}  // namespace ferry::protocol::drain
