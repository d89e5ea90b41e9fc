#include "image/keeper/pid_counter.h"

#include <fcntl.h>

#include <cstdlib>

#include "base/fd.h"

namespace ferry::image::keeper {
namespace {

constexpr const char* last_pid_path = "/proc/sys/kernel/ns_last_pid";

Result<std::int32_t> read_number(const char* path) {
  return std::atoi(FERRY_TRY(read_file(path)).c_str());
}

// Since Linux 6.14 each namespace has its own.
Result<std::int32_t> read_pid_max() {
  return read_number("/proc/sys/kernel/pid_max");
}

Result<> write_last_pid(std::int32_t pid) {
  const Fd file = FERRY_TRY(open_file(last_pid_path, O_WRONLY));
  if (write_all(file.get(), as_bytes(std::to_string(pid)))) return {};
  return fail_errno("cannot write {} to {}", pid, last_pid_path);
}

}  // namespace

Result<> start_pid_counter(JobPids job, std::int32_t pid) {
  const std::int32_t pid_max = FERRY_TRY(read_pid_max());
  return write_last_pid(first_pid_of_range(job, pid - job.first, pid_max) - 1);
}

Result<PidCounter> access_pid_counter(const AccessPidCounter& request) {
  const std::int32_t pid_max = FERRY_TRY(read_pid_max());
  if (request.new_last_pid) FERRY_TRY(write_last_pid(wrap_pid(*request.new_last_pid, pid_max)));
  return PidCounter{FERRY_TRY(read_number(last_pid_path)), pid_max};
}

}  // namespace ferry::image::keeper
