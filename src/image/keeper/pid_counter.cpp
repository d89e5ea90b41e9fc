#include "image/keeper/pid_counter.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <filesystem>

#include "base/fd.h"
#include "base/timeouts/image.h"
#include "image/keeper/broker_line.h"

namespace ferry::image::keeper {
namespace {

Result<std::int32_t> read_number(const char* path) {
  return std::atoi(FERRY_TRY(read_file(path)).c_str());
}

Result<> write_last_pid(std::int32_t pid) {
  if (const auto broker = BrokerLine::find()) {
    FERRY_TRY(broker->ask({BrokerCall::set_last_pid, pid}));
    return {};
  }
  const Fd file = FERRY_TRY(open_file(last_pid_path, O_WRONLY));
  if (write_all(file.get(), as_bytes(std::to_string(pid)))) return {};
  return fail_errno("cannot write {} to {}", pid, last_pid_path);
}

// Only such a process reports a child whose pid lies beyond the range. One that is ending has no
// mappings, and starts no child.
bool has_library(const std::filesystem::path& process) {
  const std::string maps = read_file(process / "maps").value_or("");
  return maps.empty() || maps.find("/libferry.so") != maps.npos;
}

// A directory of tasks has a link for each, and two of its own.
std::int32_t count_further_threads() {
  std::int32_t threads = 0;
  std::error_code error;
  std::filesystem::directory_iterator entry("/proc", error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    struct stat tasks{};
    if (std::isdigit(entry->path().filename().native().front()) != 0 &&
        stat((entry->path() / "task").c_str(), &tasks) == 0 && tasks.st_nlink > 3 &&
        has_library(entry->path()))
      threads += static_cast<std::int32_t>(tasks.st_nlink) - 3;
  }
  return threads;
}

}  // namespace

Result<std::int32_t> read_pid_max() {
  return read_number("/proc/sys/kernel/pid_max");
}

Result<> publish_pid_range(const PidRange& range) {
  std::error_code unknown;
  const std::string text =
      fmt::format("{} {} {} {}", range.first, range.count, range.pid_max,
                  std::filesystem::read_symlink("/proc/self/ns/pid", unknown).native());
  if (symlink(text.c_str(), pid_range_path) != 0)
    return fail_errno("cannot make {}", pid_range_path);
  return {};
}

Result<Fd> open_pid_requests() {
  if (mkfifo(pid_request_path, 0) != 0 ||
      chmod(pid_request_path, S_IRUSR | S_IWUSR | S_IWGRP | S_IWOTH) != 0)
    return fail_errno("cannot make {}", pid_request_path);
  return open_file(pid_request_path, O_RDWR | O_NONBLOCK);
}

Result<> keep_pid_counter_in(const PidRange& range) {
  return range.is_before_reserve(FERRY_TRY(read_number(last_pid_path)) + 1)
             ? Result<>()
             : write_last_pid(range.first - 1);
}

// Threads that do not all fit into the range must take ids beyond it, and no file is named after
// those. The counter is just before the range once it has been set back.
bool OverrunWatch::has_overrun() {
  const std::int32_t last = read_number(last_pid_path).value_or(range_.first);
  if (range_.is_before_reserve(last + 1)) return false;
  has_been_full_ = true;
  threads_max_ = std::max(threads_max_, count_further_threads());
  return range_.offset_of(last) >= std::max(range_.count, threads_max_ + range_.reserve());
}

Duration OverrunWatch::interval() const {
  return std::max(timeouts::pid_counter_look_min, range_.reserve() * timeouts::time_for_each_pid);
}

Result<> start_pid_counter(const PidRange& range) {
  return write_last_pid(range.start - 1);
}

Result<PidCounter> access_pid_counter(const AccessPidCounter& request) {
  const std::int32_t pid_max = FERRY_TRY(read_pid_max());
  if (request.new_last_pid) FERRY_TRY(write_last_pid(wrap_pid(*request.new_last_pid, pid_max)));
  return PidCounter{FERRY_TRY(read_number(last_pid_path)), pid_max};
}

}  // namespace ferry::image::keeper
