#include "agent/daemon/closed_host.h"

#include <fcntl.h>
#include <unistd.h>

#include "agent/boot.h"
#include "agent/host_duty.h"
#include "base/fd.h"

namespace ferry::agent {
namespace {

std::string path_of_mark() {
  return fmt::format("/run/ferry-closed-{:x}-{}", boot_number(), network_namespace_cookie());
}

}  // namespace

Result<> close_host() {
  FERRY_TRY(open_file(path_of_mark(), O_WRONLY | O_CREAT));
  return {};
}

Result<> open_host() {
  const std::string path = path_of_mark();
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove {}", path);
}

bool is_host_closed() {
  return access(path_of_mark().c_str(), F_OK) == 0;
}

}  // namespace ferry::agent
