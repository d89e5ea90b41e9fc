#include "image/descriptors/locks.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "image/proc.h"
#include "image/threads/clocks.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// An NFS server keeps the locks of a machine that has gone silent for 90 s.
constexpr Duration lock_timeout = 120s;

// A larger file that is locked as a whole is guarded by its size and time.
constexpr std::int64_t digested_file_bytes_max = 64 * mebibyte;

constexpr int looks_for_lasting_locks = 20;

// "lock: 1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF", in words.
std::vector<std::vector<std::string_view>> lock_lines(std::string_view info) {
  std::vector<std::vector<std::string_view>> lines;
  for (const std::string_view line : lines_of(info)) {
    if (line.starts_with("lock:")) lines.push_back(words_of(line));
  }
  return lines;
}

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
    const bool blank = std::ranges::count(buffer, std::byte{}) == std::ssize(buffer);
    if (!blank) digest = digest_of(buffer, digest + done);
  }
  return digest;
}

// A write within the same tick of the file system's clock would leave the time as it is, so that
// tick is waited out. Lustre's lasts a second.
Result<std::uint64_t> digest_stamp(int file) {
  struct stat status{};
  fdatasync(file);
  if (fstat(file, &status) != 0) return fail_errno("cannot look at a locked file");
  std::this_thread::sleep_for(status.st_mtim.tv_nsec == 0 ? 1010ms : 10ms);
  return digest_of(encode(to_duration(status.st_mtim)), status.st_size);
}

// Others may write beside a locked part, so there the file's time says nothing.
Result<std::uint64_t> digest_guarded(const std::string& link, const Lock& lock) {
  struct stat status{};
  if (stat(link.c_str(), &status) != 0) return fail_errno("cannot look at a locked file");
  if (!S_ISREG(status.st_mode)) return 0;
  const Fd file = FERRY_TRY(open_file(link, O_RDONLY));
  // Opening has made a networked file system fetch the size afresh.
  if (fstat(file.get(), &status) != 0) return fail_errno("cannot look at a locked file");
  const bool whole = lock.start == 0 && lock.length == 0;
  if (whole && status.st_size > digested_file_bytes_max) return digest_stamp(file.get());
  if (lock.length != 0) return digest_range(file.get(), lock.start, lock.length);
  const std::int64_t rest = std::max(0L, status.st_size - lock.start);
  return rest + FERRY_TRY(digest_range(file.get(), lock.start, rest));
}

std::vector<LockWatch::Held> locks_held_by(int pid) {
  std::vector<LockWatch::Held> held;
  for (const int number : list_proc(pid, "fdinfo").value_or(std::vector<int>())) {
    const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
    for (const auto& words : lock_lines(info)) {
      held.push_back({std::string(words.at(6)),
                      fmt::format("{} {} {} {}", words[2], words[4], words.at(7), words.at(8)),
                      words[4] == "WRITE" && words[8] != "EOF"});
    }
  }
  return held;
}

Result<> try_lock(Tracee& blank, int number, const Lock& lock) {
  Calls calls(blank);
  if (lock.kind == Lock::Kind::flock) {
    calls.add("lock", SYS_flock, number, (lock.exclusive ? LOCK_EX : LOCK_SH) | LOCK_NB);
  } else {
    const struct flock range{static_cast<short>(lock.exclusive ? F_WRLCK : F_RDLCK), SEEK_SET,
                             lock.start, lock.length};
    calls.add("lock", SYS_fcntl, number,
              lock.kind == Lock::Kind::of_process ? F_SETLK : F_OFD_SETLK, calls.place(range));
  }
  return calls.run().map([](auto) {});
}

Result<> take_lock(Tracee& blank, int number, const Lock& lock, Instant deadline) {
  const std::string link = proc_path(blank.pid(), fmt::format("fd/{}", number));
  const std::string name = FERRY_TRY(read_link(link));
  for (Duration pause = 100us;; pause = std::min<Duration>(2 * pause, 10ms)) {
    const Result<> taken = try_lock(blank, number, lock);
    if (taken) break;
    const bool busy = taken.error().error_number == EAGAIN || taken.error().error_number == EACCES;
    if (!busy || Clock::now() > deadline) return fail("{}: {}", name, taken.error().message);
    std::this_thread::sleep_for(pause);
  }
  if (FERRY_TRY(digest_guarded(link, lock)) == lock.guarded) return {};
  return fail("another process changed {} while its lock passed between hosts", name);
}

}  // namespace

Result<std::vector<Lock>> capture_locks(const Sighting& seen, bool frozen) {
  std::vector<Lock> locks;
  for (const auto& words : lock_lines(seen.info)) {
    const std::string_view kind = words.at(2);
    if (kind != "FLOCK" && kind != "POSIX" && kind != "OFDLCK")
      return fail("it holds a lease on {}", seen.name);
    Lock lock{.kind = kind == "FLOCK"   ? Lock::Kind::flock
                      : kind == "POSIX" ? Lock::Kind::of_process
                                        : Lock::Kind::of_description,
              .exclusive = words.at(4) == "WRITE",
              .start = static_cast<std::int64_t>(leading_number(words.at(7)))};
    if (words.at(8) != "EOF")
      lock.length = static_cast<std::int64_t>(leading_number(words[8])) - lock.start + 1;
    if (frozen) lock.guarded = FERRY_TRY(digest_guarded(seen.link, lock));
    locks.push_back(lock);
  }
  return locks;
}

// A write lock on a part of a file is how MPI-IO guards a read-modify-write, and a busy rank can be
// in one at every look.
void LockWatch::observe(int pid) {
  lasting_ = locks_held_by(pid);
  std::erase_if(lasting_, [](const Held& lock) { return lock.writes_a_part; });
  for (int look = 1; look < looks_for_lasting_locks && !lasting_.empty(); ++look) {
    std::this_thread::sleep_for(1ms);
    const std::vector<Held> held = locks_held_by(pid);
    std::erase_if(lasting_, [&](const Held& lock) { return std::ranges::count(held, lock) == 0; });
  }
}

Locking LockWatch::locking_of(int pid) const {
  const std::vector<Held> held = locks_held_by(pid);
  if (held.empty()) return Locking::none;
  const auto lasts = [this](const Held& lock) { return std::ranges::count(lasting_, lock) > 0; };
  return std::ranges::all_of(held, lasts) ? Locking::lasting : Locking::passing;
}

Result<bool> has_disputed_lock(int pid) {
  const std::vector<LockWatch::Held> held = locks_held_by(pid);
  const std::string all = FERRY_TRY(read_file("/proc/locks"));
  return std::ranges::any_of(lines_of(all), [&](std::string_view line) {
    const auto words = words_of(line);  // a waiter's has "->" for its second
    return words.size() > 6 && words[1] == "->" &&
           std::ranges::count(held, words[6], &LockWatch::Held::file) > 0;
  });
}

Result<> take_locks(Tracee& blank, const std::vector<Descriptor>& descriptors) {
  const Instant deadline = Clock::now() + lock_timeout;
  for (const Descriptor& descriptor : descriptors) {
    for (const Lock& lock : descriptor.locks)
      FERRY_TRY(take_lock(blank, descriptor.number, lock, deadline));
  }
  return {};
}

}  // namespace ferry::image
