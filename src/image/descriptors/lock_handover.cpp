#include "image/descriptors/lock_handover.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <thread>

#include "base/kernel_time.h"
#include "base/log.h"
#include "base/timeouts/image.h"
#include "image/descriptors/locks.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

using Contents = LockHandover::Contents;
using Remaining = LockHandover::Remaining;

// A larger range that is locked to the end of the file is checked by the file's size and time
// instead.
constexpr std::int64_t digested_bytes_max = 64 * mebibyte;

// Bytes past the file's end count as zeros, which they become when another process writes further
// on.
Result<std::uint64_t> digest_range(int file, std::int64_t start, std::uint64_t size) {
  std::uint64_t digest = 0;
  Bytes buffer;
  for (std::uint64_t done = 0; done < size; done += buffer.size()) {
    buffer.assign(std::min(size - done, block_bytes_max), std::byte{});
    const auto count = pread(file, buffer.data(), buffer.size(), start + static_cast<off_t>(done));
    if (count < 0) return fail_errno("cannot read a locked file");
    if (count == 0) break;
    const bool restore_target = std::ranges::count(buffer, std::byte{}) == std::ssize(buffer);
    if (!restore_target) digest = digest_of(buffer, digest + done);
  }
  return digest;
}

// A write within the same tick of the file system's clock would not change the time. So before the
// gap, this waits for that tick to end.
std::uint64_t digest_time(const struct stat& status, const std::optional<Contents>& before) {
  if (before && status.st_size > before->file_bytes) return before->digest;
  if (!before)
    std::this_thread::sleep_for(status.st_mtim.tv_nsec == 0 ? timeouts::coarse_file_time_tick
                                                            : timeouts::file_time_tick);
  return digest_of(encode(to_duration(status.st_mtim)));
}

// What has been appended since `before` is left out of the digest.
Result<Contents> read_contents(int pid, int number, const Lock& lock,
                               const std::optional<Contents>& before = {}) {
  const std::string link = proc_path(pid, fmt::format("fd/{}", number));
  struct stat status{};
  if (stat(link.c_str(), &status) != 0) return fail_errno("cannot look at {}", lock.path);
  if (!S_ISREG(status.st_mode)) return Contents{};
  const Fd file = FERRY_TRY(open_file(link, O_RDONLY));
  // Opening has made a networked file system fetch the size afresh.
  if (fstat(file.get(), &status) != 0) return fail_errno("cannot look at {}", lock.path);
  // Other processes may write outside a locked part, so for a part the file's size and time say
  // nothing.
  if (lock.length != 0)
    return Contents{0, FERRY_TRY(digest_range(file.get(), lock.start, lock.length))};
  const std::int64_t end = std::max(lock.start, status.st_size);
  const std::int64_t size = (before ? before->file_bytes : end) - lock.start;
  if (lock.start == 0 && size > digested_bytes_max)
    return Contents{end, digest_time(status, before)};
  return Contents{end, FERRY_TRY(digest_range(file.get(), lock.start, size))};
}

bool is_busy(const Result<>& taken) {
  return !taken && (taken.error().error_number == EAGAIN || taken.error().error_number == EACCES);
}

// Returns false if another process holds the lock.
Result<bool> try_lock(Tracee& restore_target, int number, const Lock& lock) {
  const Result<> taken = set_lock(restore_target, number, lock, lock.exclusive ? F_WRLCK : F_RDLCK);
  if (taken || is_busy(taken)) return taken.has_value();
  return fail("at the destination: {}", taken.error().message);
}

// flock gives up the shared lock when an upgrade fails.
bool risks_shared_lock(const Remaining& wanted) {
  return wanted.is_shared && wanted.lock.kind == Lock::Kind::flock;
}

// Returns false if another process holds the lock. A shared lock that is lost is taken again by the
// very next call.
Result<bool> try_upgrade(Tracee& restore_target, const Remaining& wanted, int tries = 1) {
  Calls calls(restore_target);
  for (int i = 0; i < tries; ++i) {
    add_lock_call(calls, wanted.number, wanted.lock, F_WRLCK);
    calls.end_if_last_succeeds();
    if (!risks_shared_lock(wanted)) continue;
    add_lock_call(calls, wanted.number, wanted.lock, F_RDLCK);
    calls.attempt_last();
  }
  FERRY_TRY(calls.run());
  if (calls.has_ended_early()) return true;
  errno = static_cast<int>(-calls.result(0));
  if (errno == EAGAIN || errno == EACCES) return false;
  return fail_errno("at the destination: cannot lock {}", wanted.lock.path);
}

