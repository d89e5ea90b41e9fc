#include "agent/health/obstacle_watch.h"

#include <ranges>

#include "agent/moves/source/neighbour_survey.h"
#include "agent/rounds.h"
#include "base/kernel_time.h"
#include "base/text.h"
#include "base/timeouts/health.h"

namespace ferry::agent {
namespace {

using protocol::history::Note;

constexpr std::size_t announcements_max = 16;

}  // namespace

ObstacleWatch::ObstacleWatch(Context& context, Ranks& ranks, Tree& tree)
    : context_(context), ranks_(ranks), tree_(tree), timer_(context.loop), worker_(context.loop) {
  if (!context.spec.native) schedule({});
}

void ObstacleWatch::on_rank_change(Rank rank) {
  const auto process = ranks_.process(rank);
  if (!process) findings_.erase(rank);
  if (!process || context_.spec.native) return;
  if (const Result<> movable = process->check_start(); !movable)
    announce(rank, movable.error().message);
}

// A new obstacle is confirmed without delay, but obstacles that come and go only double the rounds.
void ObstacleWatch::schedule(const Round& last) {
  was_hurried_ = std::exchange(has_new_obstacle_, false) && !was_hurried_;
  const Duration period = period_of_rounds(timeouts::obstacle_check_interval_min,
                                           was_hurried_ ? 0s : last.cpu_time, last.findings.size());
  timer_.after(time_to_next_round(period), [this] { check_ranks(); });
}

bool ObstacleWatch::has_one_host() const {
  const protocol::JobSpec& spec = context_.spec;
  const auto is_this_host = [&](NodeId node) { return spec.share_a_host(node, context_.self); };
  return std::ranges::all_of(std::views::iota(NodeId{0}, spec.node_count()), is_this_host);
}

// Only a poll of the job can tell whether ranks on other nodes write an NFS file, and only a move
// makes a poll. So shared NFS files are checked only if all ranks are here. Ranks that stay
// together are no obstacle to each other, and a search for outsiders would cost too much here.
std::map<std::string, image::Neighbours> ObstacleWatch::neighbours_if_alone() const {
  const protocol::JobSpec& spec = context_.spec;
  const std::vector<protocol::RankReport> reports = ranks_.reports();
  const AcceptedLosses accepted{spec.accepted};
  const bool may_part = spec.independent_ranks || accepted.has(Loss::local_sharing);
  if (!may_part || reports.size() < spec.rank_count() || accepted.has(Loss::nfs_writers) ||
      has_one_host()) {
    return {};
  }
  std::map<std::string, image::Neighbours> neighbours;
  for (const protocol::RankReport& report : reports) {
    if (const auto process = ranks_.process(report.rank))
      neighbours[spec.nodes[spec.first_nodes[report.rank]].address.host].pids.push_back(
          process->keeper_pid());
  }
  return neighbours;
}

void ObstacleWatch::check_ranks() {
  Round round;
  std::vector<image::NeighbourRank> all;  // as if they moved with one copy of their local files
  for (const protocol::RankReport& report : ranks_.reports()) {
    auto process = ranks_.process(report.rank);
    if (process) all.push_back({process->keeper_pid(), report.rank, 1});
    if (!process || report.stage != protocol::RankStage::initialized || !process->check_start())
      continue;
    round.findings.push_back(
        {report.rank, report.epoch, std::move(process), findings_[report.rank].check});
  }
  worker_.run(
      [round = std::make_shared<Round>(std::move(round)), neighbours = neighbours_if_alone(),
       host_survey = std::make_shared<image::HostSurvey>(
           std::move(all), is_beside_script(context_.spec.nodes[context_.self])),
       next_mount = has_one_host() ? image::NextMount::same : image::NextMount::another,
       accepted = AcceptedLosses{context_.spec.accepted}]() -> Result<Round> {
        const Duration began = read_clock(CLOCK_THREAD_CPUTIME_ID);
        image::NfsWriters none({}, image::NfsAttributes::cached);
        std::map<int, std::shared_ptr<image::NfsWriters>> by_pid;
        for (const auto& [host, ranks] : neighbours) {
          const auto writers =
              std::make_shared<image::NfsWriters>(ranks, image::NfsAttributes::cached);
          for (const int pid : ranks.pids) by_pid[pid] = writers;
        }
        for (Finding& finding : round->findings) {
          const auto found = by_pid.find(finding.process->keeper_pid());
          image::NfsWriters& writers = found != by_pid.end() ? *found->second : none;
          const Result<> checked = finding.check.run(*std::exchange(finding.process, {}), accepted,
                                                     host_survey, writers, next_mount);
          if (!checked) finding.obstacle = checked.error();
        }
        round->cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID) - began;
        return std::move(*round);
      },
      [this](const Result<Round>& done) {
        const Round last = done.value_or(Round{.cpu_time = timeouts::round_period_max});
        for (const Finding& finding : last.findings) take(finding);
        schedule(last);
      });
}

// An obstacle counts once two rounds in a row have seen it.
void ObstacleWatch::take(Finding finding) {
  const auto report = ranks_.find(finding.rank);
  if (!report || report->epoch != finding.epoch || !ranks_.process(finding.rank)) return;
  Finding& last = findings_[finding.rank];
  const std::string& text = finding.obstacle.message;
  const bool stays = !text.empty() && finding.obstacle == last.obstacle;
  has_new_obstacle_ |= !text.empty() && !stays;
  finding.since = stays ? last.since : Clock::now();
  last = finding;
  if (!hung_ranks_.hangs(finding.rank)) ranks_.set_obstacle(finding.rank, stays ? text : "");
  if (stays && (!finding.obstacle.transient ||
                Clock::now() - finding.since > timeouts::transient_obstacle_max))
    announce(finding.rank, text);
}

// The next round finds again what the hang has hidden.
void ObstacleWatch::take_hang(Rank rank, const std::string& obstacle) {
  ranks_.set_obstacle(rank, obstacle);
  if (!obstacle.empty()) announce(rank, obstacle);
}

void ObstacleWatch::announce(Rank rank, const std::string& obstacle) {
  if (announced_.size() == announcements_max || !announced_.insert(without_digits(obstacle)).second)
    return;
  tree_.record(
      Note{Note::Kind::unmovable, fmt::format("rank {} cannot move: {}", rank, obstacle), true});
}

}  // namespace ferry::agent
