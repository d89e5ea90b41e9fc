#include "agent/moves/seals.h"

#include <sys/mman.h>
#include <unistd.h>

#include "agent/home/store_log.h"
#include "agent/process_marks.h"
#include "base/text.h"
#include "base/timeouts/home.h"
#include "image/local/seal.h"
#include "image/local/unused_disks.h"
#include "image/local/writers.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

using image::local::MarkId;
using image::local::Seal;

constexpr std::string_view seal_mark_prefix = "ferry-seals ";

// Those jobs have had this node until now, so they need not doubt what this one has written here.
std::vector<MarkId> seals_of_living_agents() {
  std::vector<MarkId> ids;
  for (const ProcessMark& mark :
       find_process_marks(seal_mark_prefix).value_or(std::vector<ProcessMark>())) {
    const auto id = parse_number<MarkId>(mark.name.substr(seal_mark_prefix.size()), 16);
    if (id && mark.user == geteuid()) ids.push_back(*id);
  }
  return ids;
}

// What earlier departures have noted stays. The last two may be noted by different threads.
void add_to_seal(const std::string& root, MarkId id, Seal seal) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const Seal earlier = image::local::read_seal(root, id).value_or(Seal());
  if (earlier.has_all_files && !seal.has_all_files) return;
  std::set inodes(earlier.mapped_inodes.begin(), earlier.mapped_inodes.end());
  inodes.insert(seal.mapped_inodes.begin(), seal.mapped_inodes.end());
  seal.mapped_inodes.assign(inodes.begin(), inodes.end());
  image::local::write_seal(root, id, seal);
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
    return copy.first_node == context.store_log->writer() &&
           std::ranges::any_of(
               copy.ranks, [this](const auto& each) { return !discarded_.contains(each.rank); });
  };
  return std::ranges::any_of(context.store_log->ask(&home::StoreTable::all), has_left);
}

std::vector<std::string> Seals::left_roots() const {
  return has_copy_away() ? move_context_.stores.departures()->roots() : std::vector<std::string>();
}

void Seals::lift_if_needless() {
  if (discarded_.empty() || has_copy_away()) return;
  if (!worker_) worker_.emplace(move_context_.context.loop);
  worker_->run([roots = move_context_.stores.departures()->roots(), id = id_] {
    for (const std::string& root : roots) image::local::remove_seal(root, id);
  });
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
  if (!mark_)
    mark_ = Fd(memfd_create(fmt::format("{}{:x}", seal_mark_prefix, id_).c_str(), MFD_CLOEXEC));
  Seal seal{.has_all_files = true};
  if (move_context_.is_doomed) seal.doomed_boot = image::boot_id();
  const auto seal_all = [roots, seal, id = id_] {
    for (const std::string& root : roots) add_to_seal(root, id, seal);
    for (const MarkId other : seals_of_living_agents()) {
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
  worker_->run([roots, pids, id = id_] {
    const Seal seal{.mapped_inodes = image::local::Writers(pids, true).mapped_inodes()};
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
