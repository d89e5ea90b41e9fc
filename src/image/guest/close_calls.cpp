// Preloaded into wrappers too: the C library's ways to close descriptors. Python's subprocess and
// others close all of them before they start a program, whose MPI would then find no agent. So the
// agent's socket stays open until MPI has started, which sets its FD_CLOEXEC.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "base/agent_socket.h"
#include "image/guest/kept_descriptors.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/notes.h"
#include "image/guest/open_descriptors.h"

using ferry::agent_socket_number;
using namespace ferry::image;

namespace {

bool has_unused_agent_socket(long first, long last) {
  if (first > agent_socket_number || last < agent_socket_number) return false;
  const KeptErrno kept;
  int type = 0;
  socklen_t size = sizeof type;
  return getsockopt(agent_socket_number, SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
         type == SOCK_SEQPACKET && syscall(SYS_fcntl, agent_socket_number, F_GETFD) == 0;
}

// Not through dlsym, as the caller may be a child of vfork.
int close_all(unsigned first, unsigned last, int flags) {
  return static_cast<int>(syscall(SYS_close_range, first, last, flags));
}

bool is_kept(int descriptor) {
  const auto ask = is_kept_descriptor.load();
  if (ask == nullptr) return false;
  const KeptErrno kept;
  return ask(descriptor);
}

// Closes the range up to its last kept descriptor, and returns the first number of the rest.
unsigned close_around_kept(unsigned first, unsigned last) {
  if (is_kept_descriptor.load() == nullptr) return first;
  const KeptErrno kept;
  while (first <= last && is_kept(static_cast<int>(first))) ++first;
  if (first <= last) syscall(SYS_close, first);  // the listing needs a free number
  unsigned rest = first;
  for_each_descriptor([&](int descriptor) {
    const auto number = static_cast<unsigned>(descriptor);
    if (number >= rest && number <= last && is_kept(descriptor)) rest = number + 1;
  });
  for (unsigned number = first; number < rest; ++number) {
    if (!is_kept(static_cast<int>(number))) syscall(SYS_close, number);
  }
  return rest;
}

}  // namespace

#pragma GCC visibility push(default)

int close(int descriptor) {
  if (has_unused_agent_socket(descriptor, descriptor) || is_kept(descriptor)) return 0;
  note_close(descriptor, false);
  return FERRY_NEXT(close)(descriptor);
}

int close_range(unsigned first, unsigned last, int flags) noexcept {
  if (flags == 0 && first <= last) {
    first = close_around_kept(first, last);
    if (first > last) return 0;
  }
  constexpr unsigned kept = agent_socket_number;
  if (!has_unused_agent_socket(first, last)) return close_all(first, last, flags);
  if (first < kept && close_all(first, kept - 1, flags) != 0) return -1;
  return last > kept ? close_all(kept + 1, last, flags) : 0;
}

void closefrom(int first) noexcept {
  first = static_cast<int>(close_around_kept(std::max(first, 0), INT_MAX));
  if (has_unused_agent_socket(first, agent_socket_number)) {
    for (; first <= agent_socket_number; ++first) close(first);
  }
  FERRY_NEXT(closefrom)(first);
}

#pragma GCC visibility pop
