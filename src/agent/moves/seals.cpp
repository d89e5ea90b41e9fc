#include "agent/moves/seals.h"

#include "agent/hold_point.h"
#include "agent/home/left_seals.h"
#include "agent/home/record.h"
#include "agent/home/store_log.h"
#include "base/timeouts/home.h"
#include "image/home/early_copies.h"
#include "image/local/early_list.h"
#include "image/local/unused_disks.h"
#include "image/local/writers.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

using image::local::MarkId;
using image::local::Seal;

// Seals are written and lifted by different threads.
std::unique_lock<std::mutex> lock_seals() {
  static std::mutex mutex;
  return std::unique_lock(mutex);
}

// What earlier departures have noted stays.
bool add_to_seal(const std::string& root, MarkId id, Seal seal) {
  const auto lock = lock_seals();
  const Seal earlier = image::local::read_seal(root, id).value_or(Seal());
  if (earlier.has_all_files && !seal.has_all_files) return true;
  std::set inodes(earlier.mapped_inodes.begin(), earlier.mapped_inodes.end());
  inodes.insert(seal.mapped_inodes.begin(), seal.mapped_inodes.end());
  seal.mapped_inodes.assign(inodes.begin(), inodes.end());
  return image::local::write_seal(root, id, seal);
}

// A spare seal is there before the roots are tried, since one of them may hang.
void seal_roots(const std::vector<std::string>& roots, MarkId id, const Seal& seal) {
  std::vector<std::string> places;
  if (!seal.doomed_boot.empty()) places = home::places_of_spare_seal();
  const MarkId spare_id = home::spare_seal_id(id);
  const Seal spare{.doomed_boot = seal.doomed_boot, .job = seal.job, .records_id = seal.records_id};
  const auto place = std::ranges::find_if(places, [&](const std::string& each) {
    return image::local::write_seal(each, spare_id, spare);
  });
  bool has_sealed_all = true;
  for (const std::string& root : roots) has_sealed_all &= add_to_seal(root, id, seal);
  if (has_sealed_all && place != places.end()) image::local::remove_seal(*place, spare_id);
}

}  // namespace

Seals::Seals(MoveContext& move_context)
    : move_context_(move_context),
      id_(image::local::seal_id(move_context.context.spec.id,
                                move_context.name_of(move_context.context.self))),
      renewal_(move_context.context.loop) {
  move_context.context.mesh.subscribe<CopyDiscarded>(
      net::Topic::seals, [this](NodeId, const CopyDiscarded& copy) {
        discarded_.insert(copy.ranks.begin(), copy.ranks.end());
        lift_if_needless();
      });
}

// Only a move that has committed has a return, which removes the seal.
bool Seals::has_copy_away() const {
  const Context& context = move_context_.context;
  const auto has_left = [&](const home::StoreEntry& copy) {
    return copy.first_node == context.store_log->writer() && !given_up_.contains(copy.copy) &&
           std::ranges::any_of(
               copy.ranks, [this](const auto& each) { return !discarded_.contains(each.rank); });
  };
  return std::ranges::any_of(context.store_log->ask(&home::StoreTable::all), has_left);
}

std::vector<std::string> Seals::left_roots() const {
  return has_copy_away() ? move_context_.stores.departures()->roots() : std::vector<std::string>();
}

void Seals::on_copy_given_up(std::uint64_t copy) {
  given_up_.insert(copy);
  lift_if_needless();
}

void Seals::lift_if_needless() {
  if ((discarded_.empty() && given_up_.empty()) || has_copy_away()) return;
  renewal_.cancel();
  if (!worker_) worker_.emplace(move_context_.context.loop);
  *are_needed_ = false;
  worker_->run([roots = move_context_.stores.departures()->roots(), id = id_,
                are_needed = are_needed_, job = move_context_.context.spec.id] {
    HoldPoint::block("seals.lift");
    const auto lock = lock_seals();
    if (*are_needed) return;
    for (const std::string& root : roots) {
      image::home::withdraw_early_copies(root, id);
      image::home::show_removed_files(root, id, job);
      image::local::remove_early_list(root, id);
      image::local::remove_seal(root, id);
    }
  });
}

// A removal that is still waiting for its thread must spare this seal.
Seal Seals::begin_sealing() {
  *are_needed_ = true;
  if (!mark_) mark_ = home::mark_seals_as_live(id_);
  const protocol::JobSpec& spec = move_context_.context.spec;
  return {.job = spec.id, .records_id = spec.records.id, .directories = home::directories_of(spec)};
}

std::vector<int> Seals::staying_processes() const {
  std::vector<int> pids;
  for (const protocol::RankReport& report : move_context_.ranks.reports()) {
    if (!report.exited && !report.has_store) pids.push_back(report.pid);
  }
  return pids;
}

net::Task Seals::after_drain() {
  const std::vector<std::string> roots = left_roots();
  if (roots.empty() || move_context_.ended) return [] {};
  Seal seal = begin_sealing();
  seal.has_all_files = true;
  if (move_context_.is_doomed) seal.doomed_boot = image::boot_id();
  const auto seal_all = [roots, seal, id = id_] {
    seal_roots(roots, id, seal);
    // Those jobs have had this node until now, so they need not doubt what this one has written.
    for (const MarkId other : home::seals_of_living_agents()) {
      for (const std::string& root : roots) image::local::renew_seal(root, other);
    }
    return true;
  };
  return [seal_all] { image::local::works_in_time(seal_all); };
}

void Seals::on_rank_change() {
  const std::uint64_t departures = move_context_.ranks.departures();
  if (std::exchange(departures_, departures) == departures) return;
  renewal_.after(0s, [this] { open_for_staying_ranks(); });
}

void Seals::open_for_staying_ranks() {
  const std::vector<std::string> roots = left_roots();
  if (roots.empty() || move_context_.ended) return;
  const std::vector<int> pids = staying_processes();
  const bool are_leaving = std::ranges::all_of(
      move_context_.ranks.reports(),
      [&](const auto& each) { return each.exited || move_context_.leaving.contains(each.rank); });
  if (pids.empty() || are_leaving) return;
  if (!worker_) worker_.emplace(move_context_.context.loop);
  worker_->run([roots, pids, id = id_, blank = begin_sealing()] {
    Seal seal = blank;
    seal.mapped_inodes = image::local::Writers(pids, true).mapped_inodes();
    for (const std::string& root : roots) add_to_seal(root, id, seal);
  });
  renewal_.every(timeouts::home_seal_renewal, [this] { renew(); });
}

void Seals::renew() {
  if (move_context_.ended || staying_processes().empty()) return renewal_.cancel();
  if (std::exchange(is_renewing_, true)) return;
  worker_->run(
      [roots = move_context_.stores.departures()->roots(), id = id_]() -> Result<> {
        for (const std::string& root : roots) image::local::renew_seal(root, id);
        return {};
      },
      [this](const Result<>&) { is_renewing_ = false; });
}

}  // namespace ferry::agent
