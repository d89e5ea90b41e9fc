#include "cli/rejoin/role_locks.h"

#include <fcntl.h>

#include "cli/launch/allocation_notes.h"

namespace ferry::cli {
namespace {

struct flock byte_of(const std::string& name, short kind) {
  const auto offset = static_cast<off_t>(std::hash<std::string>()(name) >> 34);
  return {.l_type = kind, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

std::string gate_of(const std::string& role) {
  return "gate of " + role;
}

std::string use_of(const std::string& role) {
  return "use of " + role;
}

}  // namespace

RoleLocks::RoleLocks(const std::string& allocation)
    : file_(open_allocation_note(allocation, "role-locks").value_or(Fd())) {}

// Where the file system has no locks, every try succeeds.
bool RoleLocks::try_lock(const std::string& name, short kind) const {
  struct flock lock = byte_of(name, kind);
  return fcntl(file_.get(), F_OFD_SETLK, &lock) == 0 || (errno != EAGAIN && errno != EACCES);
}

bool RoleLocks::is_locked(const std::string& name) const {
  struct flock lock = byte_of(name, F_WRLCK);
  return fcntl(file_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

bool RoleLocks::try_to_share(const Roles& roles) const {
  const bool has_all = std::ranges::all_of(roles, [this](const std::string& role) {
    return is_carrier() || (try_lock(gate_of(role), F_RDLCK) && try_lock(role, F_RDLCK));
  });
  for (const std::string& role : roles) try_lock(gate_of(role), F_UNLCK);
  if (!has_all) release(roles);
  return has_all;
}

bool RoleLocks::try_to_take(const Roles& roles) const {
  const bool has_all = std::ranges::all_of(
      roles, [this](const std::string& role) { return is_carrier() || try_lock(role, F_WRLCK); });
  if (!has_all) release(roles);
  return has_all;
}

void RoleLocks::release(const Roles& roles) const {
  for (const std::string& role : roles) try_lock(role, F_UNLCK);
}

bool RoleLocks::try_to_close(const std::string& role) const {
  return try_lock(gate_of(role), F_WRLCK);
}

void RoleLocks::mark_use(JobId run, const Roles& roles) const {
  try_lock(std::to_string(run), F_RDLCK);
  for (const std::string& role : roles) try_lock(use_of(role), F_RDLCK);
}

bool RoleLocks::is_free(const std::string& role) const {
  return !is_locked(use_of(role));
}

bool RoleLocks::has_launcher(JobId run) const {
  return is_locked(std::to_string(run));
}

void RoleLocks::mark_tender() const {
  try_lock("the tender", F_RDLCK);
}

bool RoleLocks::has_tender() const {
  return is_locked("the tender");
}

const std::string& role_of(const protocol::NodeSpec& node) {
  return node.role.empty() ? node.name : node.role;
}

RoleLocks::Roles roles_with_ranks(const protocol::JobSpec& spec) {
  RoleLocks::Roles roles;
  for (const NodeId node : spec.first_nodes) roles.insert(role_of(spec.nodes[node]));
  return roles;
}

bool is_carrier() {
  return std::getenv(carrier_variable) != nullptr;
}

}  // namespace ferry::cli
