// $FERRY_HOME/returns/ID.HOLDER.conflicts: returns that no command had asked for, and that have
// left another version in place. Their stores are gone, and a command must still hear of them if
// the holder's agent ends. These calls block.
#pragma once

#include "protocol/home/messages.h"

namespace ferry::agent::home {

void add_to_conflict_note(const std::string& holder, const protocol::home::Outcome& outcome);
std::vector<protocol::home::Outcome> read_conflict_note(JobId job, const std::string& holder);
void remove_conflict_note(JobId job, const std::string& holder);

// For a command: those of all holders that share its $FERRY_HOME. Their jobs may have no record
// any more. They wait for a disk that stalls.
std::vector<protocol::home::Outcome> read_conflict_notes();
void remove_conflict_notes(JobId job);

}  // namespace ferry::agent::home
