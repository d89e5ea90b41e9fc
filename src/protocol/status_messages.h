// Topic::status, history and stop: what a command asks of any agent about the whole job.
#pragma once

#include "protocol/tree/messages.h"

namespace ferry::protocol {

using StatusRequest = tree::StatusQuery;

struct StatusReply {
  tree::Overview overview;
  bool from_root = false;  // if false, the overview is the agent's last copy
};

struct HistoryRequest {};

struct HistoryReply {
  std::vector<history::Event> events;
  std::uint64_t forgotten = 0;
  history::Totals totals;
};

// Answered by an empty message.
struct StopRequest {
  JobExit job_exit;
};

}  // namespace ferry::protocol
