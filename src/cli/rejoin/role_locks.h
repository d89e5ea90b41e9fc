// How the processes of one script take turns with a role's files. Closing the file lets go.
#pragma once

#include <set>

#include "base/fd.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

class RoleLocks {
 public:
  using Roles = std::set<std::string>;

  explicit RoleLocks(const std::string& allocation);

  // These get all roles or none, so that two callers never wait for each other. Launches share a
  // role until their agents run. Whoever delivers its files or gives its machine up has it alone.
  bool try_to_share(const Roles& roles) const;
  bool try_to_take(const Roles& roles) const;
  void release(const Roles& roles) const;

  // Keeps new launches out, since overlapping ones would never let go.
  bool try_to_close(const std::string& role) const;

  // A launcher marks its run and its ranks' roles, for as long as it lives.
  void mark_use(JobId run, const Roles& roles) const;
  bool is_free(const std::string& role) const;
  bool has_launcher(JobId run) const;

  // Likewise the process that keeps a machine for each role between runs.
  void mark_tender() const;
  bool has_tender() const;

 private:
  bool try_lock(const std::string& name, short kind) const;
  bool is_locked(const std::string& name) const;

  Fd file_;
};

// Its name, in a job that has no roles.
const std::string& role_of(const protocol::NodeSpec& node);
RoleLocks::Roles roles_with_ranks(const protocol::JobSpec& spec);

// Set for the launch that carries a role's files, whose parent has the role.
constexpr const char* carrier_variable = "FERRY_CARRIER";
bool is_carrier();

}  // namespace ferry::cli