// Whether an upgrade is sure to fail. The list lacks readers on other hosts.
bool has_other_reader(const Lock& lock) {
  const std::string all = read_proc_locks().value_or("");
  const std::string file = fmt::format(":{} 0 EOF", lock.inode);
  return std::ranges::count_if(lines_of(all), [&](std::string_view line) {
           return line.ends_with(file) && words_of(line).at(1) == "FLOCK";
         }) > 1;
}

// Not if each host has a file system of its own there.
bool may_be_held_by_source(int pid, int number, const Lock& lock) {
  if (lock.scope == 0) return true;
  const std::uint64_t here = lock_scope(pid, number);
  return here == 0 || here == lock.scope;
}

// Looks are frequent only if the file may be unlocked meanwhile. Each is a call in the new process,
// and a full node has hundreds of those.
enum class Gap : bool { none, possible };

void pause_briefly(Instant began, Gap gap = Gap::possible) {
  const int parts = gap == Gap::possible ? 32 : 4;
  std::this_thread::sleep_for(std::clamp<Duration>((Clock::now() - began) / parts,
                                                   timeouts::lock_poll_interval_min,
                                                   timeouts::lock_poll_interval_max));
}

// Also true if that cannot be found out.
bool is_held_for_writing(int pid, int number, const Lock& lock) {
  const Result<Fd> file =
      open_file(proc_path(pid, fmt::format("fd/{}", number)), O_RDONLY | O_NONBLOCK);
  if (!file) return true;
  if (lock.kind == Lock::Kind::flock) return flock(file->get(), LOCK_SH | LOCK_NB) != 0;
  struct flock range{F_RDLCK, SEEK_SET, lock.start, lock.length};
  return fcntl(file->get(), F_OFD_GETLK, &range) != 0 || range.l_type != F_UNLCK;
}

// No kernel lets a writer queue ahead of readers, and a reader in a loop leaves the lock free for a
// microsecond. Only tries without a pause can hit that.
constexpr int tries_in_a_burst = 2000;

// Returns whether the lock is now held as a shared one.
bool await_shared_lock(Tracee& restore_target, const Remaining& wanted, const LockNews& news,
                       Gap gap) {
  for (const Instant began = Clock::now(); !news.is_called_off; pause_briefly(began, gap)) {
    const bool should_be_free = news.source_unlocked;
    const Result<> taken = set_lock(restore_target, wanted.number, wanted.lock, F_RDLCK);
    if (should_be_free || !is_busy(taken)) return taken.has_value();
  }
  return false;
}

// A dead source sends no word, so the wait is short.
void await_release_by_source(const LockNews& news, Instant began) {
  while (!news.source_unlocked && Clock::now() - began < timeouts::shared_lock_handover)
    pause_briefly(began);
}

// Returns whether it had to wait for a reader, and calls `on_long_wait` before each burst. The host
// limits the wait for a silent source.
Result<bool> await_lock(Tracee& restore_target, const Remaining& wanted, const LockNews& news,
                        const std::function<Result<>(const Lock&)>& on_long_wait) {
  const auto& [number, lock, before, is_shared] = wanted;
  const Instant began = Clock::now();
  bool has_met_reader = false;
  while (!news.is_called_off) {
    const bool should_be_free = news.source_unlocked;
    const bool is_long = has_met_reader && Clock::now() - began > timeouts::lock_reader_patience;
    if (is_long) FERRY_TRY(on_long_wait(lock));
    const bool is_in_vain =
        has_met_reader && !is_long && risks_shared_lock(wanted) && has_other_reader(lock);
    if (!is_in_vain &&
        FERRY_TRY(try_upgrade(restore_target, wanted, is_long ? tries_in_a_burst : 1)))
      return has_met_reader;
    if (should_be_free && is_held_for_writing(restore_target.pid(), number, lock)) {
      return fail("a process outside the job took the lock on {} while it passed between hosts",
                  lock.path);
    }
    if (should_be_free && !std::exchange(has_met_reader, true))
      log_warning("waiting for a process outside the job to give up its read lock on {}",
                  lock.path);
    if (!is_long) pause_briefly(began);
  }
  return fail("{} is still locked", lock.path);
}

}  // namespace

