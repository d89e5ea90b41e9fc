#include "image/descriptors/locks.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <thread>

#include "base/timeouts/image.h"
#include "image/borrow.h"
#include "image/files/lock_gate_file.h"
#include "image/files/names.h"
#include "image/files/notes.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

constexpr int looks_for_lasting_locks = 20;

// Splits lines such as "lock: 1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF" into words.
std::vector<std::vector<std::string_view>> lock_lines(std::string_view info) {
  std::vector<std::vector<std::string_view>> lines;
  for (const std::string_view line : lines_of(info)) {
    if (line.starts_with("lock:")) lines.push_back(words_of(line));
  }
  return lines;
}

void add_exclusive_locks(int pid, std::vector<LockWatch::Held>& held) {
  for (const int number : list_proc(pid, "fdinfo").value_or(std::vector<int>())) {
    const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
    for (const auto& words : lock_lines(info)) {
      if (words.at(4) != "WRITE") continue;
      held.push_back({std::string(words.at(6)),
                      fmt::format("{} {} {}", words[2], words.at(7), words.at(8)),
                      words[8] != "EOF"});
    }
  }
}

std::vector<LockWatch::Held> exclusive_locks_of(std::span<const int> pids) {
  std::vector<LockWatch::Held> held;
  for (const int pid : pids) add_exclusive_locks(pid, held);
  return held;
}

// The NFS v3 client of Linux 6.1 calls an open file description's lock POSIX. Only such a lock is
// also listed for a duplicate of the descriptor in another process.
Result<std::string> info_of_duplicate(const FdInfo& seen) {
  if (seen.info.find(" POSIX ") == std::string::npos) return "";
  const Result<Fd> duplicate = borrow(seen.pidfd, seen.number);
  if (duplicate) return read_file(fmt::format("/proc/self/fdinfo/{}", duplicate->get()));
  if (duplicate.error().error_number == EBADF) return "";  // a running process has closed it
  return tl::unexpected(duplicate.error());
}

Lock::Kind kind_of(const std::vector<std::string_view>& words, std::string_view duplicate_info) {
  if (words.at(2) == "FLOCK") return Lock::Kind::flock;
  const auto is_same = [&](const std::vector<std::string_view>& other) {
    return std::ranges::equal(std::span(words).subspan(2), std::span(other).subspan(2));
  };
  return words[2] == "OFDLCK" || std::ranges::any_of(lock_lines(duplicate_info), is_same)
             ? Lock::Kind::of_description
             : Lock::Kind::of_process;
}

// "1: FLOCK ADVISORY WRITE 359 00:13:11691 0 EOF". The kernel names no holder for an OFDLCK.
bool may_be_lock_of(int pid, const File& file, std::string_view line) {
  const auto words = words_of(line);
  if (words.size() < 6) return false;
  if (words[1] == "FLOCK") {
    return words[4] == std::to_string(pid) &&
           words[5].ends_with(fmt::format(":{}", file.stamp.inode));
  }
  return words[1] == "OFDLCK" && words[5] == fmt::format("{:02x}:{:02x}:{}", major(file.device),
                                                         minor(file.device), file.stamp.inode);
}

std::ptrdiff_t count_description_locks(const std::vector<Descriptor>& descriptors,
                                       const File& file) {
  std::ptrdiff_t count = 0;
  for (const Descriptor& descriptor : descriptors) {
    count += std::ranges::count_if(descriptor.locks, [&](const Lock& lock) {
      return lock.kind != Lock::Kind::of_process && lock.inode == file.stamp.inode;
    });
  }
  return count;
}

