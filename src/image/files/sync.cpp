#include "image/files/sync.h"

#include <fcntl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include "base/catching.h"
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
        answer_.wait_for(Duration()) == std::future_status::ready) {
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

Result<> while_it_progresses(const std::string& path, const std::function<Result<>()>& work) {
  return catching([&]() -> Result<> {
    SyncProgress progress(path);
    std::future<Result<>> outcome = start_detached(work);
    while (outcome.wait_for(timeouts::sync_poll_interval) != std::future_status::ready) {
      if (!progress.has_stalled()) continue;
      return tl::unexpected(
          Error{fmt::format("cannot write out {}: its file system has made no progress for {} s",
                            name_of(path), timeouts::sync_stall / 1s),
                ETIME});
    }
    return outcome.get();
  });
}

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

Result<> sync_directories(int pid, const std::set<std::string>& paths) {
  for (const std::string& path : paths) FERRY_TRY(sync_directory(seen_by(pid, path)));
  return {};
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
  for (const std::string& path : paths)
    FERRY_TRY(while_it_progresses(path, [path] { return sync_file_system(path); }));
  return {};
}

}  // namespace ferry::image
