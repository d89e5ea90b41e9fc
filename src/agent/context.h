// What every part of an agent knows about the job it serves. All parts run on the loop's thread.
#pragma once

#include <unistd.h>

#include "agent/mount_watch.h"
#include "image/local/system_changes.h"
#include "net/mesh.h"
#include "protocol/job_spec.h"

namespace ferry::agent {

namespace home {
class StoreLog;
}

struct Context {
  net::Loop& loop;
  net::Mesh& mesh;
  const protocol::JobSpec& spec;
  net::Credentials credentials;
  NodeId self = 0;
  Incarnation incarnation = 0;
  bool on_tunnel = false;  // then no message of a rank may take another way
  std::shared_ptr<home::StoreLog> store_log;
  // What this node's own ranks write on it is in its place, so the others have a watch apart.
  std::shared_ptr<image::local::SystemChanges> own_changes =
      std::make_shared<image::local::SystemChanges>();
  std::shared_ptr<image::local::SystemChanges> arrivals_changes =
      std::make_shared<image::local::SystemChanges>();
  MountWatch mount_watch{loop};

  bool is_first_node_of(Rank rank) const { return spec.first_nodes[rank] == self; }
  const auto& changes_of(Rank rank) const {
    return is_first_node_of(rank) ? own_changes : arrivals_changes;
  }
};

}  // namespace ferry::agent
