// The signals that Slurm sends to the job. It sends each to every agent of its steps, and they have
// no ids. So each of those agents reports how many it has had of each number, and the root numbers
// them by those counts. See journal/step-signals.md.
#pragma once

#include <cstdint>
#include <vector>

namespace ferry::protocol::tree {

struct SignalCounts {
  std::vector<std::uint32_t> by_number;  // empty while there has been no signal

  int end() const { return static_cast<int>(by_number.size()); }  // above every counted number
  std::uint32_t of(int number) const { return number < end() ? by_number[number] : 0; }
  bool raise(int number, std::uint32_t count);  // both return whether a count has risen
  bool merge(const SignalCounts& other);
  bool operator==(const SignalCounts&) const = default;
};

struct StepSignalLog {
  SignalCounts sent;  // to the whole job
  // No agent that has had these is in touch any more. An agent that has missed one counts on from
  // here, since it would otherwise hide the next.
  SignalCounts settled;

  bool merge(const StepSignalLog& other);
};

class NodeTable;

// What the agents that are in touch have had. A part of the tree that is only being rebuilt, and so
// `is_transient`, cannot tell whether the others have had a SIGTERM too.
SignalCounts count_job_signals(const NodeTable& table, bool is_transient, bool ends_with_script);

// The counts of `sent` that are beyond those of every agent in touch, if any of them counts.
SignalCounts find_settled(const NodeTable& table, const SignalCounts& sent);

}  // namespace ferry::protocol::tree
