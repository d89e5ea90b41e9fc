#include "protocol/tree/patience.h"

namespace ferry::protocol::tree {
namespace {

// A mistake is forgotten after this many times the present silence in which no neighbour was slow.
constexpr int calm_silences = 8;

}  // namespace

bool Patience::runs_out(NodeId node, Instant heard, Instant now) {
  if (now - heard > timing_.silence) needed_at_ = now;
  if (now - heard <= silence()) return false;
  dropped_at_[node] = now;
  return true;
}

// Neighbours that come back together, as after a cut, are one mistake.
void Patience::on_message(NodeId from, Instant now) {
  if (dropped_at_.erase(from) == 0 || (mistakes_ > 0 && now - changed_at_ < silence())) return;
  if (factor() < timing_.patience_max) ++mistakes_;
  changed_at_ = now;
}

void Patience::tick(Instant now) {
  std::erase_if(dropped_at_,
                [&](const auto& entry) { return now - entry.second > timing_.brief_timeout; });
  if (mistakes_ == 0 || now - std::max(changed_at_, needed_at_) < calm_silences * silence()) return;
  --mistakes_;
  changed_at_ = now;
}

// The first mistake changes nothing, since one pause says little about the next.
int Patience::factor() const {
  return std::min(1 << std::max(mistakes_ - 1, 0), timing_.patience_max);
}

}  // namespace ferry::protocol::tree
