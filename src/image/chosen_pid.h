// Starts a restore target's threads and children with given ids.
#pragma once

#include <linux/sched.h>

#include "image/keeper/broker_line.h"
#include "image/proc.h"
#include "image/trace/calls.h"

namespace ferry::image {

// Adds the call. Under ferry-privileged-keeper the target may not choose an id, so the broker sets
// the namespace's counter, and the calls run at once. A later comparison finds a wrong id.
inline Result<> add_clone(Calls& calls, const std::optional<keeper::BrokerLine>& broker,
                          std::string purpose, clone_args arguments, std::int32_t id) {
  if (!broker) {
    arguments.set_tid = calls.place(id);
    arguments.set_tid_size = 1;
  }
  calls.add(std::move(purpose), SYS_clone3, calls.place(arguments), sizeof arguments);
  if (!broker) return {};
  const std::int32_t counter = FERRY_TRY(broker->ask({keeper::BrokerCall::set_last_pid, id - 1}));
  FERRY_TRY(calls.run());
  FERRY_TRY(broker->ask({keeper::BrokerCall::set_last_pid, counter}));
  return {};
}

inline std::optional<keeper::BrokerLine> broker_of(int pid) {
  return keeper::BrokerLine::find(proc_path(pid, "root"));
}

}  // namespace ferry::image
