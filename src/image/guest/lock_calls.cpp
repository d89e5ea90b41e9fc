// Preloaded into the program: the C library's ways to take or test a file lock, each of which
// passes the gate of files/lock_gate_file.h. They allocate nothing, and make system calls directly
// where libferry.so has taken the C library's name.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>

#include "image/files/lock_gate_file.h"
#include "image/guest/coordination.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"

namespace ferry::image {
namespace {

// A held lock on the gate. It has no destructor, because a thread may be cancelled or jump out of a
// lock call. The gate's lock then stays held, and other ranks cannot move with a lock on that file.
struct Pass {
  long gate = -1;
  std::uint64_t inode = 0;
};

// A write beyond the limit on the size of files would kill the program.
void note_coordination(const Pass& pass, Coordination kind) {
  const off_t entry = coordination_offset(pass.inode, kind);
  if (rlimit size{};
      getrlimit(RLIMIT_FSIZE, &size) == 0 && entry + sizeof pass.inode <= size.rlim_cur)
    syscall(SYS_pwrite64, pass.gate, &pass.inode, sizeof pass.inode, entry);
}

// Unlike fstat, this does not make an NFS client write the file out and ask the server.
Pass open_gate(int descriptor, Coordination kind) {
  struct statx status{};
  if (syscall(SYS_statx, descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status))
    return {};
  const Pass pass{syscall(SYS_openat, AT_FDCWD, lock_gate_path, O_RDWR | O_CLOEXEC),
                  status.stx_ino};
  if (pass.gate >= 0) note_coordination(pass, kind);
  return pass;
}

// False if a signal has ended the wait of a call that may be interrupted.
bool wait_at_gate(const Pass& pass, bool interruptible) {
  const struct flock byte = gate_byte(pass.inode, F_RDLCK);
  while (syscall(SYS_fcntl, pass.gate, F_OFD_SETLKW, &byte) != 0 && errno == EINTR) {
    if (interruptible) return false;
  }
  return true;
}

// Closing alone would not unlock if another thread has forked meanwhile.
void close_gate(const Pass& pass) {
  if (pass.gate < 0) return;
  const KeptErrno kept;
  const struct flock byte = gate_byte(pass.inode, F_UNLCK);
  syscall(SYS_fcntl, pass.gate, F_OFD_SETLK, &byte);
  syscall(SYS_close, pass.gate);
}

template <class Call>
int through_gate(int descriptor, bool interruptible, Call call) {
  const int error = errno;
  const Pass pass = open_gate(descriptor, Coordination::locks);
  const bool admitted = pass.gate < 0 || wait_at_gate(pass, interruptible);
  errno = admitted ? error : EINTR;
  const int result = admitted ? call() : -1;
  close_gate(pass);
  return result;
}

int control(decltype(&fcntl) next, int descriptor, int command, void* argument) {
  const auto call = [&] { return next(descriptor, command, argument); };
  const bool waits = command == F_SETLKW || command == F_OFD_SETLKW;
  const bool sets = waits || command == F_SETLK || command == F_OFD_SETLK;
  const bool tests = command == F_GETLK || command == F_OFD_GETLK;
  const auto* range = static_cast<const struct flock*>(argument);
  if (tests) return through_gate(descriptor, false, call);
  const bool locks = sets && range != nullptr && range->l_type != F_UNLCK;
  return locks ? through_gate(descriptor, waits, call) : call();
}

int lock_section(decltype(&lockf) next, int descriptor, int command, off_t length) {
  const auto call = [&] { return next(descriptor, command, length); };
  if (command == F_TEST) return through_gate(descriptor, false, call);
  return command == F_ULOCK ? call() : through_gate(descriptor, command == F_LOCK, call);
}

}  // namespace

void note_mpi_file(int descriptor) {
  const KeptErrno kept;
  close_gate(open_gate(descriptor, Coordination::mpi_io));
}

}  // namespace ferry::image

using namespace ferry::image;

#define FERRY_LOCK_CALLS(size)                                                 \
  int fcntl##size(int descriptor, int command, ...) {                          \
    va_list rest;                                                              \
    va_start(rest, command);                                                   \
    void* const argument = va_arg(rest, void*);                                \
    va_end(rest);                                                              \
    return control(FERRY_NEXT(fcntl##size), descriptor, command, argument);    \
  }                                                                            \
  int lockf##size(int descriptor, int command, off_t length) {                 \
    return lock_section(FERRY_NEXT(lockf##size), descriptor, command, length); \
  }

#pragma GCC visibility push(default)
extern "C" {

FERRY_LOCK_CALLS()
FERRY_LOCK_CALLS(64)

int flock(int descriptor, int operation) noexcept {
  const auto call = [&] { return FERRY_NEXT(flock)(descriptor, operation); };
  if ((operation & LOCK_UN) != 0) return call();
  return through_gate(descriptor, (operation & LOCK_NB) == 0, call);
}
}
#pragma GCC visibility pop
