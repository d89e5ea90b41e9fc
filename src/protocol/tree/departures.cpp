#include "protocol/tree/departures.h"

namespace ferry::protocol::tree {

bool Departures::take_turn(NodeId node, Instant now) {
  Instant& next_question = nodes_[node].next_question;
  if (now < next_question) return false;
  next_question = now + timing_.heartbeat / 2;
  return true;
}

// A firewall that is being reloaded can refuse a call too, so only lasting refusals are proof.
void Departures::note(NodeId node, Finding finding, Instant now) {
  Node& known = nodes_[node];
  if (known.proof == Finding::down) return;
  known.first_sign =
      finding == Finding::unknown ? std::nullopt : std::optional(known.first_sign.value_or(now));
  if (finding != Finding::refused) {
    known.refusing_since.reset();
    known.proof = finding;
  } else if (!known.refusing_since) {
    known.refusing_since = now;
  } else if (now - *known.refusing_since >= timing_.refusal) {
    known.proof = finding;
  }
}

Finding Departures::proof_for(NodeId node) const {
  const auto known = nodes_.find(node);
  return known != nodes_.end() ? known->second.proof : Finding::unknown;
}

std::optional<Instant> Departures::first_sign_for(NodeId node) const {
  const auto known = nodes_.find(node);
  return known != nodes_.end() ? known->second.first_sign : std::nullopt;
}

bool Departures::rests_on_refusals() const {
  return std::ranges::any_of(
      nodes_, [](const auto& entry) { return entry.second.proof == Finding::refused; });
}

}  // namespace ferry::protocol::tree
