// Where `ferry history` and `ferry trace` get their events: from a running job, or from a log.
#pragma once

#include "cli/command_line.h"
#include "cli/history/entry.h"
#include "cli/reach.h"
#include "protocol/status_messages.h"

namespace ferry::cli {

// The overview must be fresh: its roll call has brought the latest events to its root.
Result<protocol::HistoryReply> fetch_history(const Contact& contact,
                                             const protocol::tree::Overview& overview);

struct History {
  std::vector<Json> entries;  // by time
  std::uint64_t forgotten = 0;
};

struct HistorySource {
  std::string job;
  std::string log;

  void declare(Syntax& syntax);

  // Prints what `render` makes of the history.
  Result<int> print(const std::function<std::string(const History&)>& render) const;
};

}  // namespace ferry::cli
