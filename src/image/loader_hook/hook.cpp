// Part of the preloaded library. It runs inside the dynamic loader, so it allocates nothing and
// takes no lock.
#include "image/loader_hook/hook.h"

#include <alloca.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <string_view>

#include "image/guest/kept_errno.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

constexpr std::size_t name_bytes_max = 64;

constinit LoaderHook hook;

bool is_same_directory(std::string_view path, const char* other) {
  auto* const terminated = static_cast<char*>(alloca(path.size() + 1));
  terminated[path.copy(terminated, path.size())] = '\0';
  struct stat first{}, second{};
  return syscall(SYS_stat, other, &second) == 0 && syscall(SYS_stat, terminated, &first) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

// Takes the place of `cmp $-4096, %rax` after an openat, whose arguments are still in their
// registers, and may change the result. The caller no longer needs its red zone.
[[gnu::naked]] void after_open() {
  asm(".irp saved, rbp, rdi, rsi, rdx, r8, r9, r10\n"
      "push %\\saved\n"
      ".endr\n"
      "mov %rsp, %rbp\n"
      "and $-16, %rsp\n"
      "mov %rax, %rdi\n"
      "call ferry_after_loader_open\n"
      "mov %rbp, %rsp\n"
      ".irp saved, r10, r9, r8, rdx, rsi, rdi, rbp\n"
      "pop %\\saved\n"
      ".endr\n"
      "cmp $-4096, %rax\n"
      "ret");
}

[[gnu::constructor]] void announce_hook() {
  hook.after_open = reinterpret_cast<Address>(&after_open);
  if (GuestState* const state = guest_state())
    state->usage.loader_hook = reinterpret_cast<Address>(&hook);
}

}  // namespace

// `opened` and the result are as from the kernel: a descriptor, or a negative error number.
extern "C" [[gnu::used]] long ferry_after_loader_open(long opened, const char* path, int flags) {
  const char* const slash = opened != -ENAMETOOLONG ? std::strrchr(path, '/') : nullptr;
  if (slash == nullptr || std::strlen(slash) > name_bytes_max) return opened;
  const KeptErrno kept;
  std::array<char, 2 * name_bytes_max> own{};
  char* end = stpcpy(own.data(), c_library_directory_prefix);
  end = stpcpy(std::to_chars(end, end + 16, hook.libc_digest, 16).ptr, slash);
  stpcpy(end, origin_suffix);
  if (!is_same_directory({path, slash + 1}, own.data())) return opened;
  if (opened >= 0) syscall(SYS_close, opened);
  *end = '\0';
  const long replacement = syscall(SYS_openat, AT_FDCWD, own.data(), flags);
  return replacement >= 0 ? replacement : -errno;
}

}  // namespace ferry::image
