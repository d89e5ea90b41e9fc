#include "image/descriptors/of_kind.h"

#include "image/borrow.h"
#include "image/proc.h"

namespace ferry::image {

std::vector<BorrowedDescriptor> borrow_all(std::span<const int> pids, std::string_view kind) {
  std::vector<BorrowedDescriptor> found;
  for (const int pid : pids) {
    const Result<Fd> pidfd = open_pidfd(pid);
    if (!pidfd) continue;
    for (const int number : list_proc(pid, "fd").value_or(std::vector<int>())) {
      if (!read_link(proc_path(pid, fmt::format("fd/{}", number))).value_or("").starts_with(kind))
        continue;
      if (Result<Fd> file = borrow(pidfd->get(), number))
        found.push_back({pid, number, std::move(*file)});
    }
  }
  return found;
}

Result<std::string> read_own_fdinfo(int descriptor) {
  return read_file(fmt::format("/proc/self/fdinfo/{}", descriptor));
}

}  // namespace ferry::image
