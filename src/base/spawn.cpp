#include "base/spawn.h"

#include <spawn.h>
#include <unistd.h>

#include <csignal>

#include "base/core_dumps.h"

namespace ferry {
namespace {

struct FileActions : posix_spawn_file_actions_t {
  explicit FileActions(const std::vector<int>& descriptors) {
    posix_spawn_file_actions_init(this);
    int number = 0;
    for (const int descriptor : descriptors) {
      posix_spawn_file_actions_adddup2(this, descriptor, number++);
    }
    posix_spawn_file_actions_addclosefrom_np(this, number);
  }
  FileActions(const FileActions&) = delete;
  ~FileActions() { posix_spawn_file_actions_destroy(this); }
};

struct Attributes : posix_spawnattr_t {
  explicit Attributes(bool blocks_signals) {
    const sigset_t none{};
    sigset_t all;
    sigfillset(&all);
    posix_spawnattr_init(this);
    posix_spawnattr_setsigmask(this, blocks_signals ? &all : &none);
    posix_spawnattr_setsigdefault(this, &all);
    posix_spawnattr_setflags(this,
                             POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSID);
  }
  Attributes(const Attributes&) = delete;
  ~Attributes() { posix_spawnattr_destroy(this); }
};

}  // namespace

Result<pid_t> spawn(const Spawning& spawning) {
  const FileActions actions(spawning.descriptors);
  const Attributes attributes(spawning.blocks_signals);
  const std::vector<char*> arguments = pointers_to(spawning.arguments);
  const InheritedCoreLimit core_limit;
  pid_t pid = 0;
  errno = posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(),
                       spawning.environment ? pointers_to(*spawning.environment).data() : environ);
  if (errno != 0) return fail_errno("cannot run {}", arguments[0]);
  return pid;
}

}  // namespace ferry
