#include "image/trace/userfaults.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include "image/borrow.h"
#include "image/proc.h"
#include "image/trace/calls.h"
#include "image/trace/seccomp_filters.h"

namespace ferry::image {

Result<> check_no_seccomp_filter(Tracee& stopped) {
  for (const auto& [thread, context] : stopped.threads()) {
    if (count_foreign_filters(thread, FERRY_TRY(read_proc(thread, "status"))) != 0)
      return fail("it runs under a seccomp filter");
  }
  return {};
}

// Only the process itself can create a userfaultfd for its memory.
Result<Fd> make_userfaults(Tracee& stopped, int pidfd, std::uint64_t features) {
  constexpr int user_mode_only = 1;  // the headers of older systems lack it
  FERRY_TRY(check_no_seccomp_filter(stopped));
  Calls calls(stopped);
  calls.add("track writes", SYS_userfaultfd, O_CLOEXEC | user_mode_only);
  const int number = static_cast<int>(FERRY_TRY(calls.run()));
  Result<Fd> borrowed = borrow(pidfd, number);
  calls.add("close a descriptor", SYS_close, number);
  FERRY_TRY(calls.run());
  Fd userfaults = FERRY_TRY(std::move(borrowed));
  uffdio_api wanted{.api = UFFD_API, .features = features};
  if (ioctl(userfaults.get(), UFFDIO_API, &wanted) != 0) return fail_errno("cannot track writes");
  return userfaults;
}

}  // namespace ferry::image
