#include "image/keeper/call_filter.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include "image/keeper/owner_line.h"

namespace ferry::image::keeper {
namespace {

// The kernel checks the flags before the address.
bool has_filter_flags() {
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, call_filter_flags, nullptr) < 0 &&
         errno == EFAULT;
}

// A kernel that was started with proc_mem.force_override may forbid it.
bool may_change_code() {
  const Result<Fd> memory = open_file("/proc/self/mem", O_WRONLY);
  const char* const constant = go_call_code.data();
  return memory && pwrite(memory->get(), constant, 1, reinterpret_cast<off_t>(constant)) == 1;
}

}  // namespace

// No move happens while the line is open, so none finds the note without the filter.
void filter_calls_of(const char* path) {
  const Result<Fd> file = open_file(path, O_RDONLY | O_NONBLOCK);
  const std::optional<CallFilter> filter = file ? call_filter_for(file->get()) : std::nullopt;
  if (!filter || !has_filter_flags() || (filter->changes_code() && !may_change_code())) return;
  const Result<Fd> line = connect_to_service(process_service_path);
  rlimit before{};
  getrlimit(RLIMIT_LOCKS, &before);
  const rlimit note{filter->as_limit(), before.rlim_max};
  if (!line || setrlimit(RLIMIT_LOCKS, &note) != 0) return;
  if (geteuid() != 0) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  CallFilterCode code(*filter);
  const sock_fprog program{code.size, code.steps.data()};
  const Fd listener(
      static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, call_filter_flags, &program)));
  if (listener) {
    std::ignore = hand_over(*line, listener, *filter);
  } else {
    setrlimit(RLIMIT_LOCKS, &before);  // a filter of the site's may have the only listener
  }
}

}  // namespace ferry::image::keeper
