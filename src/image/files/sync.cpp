#include "image/files/sync.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include "base/catching.h"
#include "base/refusal.h"
#include "base/spawn.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/image.h"
#include "image/files/directory_tree.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr std::uint64_t write_behind_bytes = 32 * mebibyte;

// Less than this may be the logs of other programs.
constexpr std::uint64_t progress_pages_min = 256;

// Other programs' pages count too, so they may prolong the wait, but not without end.
constexpr std::uint64_t written_per_dirty_page_max = 16;

std::uint64_t count_pages(std::string_view label) {
  return leading_number(value_after(read_file("/proc/vmstat").value_or(""), label));
}

// `work` must own all that it uses.
template <class Work>
auto start_detached(Work work) {
  std::packaged_task task([work = std::move(work)] { return work(); });
  auto outcome = task.get_future();
  start_thread_without_signals(std::move(task)).detach();
  return outcome;
}

// The kernel does not say how far a sync is. It counts as making progress while the host writes out
// pages and the file system answers.
class SyncProgress {
 public:
  explicit SyncProgress(std::string path) : path_(std::move(path)) {}

  bool has_stalled() {
    if (!answer_.valid()) ask();
    const std::uint64_t written = std::min(count_pages("nr_written "), written_max_);
    if (written >= written_ + progress_pages_min &&
        answer_.wait_for(timeouts::sync_poll_interval) == std::future_status::ready) {
      written_ = written;
      since_ = Clock::now();
      answer_ = {};
    }
    return Clock::now() - since_ > timeouts::sync_stall;
  }

 private:
  void ask() {
    answer_ = start_detached([path = path_] {
      struct statfs status{};
      statfs(path.c_str(), &status);
    });
  }

  std::string path_;
  Instant since_ = Clock::now();
  std::uint64_t written_ = count_pages("nr_written ");
  std::uint64_t written_max_ =
      written_ +
      written_per_dirty_page_max * (count_pages("nr_dirty ") + count_pages("nr_writeback "));
  std::future<void> answer_;
};

// Without the prefix of seen_by().
std::string name_of(const std::string& path) {
  return path.starts_with("/proc/") ? path.substr(path.find("/root") + 5) : path;
}

// A sync on a thread of its own.
class RunningSync {
 public:
  RunningSync(const std::string& path, const std::function<Result<>()>& work)
      : path_(path), progress_(path), outcome_(start_detached(work)) {}

  Result<> wait_while_it_progresses() {
    while (outcome_.wait_for(timeouts::sync_poll_interval) != std::future_status::ready) {
      if (!progress_.has_stalled()) continue;
      return fail_as(ErrorKind::hang,
                     "cannot write out {}: its file system has made no progress for {} s",
                     name_of(path_), timeouts::sync_stall / 1s);
    }
    return outcome_.get();
  }

 private:
  std::string path_;
  SyncProgress progress_;
  std::future<Result<>> outcome_;
};

// The directory itself, or else the nearest above it that can be read.
Result<Fd> open_nearest(std::filesystem::path path) {
  for (;; path = path.parent_path()) {
    Result<Fd> opened = open_file(path, O_RDONLY | O_DIRECTORY);
    const int error = opened ? 0 : opened.error().error_number;
    if ((error != ENOENT && error != ENOTDIR && error != EACCES) || !path.has_relative_path())
      return opened;
  }
}

Result<> sync_directory(const std::string& source) {
  const Result<Fd> directory = open_file(source, O_RDONLY | O_DIRECTORY);
  if (is_missing(directory)) return {};
  const bool synced = directory ? fsync(directory->get()) == 0 || errno == EINVAL
                                : syncfs(FERRY_TRY(open_nearest(source)).get()) == 0;
  if (!synced) return fail_errno("cannot write out the directory {}", name_of(source));
  return {};
}

Result<> sync_file_system(const std::string& path) {
  const Fd directory = FERRY_TRY(open_nearest(path));
  if (!is_networked(directory.get()) || syncfs(directory.get()) == 0) return {};
  return fail_errno("cannot write out the files in {}", name_of(path));
}

// No program of this user's can have written there, or else the mount is gone for good.
bool has_nothing_to_sync(int error_number) {
  return std::ranges::count(std::array{EACCES, EPERM, ENOENT, ESTALE, ENOTCONN, ECONNABORTED},
                            error_number) > 0;
}

