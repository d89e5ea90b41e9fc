// Formats an event for the user, as a line of the event log. The text of `ferry history` and the
// trace are made from these lines. So they are the same for a running job and for the log of a job
// that is over.
#pragma once

#include "base/json.h"
#include "protocol/history/event.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

using NodeSpecs = std::span<const protocol::NodeSpec>;

Json make_entry(std::string_view job, Duration unix_time, std::string_view event);
Json make_entry(std::string_view job, NodeSpecs nodes, const protocol::history::Event& event);
Json move_as_json(NodeSpecs nodes, const protocol::move::Outcome& outcome,
                  Duration unix_time = Duration::max());

// These throw a Json::exception if a field is missing.
bool has_failed(const Json& move);
std::string describe_entry(const Json& entry);
std::string describe_move(const Json& move);
std::string describe_next_step(const Json& failed_move);  // where the rank runs, and what to do

}  // namespace ferry::cli
