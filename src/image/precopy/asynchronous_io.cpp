#include "image/precopy/asynchronous_io.h"

#include <algorithm>

#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {
namespace {

// All three lists hold the beginnings of names.
constexpr std::array kernel_objects{"anon_inode:", "/[aio]", "/dev/"};

constexpr std::array holding_no_pages{"anon_inode:[eventfd]",
                                      "anon_inode:[eventpoll]",
                                      "anon_inode:[timerfd]",
                                      "anon_inode:[signalfd]",
                                      "anon_inode:[pidfd]",
                                      "anon_inode:inotify",
                                      "/dev/shm",
                                      "/dev/hugepages",
                                      "/dev/mqueue",
                                      "/dev/null",
                                      "/dev/zero",
                                      "/dev/full",
                                      "/dev/random",
                                      "/dev/urandom",
                                      "/dev/pts/"};

// The pin probe finds the pages that these hold.
constexpr std::array pinning{"/dev/infiniband/uverbs", "anon_inode:[infinibandevent]"};

Result<> check_name(std::string_view name) {
  const auto begins_it = [&](std::string_view start) { return name.starts_with(start); };
  if (std::ranges::none_of(kernel_objects, begins_it) ||
      std::ranges::any_of(holding_no_pages, begins_it) || std::ranges::any_of(pinning, begins_it))
    return {};
  return fail("it uses {}", name);
}

}  // namespace

Result<> check_no_asynchronous_io(int pid) {
  for (const int number : FERRY_TRY(list_proc(pid, "fd")))
    FERRY_TRY(read_link(proc_path(pid, fmt::format("fd/{}", number))).and_then(check_name));
  const std::string maps = FERRY_TRY(read_proc(pid, "maps"));
  for (const SmapsEntry& entry : parse_smaps(maps)) FERRY_TRY(check_name(entry.name));
  return {};
}

}  // namespace ferry::image