// Containers have such mounts, of devices and sockets too.
Result<> sync_bound_file(const std::string& point) {
  struct stat status{};
  if (stat(point.c_str(), &status) != 0 || !S_ISREG(status.st_mode) ||
      access(point.c_str(), W_OK) != 0)
    return {};
  return sync_file(point, point);
}

// A thread that waits for a FUSE server may outlast its agent. With a table of descriptors of its
// own it does not keep the agent's port. The raw calls keep that table from ThreadSanitizer.
void await_answer_of(const std::string& point) {
  start_detached([point] {
    syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    syscall(SYS_close,
            syscall(SYS_openat, AT_FDCWD, point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }).wait();
}

// Only sync() reaches a file system whose top can be entered but not read.
Result<> sync_mount(const std::string& point, std::promise<void>& answer) {
  await_answer_of(point);
  const Result<Fd> top = open_file(point, O_RDONLY | O_DIRECTORY);
  answer.set_value();
  const int error = top ? 0 : top.error().error_number;
  if (error == EACCES && access(point.c_str(), X_OK) == 0) sync();
  if (error == ENOTDIR) return sync_bound_file(point);
  if (top ? syncfs(top->get()) == 0 : has_nothing_to_sync(error)) return {};
  return fail("cannot write out the files in {}: {}", point, std::strerror(top ? errno : error));
}

struct MountJob {
  std::string point;
  std::future<void> answer;
  RunningSync sync;
};

MountJob start_sync_of_mount(const std::string& point) {
  const auto answer = std::make_shared<std::promise<void>>();
  return {point, answer->get_future(), {point, [=] { return sync_mount(point, *answer); }}};
}

}  // namespace

bool WriteBehind::add(std::uint64_t bytes) {
  unstarted_bytes_ += bytes;
  if (unstarted_bytes_ < write_behind_bytes) return true;
  unstarted_bytes_ = 0;
  return sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE) == 0 && start();
}

bool WriteBehind::start() const {
  return sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE) == 0;
}

Result<> sync_file(const std::string& source, const std::string& name) {
  const Result<Fd> file = open_file(source, O_RDONLY | O_NONBLOCK);
  if (file && (fsync(file->get()) == 0 || errno == EINVAL)) return {};
  return fail("cannot write out {}: {}", name,
              std::strerror(file ? errno : file.error().error_number));
}

// All are started first, so that one commit of the file system's journal takes them all.
Result<> sync_files(const std::set<std::string>& paths) {
  constexpr int flags = O_RDONLY | O_NONBLOCK | O_NOFOLLOW;
  std::set<std::string> files;
  std::set<std::string> directories;
  for (const std::string& path : paths) {
    directories.insert(parent_of(path));
    const Result<Fd> file = open_file(path, flags);
    if (file) WriteBehind(file->get()).start();
    if (file || (!is_missing(file) && file.error().error_number != ELOOP)) files.insert(path);
  }
  Result<> outcome;
  const auto keep_first_error = [&](const Result<>& next) { outcome = outcome ? next : outcome; };
  for (const std::string& path : files) keep_first_error(sync_file(path, path));
  for (const std::string& path : directories) keep_first_error(sync_directory(path));
  return outcome;
}

Result<> sync_file_systems(const std::set<std::string>& paths) {
  return catching([&]() -> Result<> {
    for (const std::string& path : paths) {
      RunningSync running(path, [path] { return sync_file_system(path); });
      FERRY_TRY(running.wait_while_it_progresses());
    }
    return {};
  });
}

Result<std::set<std::string>> sync_mount_points(const std::set<std::string>& points) {
  return catching([&] {
    std::vector<MountJob> jobs;
    std::ranges::transform(points, std::back_inserter(jobs), start_sync_of_mount);
    const Instant answers_due = Clock::now() + timeouts::unused_mount_answer;
    Result<std::set<std::string>> silent;
    for (auto& [point, answer, running] : jobs) {
      if (answer.wait_until(answers_due) != std::future_status::ready) {
        if (silent) silent->insert(point);
      } else if (const Result<> synced = running.wait_while_it_progresses(); silent && !synced) {
        silent = tl::unexpected(synced.error());
      }
    }
    return silent;
  });
}

// No signal ends that wait, so it is a child's, and this process can exit without it.
Result<> sync_host() {
  const auto run_sync = []() -> Result<> {
    const pid_t child = FERRY_TRY(spawn({.arguments = {"sync"}}));
    TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
    return {};
  };
  return catching([&] { return RunningSync("/", run_sync).wait_while_it_progresses(); });
}

}  // namespace ferry::image