// For each file. /proc/locks skips or repeats lines if other processes lock or unlock while it is
// read, so a count stands only when several readings in a row agree.
Result<std::vector<std::ptrdiff_t>> count_listed_locks(int pid, const std::vector<File>& files,
                                                       const ReadLockList& read_list) {
  constexpr int agreeing_min = 4;
  constexpr int readings_max = 40;
  std::vector<std::ptrdiff_t> last;
  for (int reading = 0, agreeing = 0; reading < readings_max; ++reading) {
    const std::string all = FERRY_TRY(read_list());
    const auto lines = lines_of(all);
    std::vector<std::ptrdiff_t> counts(files.size());
    std::ranges::transform(files, counts.begin(), [&](const File& file) {
      return std::ranges::count_if(lines,
                                   [&](auto line) { return may_be_lock_of(pid, file, line); });
    });
    agreeing = counts == last ? agreeing + 1 : 1;
    if (agreeing == agreeing_min) return counts;
    last = std::move(counts);
  }
  return fail_transient("the node's list of file locks keeps changing");
}

// The kernel lets one reader at a time into /proc/locks. So a reading serves all the ranks that
// have asked before it began.
Result<std::set<std::string>> recently_awaited_files() {
  static std::mutex mutex;
  static std::pair<Instant, std::set<std::string>> last;
  const Instant asked = Clock::now();
  const std::scoped_lock lock(mutex);
  if (last.first > asked) return last.second;
  const Instant began = Clock::now();
  last = {began, FERRY_TRY(awaited_files(read_proc_locks))};
  return last.second;
}

}  // namespace

Result<std::string> read_proc_locks() {
  return read_file("/proc/locks");
}

// The kernel writes a page of the list at once, and can skip lines only between two pages.
Result<std::set<std::string>> awaited_files(const ReadLockList& read_list) {
  constexpr int readings_max = 6;
  constexpr std::size_t surely_one_page = 2 * kibibyte;
  std::set<std::string> files;
  for (int reading = 0; reading < readings_max; ++reading) {
    const std::string all = FERRY_TRY(read_list());
    for (const std::string_view line : lines_of(all)) {
      const auto words = words_of(line);  // a waiter's line has "->" as its second word
      if (words.size() > 6 && words[1] == "->") files.emplace(words[6]);
    }
    if (all.size() < surely_one_page) break;
  }
  return files;
}

Result<> check_no_lock_through_mapping(int pid, const std::vector<File>& mapped,
                                       const std::vector<Descriptor>& descriptors,
                                       const ReadLockList& read_list) {
  if (mapped.empty()) return {};
  const std::vector<std::ptrdiff_t> held = FERRY_TRY(count_listed_locks(pid, mapped, read_list));
  for (std::size_t i = 0; i < mapped.size(); ++i) {
    const File& file = mapped[i];
    if (held[i] > count_description_locks(descriptors, file))
      return fail("it holds a lock on {} through a mapping alone; keep the file open", file.path);
  }
  return {};
}

// The locks on FUSE that ferry can see are the kernel's own, which stay within the host.
std::uint64_t lock_scope(int pid, int descriptor) {
  const std::string path = proc_path(pid, fmt::format("fd/{}", descriptor));
  struct stat status{};
  if ((is_networked(path) && !is_on_fuse(path)) || stat(path.c_str(), &status) != 0) return 0;
  // A container may cover the boot id with its own. The /proc that a keeper mounts has the
  // kernel's.
  const auto kernel = read_proc(pid, "root/proc/sys/kernel/random/boot_id");
  return kernel ? digest_of(encode(*kernel), status.st_dev) | 1 : 0;
}

Result<> check_no_lease(std::string_view fdinfo, std::string_view name) {
  for (const auto& words : lock_lines(fdinfo)) {
    const std::string_view kind = words.at(2);
    if (kind != "FLOCK" && kind != "POSIX" && kind != "OFDLCK")
      return fail("it holds a lease on {}", name);
  }
  return {};
}

