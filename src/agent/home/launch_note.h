// $FERRY_HOME/returns/launch-ID.launcher.nodes: the nodes of a job whose logs this host may lack.
// Files can move while no launcher listens, and a node with another $FERRY_HOME then has the only
// record of that. The note goes when no such node is left. The calls that use it block.
#pragma once

#include "agent/home/record.h"

namespace ferry::agent::home {

struct LaunchNote {
  Record record;
  std::vector<NodeId> unheard_first_nodes;
};

bool needs_launch_note(const protocol::JobSpec& spec);  // whether its files can travel
Result<> write_launch_note(const protocol::JobSpec& spec);
void remove_launch_note(JobId job);

// These nodes write their logs here, or have told a command what is in them. Returns whether this
// host had the note.
bool strike_from_launch_note(JobId job, const std::vector<NodeId>& nodes);

// Gives the note, if there is one, the machines that have replaced some of its own.
void update_launch_note(JobId job, const std::vector<protocol::NodeSpec>& nodes);

// For a holder whose log has not reached this host. Returns whether the note had to be made anew.
Result<bool> add_to_launch_note(const Record& record, NodeId holder);

// Each has the later machines of the job's contact and records too.
std::vector<LaunchNote> read_launch_notes();

}  // namespace ferry::agent::home
