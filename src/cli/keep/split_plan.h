// Whether a script's job gives its nodes allocations of their own. It has no I/O.
#pragma once

#include "scheduler/split.h"

namespace ferry::cli {

struct SplitFacts {
  scheduler::JobFacts job;
  scheduler::SiteFacts site;
  scheduler::Limits limits;
  std::set<std::string> listed_nodes;  // by the script's variables
  std::string script;
  std::set<std::string> other_launchers;  // the names that find no stand-in on the launch's PATH
  bool has_other_steps = false;           // on the nodes that would leave
  bool has_node_out_of_service = false;
  bool do_others_wait = false;
  bool has_waited_in_vain = false;  // for its nodes, before a requeue
};
// A job is split only if it can expect the same nodes back at once, and as they were. See
// journal/no-moving-out.md.
std::optional<std::string> find_reason_to_stay_whole(const SplitFacts& facts);

// What in a script would fail after a split. A text proves nothing, so this guards no result. It
// only spares a job the loud end that the hooks would give it.
std::optional<std::string> find_bypass_in_script(std::string_view script,
                                                 const std::set<std::string>& other_launchers);

}  // namespace ferry::cli
