#include "agent/moves/local_survey.h"

#include "agent/request.h"
#include "base/timeouts/file_systems.h"

namespace ferry::agent {
namespace {

using image::local::Estimate;

// The time between two surveys is at least this multiple of a walk's.
constexpr int idle_factor = 1000;

Result<Estimate> measure_all(const std::map<StorePtr, image::local::Scope>& groups,
                             const image::local::Disks& peer) {
  Estimate sum;
  for (const auto& [store, scope] : groups) {
    const Estimate one = FERRY_TRY(image::local::Departure(scope, store).inspect(peer));
    sum.bytes += one.bytes;
    sum.files += one.files;
    sum.walk += one.walk;
    sum.unused_disks = one.unused_disks;
    sum.roots.insert(sum.roots.end(), one.roots.begin(), one.roots.end());
  }
  return sum;
}

}  // namespace

LocalSurvey::LocalSurvey(MoveContext& move_context)
    : move_context_(move_context),
      next_round_(move_context.context.loop),
      worker_(move_context.context.loop, net::ThreadStart::with_first_work) {}

void LocalSurvey::start() {
  const protocol::JobSpec& spec = move_context_.context.spec;
  if (move_context_.running_ranks() == 0 || std::exchange(has_started_, true)) return;
  if (!spec.native && spec.node_count() > 1 && spec.agents.launcher != protocol::Launcher::stand_in)
    ask_peer();
}

// A spare if there is one, since a drain would go there. The nodes divide themselves among them.
NodeId LocalSurvey::choose_peer() const {
  const Context& context = move_context_.context;
  const std::vector<NodeId> others = context.spec.others_after(context.self);
  const NodeId first_spare = std::ranges::max(context.spec.first_nodes) + 1;
  std::vector<NodeId> spares = others;
  std::erase_if(spares, [&](NodeId node) { return node < first_spare; });
  if (!spares.empty() && context.self < first_spare) return spares[context.self % spares.size()];
  return others.empty() ? context.self : others.front();
}

void LocalSurvey::ask_peer() {
  next_round_.after(timeouts::local_survey_interval_min, [this] { ask_peer(); });
  if (move_context_.running_ranks() == 0 || !move_context_.leaving.empty()) return;
  if (peer_) return measure();
  const Context& context = move_context_.context;
  question_ = request(
      context.loop, context.spec.nodes[choose_peer()].address, context.credentials,
      protocol::AskDisks{}, timeouts::local_survey_interval_min, [this](Result<Response> response) {
        const auto* told = response ? std::get_if<protocol::Disks>(&response->reply) : nullptr;
        if (told == nullptr) return;
        const auto disks = decode<image::local::Disks>(told->encoded);
        if (!disks) return;
        peer_ = std::make_shared<image::local::Disks>(*disks);
        measure();
      });
}

void LocalSurvey::measure() {
  next_round_.cancel();
  const AcceptedLosses accepted{move_context_.context.spec.accepted};
  std::map<StorePtr, image::local::Scope> groups;
  for (const protocol::RankReport& report : move_context_.ranks.reports()) {
    const auto process = move_context_.ranks.process(report.rank);
    if (!process || groups.contains(process->store())) continue;
    auto& scope = groups[process->store()] =
        local_scope(move_context_.context, report.rank, move_context_.started, accepted);
    scope.unused_disks = move_context_.unused_disks;
  }
  worker_.run(
      [groups, peer = peer_] {
        image::local::remember_kernel(*peer);
        return measure_all(groups, *peer);
      },
      [this](const Result<Estimate>& estimate) { take(estimate); });
}

void LocalSurvey::take(const Result<Estimate>& estimate) {
  const Duration walk = estimate ? estimate->walk : 0s;
  next_round_.after(std::max(timeouts::local_survey_interval_min, idle_factor * walk),
                    [this] { ask_peer(); });
  // A move may have removed the store under the walk.
  if (move_context_.running_ranks() == 0 || !move_context_.leaving.empty()) return;
  if (estimate) {
    move_context_.unused_disks = estimate->unused_disks;
    move_context_.local_files = {estimate->bytes,
                                 2 * walk + estimate->files * timeouts::copy_of_one_file};
    return announce(*estimate);
  }
  const std::string& text = estimate.error().message;
  if (std::exchange(obstacle_, text) == text) return;
  move_context_.tree.record(
      Note{Note::Kind::unmovable, fmt::format("its ranks cannot move: {}", text), true});
}

void LocalSurvey::announce(const Estimate& estimate) {
  constexpr std::size_t named_roots_max = 4;
  if (estimate.files == 0 || std::exchange(has_announced_, true)) return;
  const auto roots =
      std::span(estimate.roots).first(std::min(estimate.roots.size(), named_roots_max));
  move_context_.tree.record(
      Note{Note::Kind::local_files,
           fmt::format("{:.1f} MiB in {} local {}, from {}{}",
                       static_cast<double>(estimate.bytes) / mebibyte, estimate.files,
                       estimate.files == 1 ? "file" : "files", fmt::join(roots, ", "),
                       roots.size() < estimate.roots.size() ? " and others" : ""),
           estimate.bytes >= mebibyte});  // less is not worth a line of the launcher's
}

}  // namespace ferry::agent
