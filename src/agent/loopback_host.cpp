#include "agent/loopback_host.h"

#include <sys/utsname.h>

#include <filesystem>

#include "base/fd.h"

namespace ferry::agent {

LoopbackHost LoopbackHost::own() {
  utsname host{};
  uname(&host);
  std::error_code ignored;
  return {host.nodename, read_file("/proc/sys/kernel/random/boot_id").value_or(""),
          std::filesystem::read_symlink("/proc/self/ns/net", ignored)};
}

bool LoopbackHost::is_own() const {
  const LoopbackHost here = own();
  return boot == here.boot ? network == here.network : name == here.name;
}

}  // namespace ferry::agent
