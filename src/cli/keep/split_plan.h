// Whether and how a script's job gives its nodes allocations of their own. It has no I/O.
#pragma once

#include "scheduler/split.h"

namespace ferry::cli {

struct SplitPlan {
  enum class Way : std::uint8_t {
    stays_whole,
    moves_out,  // each node is given up once another has come, and has got its ranks and files
    in_place,   // each node is given up, and requested again
  };
  Way way = Way::in_place;
  std::string reason;  // unless it is in place
};

struct SplitFacts {
  scheduler::JobFacts job;
  scheduler::SiteFacts site;
  scheduler::Limits limits;
  std::set<std::string> listed_nodes;  // by the script's variables
  std::string script;
  std::set<std::string> other_launchers;  // the names that find no stand-in on the launch's PATH
  bool has_other_steps = false;           // on the nodes that would leave
  bool has_staged_files = false;          // there
  bool has_node_out_of_service = false;
  bool do_others_wait = false;
  bool has_waited_in_vain = false;  // for its nodes, before a requeue
};
SplitPlan plan_split(const SplitFacts& facts);

// What in a script would fail after a split. A text proves nothing, so this guards no result. It
// only spares a job the loud end that the hooks would give it.
SplitPlan judge_script(std::string_view script, const std::set<std::string>& other_launchers);

}  // namespace ferry::cli
