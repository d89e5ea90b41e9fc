// Ranks that began on the launcher's host shared its cache of a file server with the script. Once
// they have left, that cache can be older than what they have written. See
// docs/reference/file-servers.md.
#pragma once

#include <set>

#include "net/loop.h"
#include "protocol/history/event.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

class ServerCaches {
 public:
  explicit ServerCaches(net::Loop& loop) : loop_(loop) {}

  void add(const protocol::history::Event& event);

  // Once the job is over: runs the loop until this host has asked anew about all that is in the
  // job's working directories, or until its caches have expired by themselves.
  void refresh(const protocol::JobSpec& spec);
  void interrupt() { is_interrupted_ = true; }

 private:
  net::Loop& loop_;
  std::set<NodeId> left_nodes_;
  bool is_interrupted_ = false;
};

}  // namespace ferry::cli
