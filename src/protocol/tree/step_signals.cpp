#include "protocol/tree/step_signals.h"

#include <csignal>

#include "protocol/tree/node_table.h"

namespace ferry::protocol::tree {
namespace {

struct Tally {
  SignalCounts most;
  std::optional<std::uint32_t> fewest_sigterms;  // set if any agent counts
  bool has_ranks = false;
};

Tally tally_agents_in_touch(const NodeTable& table) {
  Tally tally;
  for (const auto& [identity, row] : table.rows()) {
    const Record& record = row.record;
    if (!record.in_touch || !record.step_signals) continue;
    tally.most.merge(*record.step_signals);
    tally.fewest_sigterms =
        std::min(tally.fewest_sigterms.value_or(UINT32_MAX), record.step_signals->of(SIGTERM));
    tally.has_ranks |= std::ranges::count(record.report.ranks, false, &RankReport::exited) > 0;
  }
  return tally;
}

}  // namespace

bool SignalCounts::raise(int number, std::uint32_t count) {
  if (count <= of(number)) return false;
  by_number.resize(std::max(end(), number + 1));
  by_number[number] = count;
  return true;
}

bool SignalCounts::merge(const SignalCounts& other) {
  bool has_risen = false;
  for (int number = 1; number < std::min(other.end(), NSIG); ++number)
    has_risen |= raise(number, other.of(number));
  return has_risen;
}

bool StepSignalLog::merge(const StepSignalLog& other) {
  const bool has_new_signal = sent.merge(other.sent);
  return settled.merge(other.settled) || has_new_signal;
}

// Slurm also sends SIGTERM to a single node that leaves the allocation, and to an allocation that
// all ranks have left, which a job may outlast. Every other signal goes to all nodes.
SignalCounts count_job_signals(const NodeTable& table, bool is_transient, bool ends_with_script) {
  Tally tally = tally_agents_in_touch(table);
  if (tally.most.of(SIGTERM) > 0)
    tally.most.by_number[SIGTERM] =
        (tally.has_ranks || ends_with_script) && !is_transient ? *tally.fewest_sigterms : 0;
  return tally.most;
}

SignalCounts find_settled(const NodeTable& table, const SignalCounts& sent) {
  const Tally tally = tally_agents_in_touch(table);
  SignalCounts settled;
  for (int number = 1; tally.fewest_sigterms && number < sent.end(); ++number) {
    if (sent.of(number) > tally.most.of(number)) settled.raise(number, sent.of(number));
  }
  return settled;
}

}  // namespace ferry::protocol::tree
