// ferry move: takes some ranks to one node, from wherever they run.
#include <set>
#include <thread>

#include "base/hostlist.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "cli/moves/interrupt_notice.h"
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

constexpr int searches_max = 200;

struct HostedRank {
  NodeId node = 0;
  Epoch epoch = 0;
  bool exited = false;
};

std::map<Rank, HostedRank> locate_ranks(std::span<const protocol::NodeView> nodes) {
  std::map<Rank, HostedRank> ranks;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    for (const protocol::RankSpan& span : nodes[node].report.ranks) {
      const HostedRank here{node, span.epoch, span.exited};
      for (const Rank rank : span.ranks()) {
        HostedRank& known = ranks.try_emplace(rank, here).first->second;
        if (known.epoch < here.epoch) known = here;
      }
    }
  }
  return ranks;
}

// The destination's report takes another way than the source's answer. The user's next command must
// find the ranks' new processes.
void await_root(const Contact& contact, const std::map<Rank, Epoch>& arrivals) {
  const Instant limit = Clock::now() + timeouts::arrival_at_root;
  while (!arrivals.empty() && Clock::now() < limit) {
    const Result<move::ClusterView> known = fetch_cluster_view(contact, limit);
    if (!known) return;
    const std::map<Rank, HostedRank> hosted = locate_ranks(known->nodes);
    if (std::ranges::all_of(arrivals, [&](const auto& arrival) {
          return hosted.contains(arrival.first) && hosted.at(arrival.first).epoch >= arrival.second;
        }))
      return;
    std::this_thread::sleep_for(timeouts::rank_search_retry);
  }
}

// Asks every source at once. Leaves in `ranks` the ranks that were not where the root said. A rank
// that the job does not have is bad usage.
Result<> ask_sources(const Contact& contact, std::set<Rank>& ranks,
                     const move::MoveOptions& move_options, Instant limit, Summary& summary) {
  const move::ClusterView known = FERRY_TRY(fetch_cluster_view(contact, limit));
  if (*ranks.rbegin() >= known.rank_count) {
    return fail_as(ErrorKind::bad_usage, "job {} has no rank {}; its ranks are 0 to {}",
                   contact.name, *ranks.rbegin(), known.rank_count - 1);
  }
  std::map<NodeId, move::Order> orders;
  for (const auto& [rank, where] : locate_ranks(known.nodes)) {
    if (ranks.erase(rank) == 0) continue;
    if (where.exited) {
      summary.add_failure(fmt::format("rank {} has exited", rank));
      continue;
    }
    if (!orders.contains(where.node)) orders[where.node] = move::MoveOrder{{}, move_options, known};
    std::get<move::MoveOrder>(orders[where.node]).ranks.push_back(rank);
  }
  std::map<Rank, Epoch> arrivals;
  for (const auto& [node, completion] : dispatch(contact, orders, limit)) {
    summary.add(contact, node, completion);
    if (!completion) continue;
    ranks.insert(completion->elsewhere.begin(), completion->elsewhere.end());
    for (const move::Outcome& outcome : completion->outcomes) {
      if (outcome.arrived()) arrivals[outcome.rank] = outcome.epoch;
    }
  }
  await_root(contact, arrivals);
  return {};
}

Result<> move_ranks(const Contact& contact, std::set<Rank> ranks,
                    const move::MoveOptions& move_options, Instant limit, Summary& summary) {
  for (int search = 0; search < searches_max; ++search) {
    FERRY_TRY(ask_sources(contact, ranks, move_options, limit, summary));
    if (ranks.empty()) return {};
    std::this_thread::sleep_for(timeouts::rank_search_retry);
  }
  return fail("no node says that it hosts rank {}", compress_ranges({ranks.begin(), ranks.end()}));
}

Result<std::set<Rank>> parse_ranks(std::span<const std::string> words) {
  std::set<Rank> ranks;
  for (const std::string& word : words) {
    const auto numbers = FERRY_TRY(expand_ranges(word));
    ranks.insert(numbers.begin(), numbers.end());
  }
  if (ranks.empty()) return fail("name at least one rank");
  return ranks;
}

Result<int> run_move(const MoveArguments& options) {
  Summary summary(options.json);
  auto move_options = options.move_options("ferry move");
  const auto ranks = parse_ranks(options.operands);
  if (!move_options || !ranks)
    return give_up(exit_bad_usage, move_options ? ranks.error() : move_options.error());
  if (options.to.empty()) return give_up(exit_bad_usage, {"say where to with --to NODE"});
  const auto contact = find_job(options.job);
  if (!contact) return summary.print_failure(contact.error());
  const auto only = find_nodes(*contact, options.to);
  if (!only) return give_up(exit_bad_usage, only.error());
  if (only->size() != 1) return give_up(exit_bad_usage, {"--to takes one node"});
  move_options->only = *only;
  if (!options.dry_run) explain_interrupts("the move", options.job);
  const Result<> moved = move_ranks(*contact, *ranks, *move_options, options.limit(), summary);
  if (failed_as(moved, ErrorKind::bad_usage)) return give_up(exit_bad_usage, moved.error());
  return moved ? summary.print() : summary.print_failure(moved.error());
}

}  // namespace

Action declare_move(Syntax& syntax) {
  const auto options = std::make_shared<MoveArguments>();
  syntax.operands("RANK", options->operands, Syntax::Need::required,
                  "The ranks to move, by number or as in 0-3,8");
  syntax.option("--to", "NODE", options->to, "Where to; required");
  options->declare_move_options(syntax);
  options->declare_basics(syntax);
  return [options] { return run_move(*options); };
}

}  // namespace ferry::cli