Result<std::vector<Lock>> capture_locks(const FdInfo& seen) {
  FERRY_TRY(check_no_lease(seen.info, seen.name));
  const std::string duplicate_info = FERRY_TRY(info_of_duplicate(seen));
  std::vector<Lock> locks;
  for (const auto& words : lock_lines(seen.info)) {
    Lock lock{.kind = kind_of(words, duplicate_info),
              .exclusive = words.at(4) == "WRITE",
              .start = static_cast<std::int64_t>(leading_number(words.at(7))),
              .path = seen.name,
              .inode = seen.status.st_ino,
              .visible_to_others = seen.name.starts_with('/') &&
                                   (!is_unlinked(seen.name) || is_hidden_by_nfs(seen.name)) &&
                                   !seen.name.starts_with(scratch_mount) &&
                                   seen.name != lock_gate_path};
    if (words.at(8) != "EOF")
      lock.length = static_cast<std::int64_t>(leading_number(words[8])) - lock.start + 1;
    if (lock.needs_fence()) lock.scope = lock_scope(seen.pid, seen.number);
    locks.push_back(lock);
  }
  return locks;
}

// A write lock on a part of a file is how MPI-IO guards a read-modify-write, and a busy rank can be
// in one at every look.
void LockWatch::observe(std::span<const int> pids) {
  lasting_ = exclusive_locks_of(pids);
  std::erase_if(lasting_, [](const Held& lock) { return lock.writes_a_part; });
  for (int look = 1; look < looks_for_lasting_locks && !lasting_.empty(); ++look) {
    std::this_thread::sleep_for(timeouts::lock_sample_interval);
    const std::vector<Held> held = exclusive_locks_of(pids);
    std::erase_if(lasting_, [&](const Held& lock) { return std::ranges::count(held, lock) == 0; });
  }
}

Locking LockWatch::locking_of(std::span<const int> pids) const {
  const std::vector<Held> held = exclusive_locks_of(pids);
  if (held.empty()) return Locking::none;
  const auto lasts = [this](const Held& lock) { return std::ranges::count(lasting_, lock) > 0; };
  return std::ranges::all_of(held, lasts) ? Locking::lasting : Locking::passing;
}

Result<bool> has_contended_lock(std::span<const int> pids) {
  const std::vector<LockWatch::Held> held = exclusive_locks_of(pids);
  const std::set<std::string> awaited = FERRY_TRY(recently_awaited_files());
  return std::ranges::any_of(held, [&](const auto& lock) { return awaited.contains(lock.file); });
}

void add_lock_call(Calls& calls, int number, const Lock& lock, short type) {
  const std::string purpose = fmt::format("{} {}", type == F_UNLCK ? "unlock" : "lock", lock.path);
  if (lock.kind == Lock::Kind::flock) {
    const int operation = type == F_UNLCK ? LOCK_UN : type == F_WRLCK ? LOCK_EX : LOCK_SH;
    return calls.add(purpose, SYS_flock, number, operation | LOCK_NB);
  }
  const struct flock range{type, SEEK_SET, lock.start, lock.length};
  calls.add(purpose, SYS_fcntl, number, lock.kind == Lock::Kind::of_process ? F_SETLK : F_OFD_SETLK,
            calls.place(range));
}

Result<> set_lock(Tracee& tracee, int number, const Lock& lock, short type) {
  Calls calls(tracee);
  add_lock_call(calls, number, lock, type);
  FERRY_TRY(calls.run());
  return {};
}

Result<bool> downgrade_visible_locks(Tracee& frozen, const std::vector<Descriptor>& descriptors) {
  bool any = false;
  for (const Descriptor& descriptor : descriptors) {
    for (const Lock& lock : descriptor.locks) {
      if (!lock.needs_fence()) continue;
      const bool is_shared = set_lock(frozen, descriptor.number, lock, F_RDLCK).has_value();
      if (!is_shared) FERRY_TRY(set_lock(frozen, descriptor.number, lock, F_UNLCK));
      any |= is_shared;
    }
  }
  return any;
}

Result<bool> release_visible_locks(Tracee& frozen, const std::vector<Descriptor>& descriptors) {
  Calls calls(frozen);
  bool any = false;
  for (const Descriptor& descriptor : descriptors) {
    for (const Lock& lock : descriptor.locks) {
      if (lock.visible_to_others) add_lock_call(calls, descriptor.number, lock, F_UNLCK);
      any |= lock.visible_to_others;
    }
  }
  if (any) FERRY_TRY(calls.run());
  return any;
}

}  // namespace ferry::image
