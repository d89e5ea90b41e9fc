#include "protocol/ledger/holds.h"

#include <algorithm>

namespace ferry::protocol::ledger {
namespace {

constexpr std::array<std::string_view, all_holders.size()> reasons = {
    "it was drained, and has not rebooted since",
    "`ferry drain --here` was given on its host",
    "--auto-drain has found it slow",
    "`ferry roll` has not finished with it",
    "its health command has failed",
    "Slurm wants it back",
    "its agent has had SIGTERM",
    "another job's `ferry roll` has not finished with its machine"};

Hold renewed(Hold hold, Generation machine, Party party) {
  hold.party.term = hold.is_held ? std::max(hold.party.term, party.term) : party.term;
  hold.machine = machine;
  hold.is_held = true;
  ++hold.changes;
  return hold;
}

}  // namespace

Hold set_from_outside(const Ledger& ledger, NodeId node, Generation machine, Party party) {
  Hold hold = renewed(ledger.hold(node, party.holder), machine, party);
  ++hold.outside_changes;
  hold.agent = hold.boot = 0;
  return hold;
}

std::string_view reason_of(Holder holder) {
  return reasons.at(static_cast<std::size_t>(holder));
}

Hold lifted(Hold hold) {
  hold.is_held = false;
  ++hold.changes;
  return hold;
}

bool stays_closed(const Ledger& ledger, NodeId node, std::uint64_t boot) {
  return std::ranges::any_of(lasting_holders, [&](Holder holder) {
    const Hold hold = ledger.hold(node, holder);
    return ledger.is_held(node, holder) && (hold.agent == 0 || hold.boot == boot);
  });
}

bool Holds::stays_closed() const {
  return std::ranges::any_of(lasting_holders, [this](Holder holder) { return has(holder); });
}

// What an earlier agent has written may arrive late, and outrank what this one has set.
void Holds::hear(const Entries& entries) {
  for (const Entry& entry : entries) {
    const auto* hold = std::get_if<Hold>(&entry);
    std::optional<Party> displaced;
    if (hold != nullptr && hold->agent != self_.incarnation && is_own(hold->party.holder))
      displaced = known_.hold(self_.node, hold->party.holder).party;
    if (known_.merge(entry) && displaced) set(*displaced);
  }
  review(Holder::roll);  // the others depend on it
  for (const Holder holder : all_holders) review(holder);
}

// A roll's hold keeps its first boot, since only a later one can be its command's.
void Holds::review(Holder holder) {
  if (!has(holder)) return;
  const Hold hold = known_.hold(self_.node, holder);
  if (is_finished(hold.party) || has_lapsed(hold)) return write(lifted(hold));
  if (hold.agent == 0 || (!is_own(holder) && holder != Holder::roll)) set(hold.party);
}

// The health command, the scheduler and SIGTERM close each agent anew. A reboot that a roll has
// caused has mended nothing that somebody else has drained the node for. A node that has lost its
// allocation without a warning was set down by the scheduler, which counts as a reboot.
bool Holds::has_lapsed(const Hold& hold) const {
  if (hold.agent == 0 || hold.agent == self_.incarnation) return false;
  const bool was_down =
      hold.allocation != self_.allocation && !has(Holder::scheduler) && !has(Holder::sigterm);
  const bool has_rebooted = self_.counts_as_boot || hold.boot != self_.boot || was_down;
  switch (hold.party.holder) {
    case Holder::user:
    case Holder::slowness:
      return has_rebooted && !has(Holder::roll);
    case Holder::host:
      return has_rebooted;
    case Holder::roll:
    case Holder::other_roll:
      return false;
    default:
      return true;
  }
}

bool Holds::is_finished(Party party) const {
  const RollStep step = known_.roll_step(self_.node);
  return party.holder == Holder::roll && step.phase == RollStep::Phase::returned &&
         step.term >= party.term;
}

void Holds::set(Party party) {
  if (is_finished(party)) return;
  Hold hold =
      renewed(known_.hold(self_.node, party.holder), generation_of(self_.incarnation), party);
  hold.agent = self_.incarnation;
  hold.boot = self_.boot;
  hold.allocation = self_.allocation;
  write(hold);
}

void Holds::lift(Party party) {
  const Hold hold = known_.hold(self_.node, party.holder);
  if (has(party.holder) && (party.holder == Holder::host || hold.party.term <= party.term))
    write(lifted(hold));
}

void Holds::lift_all() {
  for (const Party party : parties()) lift(party);
}

void Holds::write(const Hold& hold) {
  known_.merge(hold);
  writes_.emplace_back(hold);
}

bool Holds::has(Holder holder) const {
  const Hold hold = known_.hold(self_.node, holder);
  return hold.is_held && hold.machine == generation_of(self_.incarnation);
}

bool Holds::is_own(Holder holder) const {
  return has(holder) && known_.hold(self_.node, holder).agent == self_.incarnation;
}

std::vector<Party> Holds::parties() const {
  std::vector<Party> found;
  for (const Holder holder : all_holders) {
    if (has(holder)) found.push_back(known_.hold(self_.node, holder).party);
  }
  return found;
}

std::string Holds::describe() const {
  std::string text;
  for (const Party party : parties()) {
    text += text.empty() ? "" : "; ";
    text += reason_of(party.holder);
  }
  return text;
}

std::optional<std::uint64_t> Holds::boot_of(Holder holder) const {
  return has(holder) ? std::optional(known_.hold(self_.node, holder).boot) : std::nullopt;
}

}  // namespace ferry::protocol::ledger
