#include "image/local/system_changes.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <sstream>

#include "base/catching.h"
#include "base/installation.h"
#include "base/packet.h"
#include "image/files/file.h"
#include "image/local/blocks.h"
#include "image/local/change_records.h"
#include "image/local/paths.h"
#include "image/local/roots.h"
#include "image/local/status.h"

namespace ferry::image::local {
namespace {

constexpr std::size_t absences_max = 256;

std::optional<std::uint64_t> digest_of_file(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const std::optional<Status> status = status_at(file.get(), "");
  if (!status) return std::nullopt;
  const auto blocks = digest_blocks(file.get(), {0, static_cast<off_t>(status->size)}, path);
  return blocks ? std::optional(digest_of_contents(*blocks)) : std::nullopt;
}

// Stays on the mount of `path`.
void digest_files(const std::string& path, const Mounts& mounts,
                  std::map<std::string, std::uint64_t>& digests) {
  const Status status = status_at(AT_FDCWD, path).value_or(Status());
  if (const auto digest = S_ISREG(status.mode) ? digest_of_file(path) : std::nullopt)
    digests.emplace(path, *digest);
  const Fd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!directory) return;
  for (const Name& name : list_names(directory.get()).value_or(std::vector<Name>())) {
    const std::string entry = joined(path, name.text);
    if (std::ranges::count(mounts, entry, &Mount::point) == 0) digest_files(entry, mounts, digests);
  }
}

}  // namespace

// A thread that has entered a pid namespace can start no more threads, so a new one does that.
Result<pid_t> SystemChanges::Watch::spawn(const Spawning& spawning) const {
  if (!pid_namespace) return ferry::spawn(spawning);
  const auto enter_and_spawn = [&]() -> Result<pid_t> {
    if (setns(pid_namespace.get(), CLONE_NEWPID) != 0)
      return fail_errno("cannot enter the pid namespace of ferry-watch");
    return ferry::spawn(spawning);
  };
  return catching([&] { return std::async(std::launch::async, enter_and_spawn).get(); });
}

Result<Fd> SystemChanges::open_records() {
  const std::scoped_lock lock(mutex_);
  if (!records_) records_.reset(memfd_create("system-changes", MFD_CLOEXEC));
  if (!records_) return fail_errno("cannot make a file in memory");
  return open_file(path_to(records_.get()), O_WRONLY | O_APPEND);
}

void SystemChanges::add_line(Fd line, const std::vector<std::string>& points) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(lines_, [](const auto& each) {
    pollfd closed{each->get()};
    return poll(&closed, 1, 0) == 1;
  });
  lines_.push_back(std::make_shared<const Fd>(std::move(line)));
  if (!points_) points_.emplace(points.begin(), points.end());
  std::erase_if(*points_, [&](const auto& each) { return std::ranges::count(points, each) == 0; });
}

Result<std::shared_ptr<const SystemChanges::Watch>> SystemChanges::watch() {
  const std::scoped_lock alone(starting_);
  if (auto running = watch_.lock()) return running;
  const Mounts mounts = FERRY_TRY(describe_disks()).mounts;
  std::vector<std::string> points = writable_local_points(mounts);
  std::vector<std::string> arguments{keeper_program(), std::string(watch_argument)};
  arguments.insert(arguments.end(), points.begin(), points.end());
  const Fd records = FERRY_TRY(open_records());
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  Pipe lease = FERRY_TRY(make_pipe());
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  const std::array descriptors{records.get(), lease.read_end.get()};
  FERRY_TRY(send_packet(ours.get(), as_bytes("watch"), descriptors));
  const auto starter =
      spawn({.arguments = arguments,
             .descriptors = {nothing.get(), nothing.get(), nothing.get(), theirs.get()},
             .environment = std::vector<std::string>(),
             .blocks_signals = true});
  // The error number is dropped, because it would be mistaken for that of a missing program.
  if (!starter) return fail("{}", starter.error().message);
  theirs.reset();
  TEMP_FAILURE_RETRY(waitpid(*starter, nullptr, 0));
  Watch started{.lease = std::move(lease.write_end)};
  if (auto ready = receive_packet(ours.get()); ready && !(*ready)->descriptors.empty())
    started.pid_namespace = std::move((*ready)->descriptors.front());
  if (!started.pid_namespace) points.clear();
  add_line(std::move(ours), points);
  FERRY_TRY(digest_unwatched(mounts));
  end_absence();
  const auto drop = [dropped = dropped_](const Watch* watch) {
    std::default_delete<const Watch>()(watch);
    *dropped = unix_time();
  };
  std::shared_ptr<const Watch> running(std::make_unique<Watch>(std::move(started)).release(), drop);
  watch_ = running;
  return running;
}

void SystemChanges::end_absence() {
  const Duration began =
      *std::exchange(dropped_, std::make_shared<std::atomic<Duration>>(Duration::max()));
  const std::scoped_lock lock(mutex_);
  absences_[began] = file_time_now();
  const auto length = [](const auto& absence) { return absence.second - absence.first; };
  if (absences_.size() > absences_max)
    absences_.erase(std::ranges::min_element(absences_, {}, length));
}

bool SystemChanges::Report::was_absent_at(Duration time) const {
  const auto later = absences.lower_bound(time);
  return later != absences.begin() && time < std::prev(later)->second;
}

Result<> SystemChanges::digest_unwatched(const Mounts& mounts) {
  const std::set<std::string> watched = FERRY_TRY(collect()).watched;
  std::map<std::string, std::uint64_t> digests;
  for (const std::string& point : system_mount_points(mounts)) {
    if (!watched.contains(point) && hides_stores(point, mounts))
      digest_files(point, mounts, digests);
  }
  const std::scoped_lock lock(mutex_);
  first_digests_ = std::move(digests);
  return {};
}

bool SystemChanges::has_first_contents(const std::string& path) {
  const std::optional<std::uint64_t> digest = digest_of_file(path);
  const std::scoped_lock lock(mutex_);
  const auto first = first_digests_.find(path);
  return first != first_digests_.end() && first->second == digest;
}

// A watch that ends records the rest before its line closes, so a closed line is an answer too.
Result<SystemChanges::Report> SystemChanges::collect() {
  const std::scoped_lock alone(collecting_);
  std::unique_lock lock(mutex_);
  if (!points_) return Report();
  Report report{.watched = *points_, .absences = absences_};
  const bool has_always_watched = !points_->empty();
  const auto lines = lines_;
  lock.unlock();
  for (const auto& line : lines) std::ignore = send_packet(line->get(), as_bytes("?"));
  for (const auto& line : lines) std::ignore = receive_packet(line->get());
  std::istringstream records(FERRY_TRY(read_file(path_to(records_.get()))));
  for (std::string record; std::getline(records, record, '\0') && !records.eof();) {
    if (ChangeRecord{record[0]} == ChangeRecord::changed) {
      report.changed.insert(record.substr(1));
    } else if (ChangeRecord{record[0]} == ChangeRecord::foreign) {
      report.foreign.insert(record.substr(1));
    } else if (ChangeRecord{record[0]} == ChangeRecord::unwatched) {
      report.watched.erase(record.substr(1));
    } else if (has_always_watched) {
      report.watched.insert(record.substr(1));
    }
  }
  return report;
}

}  // namespace ferry::image::local