Result<> LockHandover::take_available(Tracee& restore_target,
                                      const std::vector<Descriptor>& descriptors) {
  before_commit_ = Clock::now();
  for (const Descriptor& descriptor : descriptors) {
    for (const Lock& lock : descriptor.locks) {
      if (FERRY_TRY(try_lock(restore_target, descriptor.number, lock))) {
        shares_with_source_ |= lock.visible_to_others && !lock.exclusive;
      } else if (lock.needs_fence() &&
                 may_be_held_by_source(restore_target.pid(), descriptor.number, lock)) {
        const Contents before =
            FERRY_TRY(read_contents(restore_target.pid(), descriptor.number, lock));
        remaining_.push_back({descriptor.number, lock, before});
      } else {
        return fail_transient("another process has locked {} at the destination", lock.path);
      }
    }
  }
  return {};
}

void LockHandover::share_remaining(Tracee& restore_target, const LockNews& news) {
  const auto is_flock = [](const Remaining& each) { return each.lock.kind == Lock::Kind::flock; };
  const Gap gap = std::ranges::all_of(remaining_, is_flock) ? Gap::none : Gap::possible;
  for (Remaining& each : remaining_)
    each.is_shared = await_shared_lock(restore_target, each, news, gap);
  has_shared_in_time_ =
      !news.source_unlocked && Clock::now() - before_commit_ < news.source_patience;
  // The free locks are the most urgent.
  std::ranges::stable_sort(remaining_, {}, &Remaining::is_shared);
}

// A reader that keeps one file for long may be waiting for another, so the locks that are already
// taken are then opened to readers, and taken again afterwards. One that waits for another rank's
// lock never leaves, so the wait has an end.
Result<std::string> LockHandover::await_all(Tracee& restore_target, const LockNews& news) const {
  const Instant began = Clock::now();
  std::deque<Remaining> wanted(remaining_.begin(), remaining_.end());
  std::vector<Remaining> taken;
  const auto give_up_taken = [&](const Lock& awaited) -> Result<> {
    if (Clock::now() - began > news.reader_patience) {
      return fail(
          "a process outside the job took a read lock on {} while the rank's lock passed between "
          "hosts, and has kept it for {} s",
          awaited.path, news.reader_patience / 1s);
    }
    for (const Remaining& each : std::exchange(taken, {})) {
      FERRY_TRY(
          set_lock(restore_target, each.number, each.lock, each.is_shared ? F_RDLCK : F_UNLCK));
      wanted.push_back(each);
    }
    return {};
  };
  std::string warning;
  for (; !wanted.empty(); wanted.pop_front()) {
    const Remaining& next = wanted.front();
    if (risks_shared_lock(next)) await_release_by_source(news, began);
    if (FERRY_TRY(await_lock(restore_target, next, news, give_up_taken)))
      warning = fmt::format("it waited for a process outside the job, which took a read lock on {}",
                            next.lock.path);
    taken.push_back(next);
  }
  return warning;
}

// If so, the lock was never free, and whoever has changed the file has not had it. A source that
// has died, and so has lost its lock early, sends no word.
bool LockHandover::was_shared_with_source(const Remaining& lock, const LockNews& news) const {
  if (!lock.is_shared || !has_shared_in_time_) return false;
  await_release_by_source(news, Clock::now());
  return news.source_unlocked;
}

// Logs are commonly appended to by processes that take no lock, so growth proves nothing.
Result<std::string> LockHandover::take_remaining(Tracee& restore_target,
                                                 const LockNews& news) const {
  const Instant began = Clock::now();
  std::string warning = FERRY_TRY(await_all(restore_target, news));
  const bool has_met_reader = !warning.empty();
  for (const Remaining& each : remaining_) {
    const auto& [number, lock, before, is_shared] = each;
    if (std::ranges::count(news.written_by_other_ranks, lock.path) > 0) continue;
    const Result<Contents> after = read_contents(restore_target.pid(), number, lock, before);
    if (after && (after->digest != before.digest || after->file_bytes < before.file_bytes)) {
      if (!(has_met_reader && risks_shared_lock(each)) && was_shared_with_source(each, news))
        continue;
      return fail("another process changed {} while its lock passed between hosts", lock.path);
    }
    if (!after) {
      warning =
          fmt::format("cannot tell whether {} changed while its lock passed between hosts: {}",
                      lock.path, after.error().message);
    } else if (after->file_bytes > before.file_bytes) {
      warning = fmt::format("another process appended to {} while its lock passed between hosts",
                            lock.path);
    }
  }
  if (shares_with_source_) await_release_by_source(news, began);
  return warning;
}

}  // namespace ferry::image
