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
  std::shared_ptr<image::local::SystemChanges> system_changes =
      std::make_shared<image::local::SystemChanges>();
  MountWatch mount_watch{loop};
};

}  // namespace ferry::agent
