#include "protocol/home/store_life.h"

namespace ferry::protocol::home {
namespace {

using enum StoreStep;

bool is_needless(const StoreEntry& entry) {
  return entry.stage >= StoreStage::kept;
}

StoreStep step_if_found(const StoreEntry& entry, const Waivers& waivers) {
  if (entry.stage != StoreStage::kept) return is_needless(entry) ? StoreStep::remove : deliver;
  return waivers.first_node_is_gone ? deliver : verify;
}

// The keeper removes the store of a move that has not committed, and a boot may clear /tmp.
bool may_vanish(const StoreEntry& entry) {
  return entry.stage == StoreStage::arriving || is_needless(entry) || !entry.was_used;
}

}  // namespace

StoreStep next_step(const StoreEntry& entry, Sighting sighting, const Waivers& waivers) {
  if (sighting == Sighting::found) return step_if_found(entry, waivers);
  if (sighting == Sighting::absent && may_vanish(entry)) return StoreStep::close;
  if (sighting != Sighting::busy && waivers.holder_is_gone) return StoreStep::close;
  if (entry.stage >= StoreStage::given_up) return leave;
  const bool had_only_new_files = !entry.is_whole_copy() && !entry.arrived_used;
  return sighting == Sighting::absent && had_only_new_files ? close_as_lost : complain;
}

bool is_needed_again(const StoreEntry& entry, bool has_lost_files, const Waivers& waivers) {
  return has_lost_files || entry.has_only_version || waivers.drops_copies;
}

bool stays_as_second_copy(const StoreEntry& entry, bool is_at_risk, const Waivers& waivers) {
  const bool was_at_risk = entry.stage == StoreStage::kept && !entry.has_only_version;
  return (is_at_risk || was_at_risk) && !waivers.drops_copies;
}

StoreStage stage_when_lost(const StoreEntry& entry) {
  return is_needless(entry) ? StoreStage::removed : StoreStage::given_up;
}

StoreStage stage_after(Receipt receipt) {
  if (receipt == Receipt::interim || receipt == Receipt::deferred) return StoreStage::settled;
  return receipt == Receipt::at_risk ? StoreStage::kept : StoreStage::obsolete;
}

bool outdates_first_node(const StoreEntry& entry) {
  return entry.was_used && !entry.outdates_nothing;
}

bool awaits_only_seal(const StoreEntry& entry) {
  return entry.stage == StoreStage::settled && !entry.unchanged_root.empty();
}

}  // namespace ferry::protocol::home
