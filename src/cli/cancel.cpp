// ferry cancel: cancels drains and moves. The ranks keep running where they are.
#include "cli/moves/options.h"
#include "cli/moves/summary.h"
#include "cli/moves/this_host.h"
#include "cli/status/inquiry.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

std::vector<NodeId> find_sources(const protocol::tree::Overview& overview) {
  std::vector<NodeId> nodes;
  for (const auto& [report, in_touch] : overview.nodes) {
    const bool sends =
        std::ranges::count(report.moves, report.node, &protocol::MoveReport::source) > 0;
    if (in_touch && (sends || report.cordon == protocol::Cordon::draining))
      nodes.push_back(report.node);
  }
  return nodes;
}

Result<int> run_cancel(const MoveArguments& options) {
  Summary summary(options.json);
  if (const Result<> usage = options.check_here(); !usage)
    return give_up(exit_bad_usage, usage.error());
  if (options.here) {
    cancel_on_this_host(summary);
    return summary.print();
  }
  const auto contact = find_job(options.job);
  if (!contact) return summary.print_failure(contact.error());
  auto nodes = find_nodes(*contact, options.operands);
  if (!nodes) return give_up(exit_bad_usage, nodes.error());
  if (nodes->empty()) nodes = inquire(*contact).map(find_sources);
  if (!nodes) return summary.print_failure(nodes.error());
  if (nodes->empty()) summary.add_remark("no drain or move is under way");
  for (const auto& [node, completion] :
       dispatch(*contact, to_each(*nodes, move::CancelOrder{}), options.limit())) {
    if (!summary.add(*contact, node, completion)) continue;
    summary.add_remark(fmt::format("no more ranks leave {}", contact->nodes[node].name));
  }
  return summary.print();
}

}  // namespace

Action declare_cancel(Syntax& syntax) {
  const auto options = std::make_shared<MoveArguments>();
  syntax.operands("NODE", options->operands, Syntax::Need::optional,
                  "Only the moves that leave these nodes (default all)");
  options->declare_here(syntax);
  options->declare_basics(syntax);
  return [options] { return run_cancel(*options); };
}

}  // namespace ferry::cli
