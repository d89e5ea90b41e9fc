// The tree's intervals and timeouts, derived from the job's node timeout.
#pragma once

#include <algorithm>

#include "base/timeouts/job.h"

namespace ferry::protocol::tree {

struct Timing {
  explicit Timing(Duration node_timeout)
      : timeout(node_timeout),
        heartbeat(std::clamp<Duration>(timeout / 16, timeouts::heartbeat_interval_min,
                                       timeouts::heartbeat_interval_max)),
        silence(std::min<Duration>(4 * heartbeat, timeouts::tree_silence_max)) {}

  Duration timeout;
  Duration heartbeat;
  // After this much silence, parent and child drop each other. That costs only time.
  Duration silence;
  // The most by which starved members multiply that: see Patience. A sixteenth of the timeout does
  // not much delay the end of a job that has lost a node.
  int patience_max = static_cast<int>(std::clamp<Duration::rep>(timeout / 16 / silence, 1, 16));

  // How long a rank may be missing. It exceeds the timeout because a host that returns just in time
  // still has to rejoin the tree.
  Duration loss = timeout + silence;

  // The same, for a rank whose first node has not been heard of yet.
  Duration launch = std::max<Duration>(loss, timeouts::first_contact_min);

  // The timeout and the loss for waits whose end costs no running rank.
  Duration brief_timeout = std::min<Duration>(timeout, timeouts::brief_node_timeout_max);
  Duration brief_loss = brief_timeout + silence;

  // How long nodes without ranks wait to be joined to the job again.
  Duration rejoin_timeout =
      std::max<Duration>(timeout + 2 * brief_timeout, timeouts::rejoin_wait_min);

  // How long a source in doubt gets to hear from its witness, once all nodes are in touch or dead.
  Duration doubt = timeouts::brief_node_timeout_max / 2;

  Duration hurry = timeouts::hurried_tree_tick;
  Duration answer = timeouts::root_answer;
  Duration death_grace = timeouts::dead_source_grace;
  Duration refusal = timeouts::refusal_as_proof;
};

}  // namespace ferry::protocol::tree
