// The user's allocations in the scheduler's queue: what they are, and how to get, shrink and end
// one.
#pragma once

#include <set>

#include "protocol/job_spec.h"
#include "protocol/view.h"
#include "scheduler/question.h"

namespace ferry::scheduler {

// The nodes that an allocation has now. None unless it runs or is suspended.
Question<std::set<std::string>> nodes_of(const std::string& allocation);
Question<std::set<std::string>> requested_nodes_of(const std::string& allocation);  // by name

Question<Duration> start_of(const std::string& allocation);  // a Unix time; zero if it has none

enum class Fate : std::uint8_t {
  other,
  is_ending,
  was_cancelled
};  // the last by a user, or at its time limit
Question<Fate> fate_of(const std::string& allocation);

struct Queue {
  std::set<std::string> first;     // the nodes of the job's first allocation
  std::set<std::string> names;     // of the user's allocations, pending or running
  std::optional<Instant> ends_at;  // the time limit of the first allocation, while that lasts
  bool is_of_array = false;        // the first allocation is one job of an array
};
Question<Queue> queue_with(const std::string& first_allocation);

struct Suspended {
  std::string id;
  std::string name;
};
Question<std::vector<Suspended>> suspended_allocations();
bool includes_job(std::span<const Suspended> allocations, const protocol::JobSpec& spec,
                  std::span<const protocol::NodeStatus> nodes);

// For an allocation of one node.
struct Request {
  std::string name;
  std::optional<std::string> machine;  // without one, any but the excluded
  std::vector<std::string> excluded;
  std::string constraint;  // likewise only without a machine
  std::uint32_t cpus = 0;  // 0 for the site's default
  Instant ends_at = never;
  std::vector<std::string> options;  // the scheduler's own, which override the above
  std::vector<std::string> command;
  bool may_be_short = false;  // half of the time is better than no node
  bool warns = true;          // the command gets SIGTERM ahead of the time limit
};
Question<std::string> submit(const Request& request);  // gives the allocation's id

// The array then starts its next job beyond its limit, and never counts as a success.
constexpr const char* why_arrays_stay_whole =
    "Slurm takes a job of an array that shrinks for one that has failed";

// An allocation that keeps no node ends. A job of an array is refused.
Question<> shrink(const std::string& allocation, const std::set<std::string>& kept);

// Cancels the pending allocations with these names. Blocks.
Result<> cancel_by_name(const std::set<std::string>& names, bool running_ones_too);

}  // namespace ferry::scheduler
