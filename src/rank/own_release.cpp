#include "rank/own_release.h"

#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <utility>

#include "base/agent_socket.h"
#include "base/restart.h"
#include "protocol/release.h"

namespace ferry::rank {
namespace {

// LD_PRELOAD is only one of the variables that name a file of the installation.
void restart_from(const std::string& kept) {
  Dl_info library{};
  if (dladdr(reinterpret_cast<void*>(&restart_from), &library) == 0) return;
  const std::string_view own = library.dli_fname;
  const std::string_view installed = own.substr(0, own.rfind('/'));
  if (installed == kept || syscall(SYS_access, (kept + "/libferry.so").c_str(), X_OK) != 0) return;
  std::vector<std::string> environment = own_environment();
  for (std::string& setting : environment) {
    for (std::size_t at = 0; (at = setting.find(installed, at)) != setting.npos; at += kept.size())
      setting.replace(at, installed.size(), kept);
  }
  if (environment != own_environment()) restart_with(environment);
}

}  // namespace

[[gnu::constructor]] void keep_to_release_of_job() {
  static bool has_looked = false;
  if (std::exchange(has_looked, true)) return;
  const char* const kept = std::getenv(protocol::kept_release_variable);
  const fmt::memory_buffer own = protocol::release_name_on_stack();
  if (kept != nullptr && !std::string_view(kept).ends_with({own.data(), own.size()}))
    restart_from(std::string(kept) + "/lib/ferry");
  // To stop here would end a job for the sake of a helper. A program that starts MPI does stop.
  const char* const agents = std::getenv(wire_version_variable);
  if (agents == nullptr || agents == std::to_string(protocol::wire_version)) return;
  dprintf(STDERR_FILENO,
          "ferry: this program has ferry's library of wire version %u, since the job's, of %s, was "
          "not kept on this node\n",
          protocol::wire_version, agents);
}

}  // namespace ferry::rank
