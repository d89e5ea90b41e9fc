// How far the job's latest roll is, for `ferry status`.
#pragma once

#include "agent/contact.h"
#include "base/json.h"
#include "protocol/tree/messages.h"

namespace ferry::cli {

// The names of the nodes that are "done", "running" their command, "returning" or "failed". Null if
// the job has had no roll.
Json roll_as_json(const agent::Contact& job, const protocol::tree::Overview& overview);

// Empty unless a roll keeps some node drained.
std::string roll_line(const agent::Contact& job, const protocol::tree::Overview& overview);

}  // namespace ferry::cli
