// Closing any descriptor of a file ends the process's POSIX locks on it. So a child reads the file:
// it has the same memory, and descriptors of its own.
#include "image/guest/file_digest.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "image/files/notes.h"
#include "image/wire.h"

// A sanitizer in the program would mistake a call of clone() for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace ferry::image {
namespace {

struct Task {
  const char* path;
  std::uint64_t size;
  std::uint64_t done_bytes;
  std::uint64_t digest;  // of those
  std::array<std::byte, block_bytes_max> block;
  alignas(64) std::array<std::byte, 64 * kibibyte> stack;
};

// Reads only a part, since the process cannot be frozen meanwhile.
int read_digest(void* argument) {
  Task& task = *static_cast<Task*>(argument);
  const long file = syscall(SYS_openat, AT_FDCWD, task.path, O_RDONLY | O_NOATIME | O_NONBLOCK);
  const std::uint64_t end = std::min(task.size, task.done_bytes + digested_bytes_max);
  while (task.done_bytes < end) {
    const std::size_t bytes = std::min(end - task.done_bytes, task.block.size());
    if (syscall(SYS_pread64, file, task.block.data(), bytes, task.done_bytes) !=
        static_cast<long>(bytes))
      return 0;
    task.digest = XXH3_64bits_withSeed(task.block.data(), bytes, task.digest);
    task.done_bytes += bytes;
  }
  return 0;
}

// The child runs none of the program's signal handlers. It also sends no signal when it ends, so
// wait() does not see it. It inherits its name, because the host must be able to recognise it from
// the first instant.
void run_in_child(Task& task) {
  const std::uint64_t all = ~0ULL;
  std::uint64_t blocked = 0;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all, &blocked, sizeof all);
  std::array<char, 16> name{};
  syscall(SYS_prctl, PR_GET_NAME, name.data());
  syscall(SYS_prctl, PR_SET_NAME, digest_child_name);
  const int child = __clone(read_digest, task.stack.end(), CLONE_VM | CLONE_VFORK, &task);
  syscall(SYS_prctl, PR_SET_NAME, name.data());
  if (child > 0) syscall(SYS_wait4, child, nullptr, __WCLONE, nullptr);
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, nullptr, sizeof all);
}

}  // namespace

std::uint64_t digest_in_child(const char* path, std::uint64_t size) {
  const long address = syscall(SYS_mmap, 0L, sizeof(Task), PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
  if (address == -1) return 0;
  Task& task = *reinterpret_cast<Task*>(address);
  task.path = path;
  task.size = size;
  for (std::uint64_t end = 0; end < size && task.done_bytes == end;) {
    end = std::min(size, end + digested_bytes_max);
    run_in_child(task);
  }
  const std::uint64_t digest = task.done_bytes == size ? task.digest : 0;
  syscall(SYS_munmap, address, sizeof(Task));
  return digest;
}

}  // namespace ferry::image
