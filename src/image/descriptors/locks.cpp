#include "image/descriptors/locks.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// An NFS server keeps the locks of a machine that has gone silent for 90 s.
constexpr Duration lock_timeout = 120s;
constexpr std::int64_t guarded_bytes_max = 64 * kibibyte;

// "lock: 1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF", in words.
std::vector<std::vector<std::string_view>> lock_lines(std::string_view info) {
  std::vector<std::vector<std::string_view>> lines;
  for (const std::string_view line : lines_of(info)) {
    if (line.starts_with("lock:")) lines.push_back(words_of(line));
  }
  return lines;
}

// The start of the locked bytes, and how many there are.
std::uint64_t digest_guarded(const std::string& link, const Lock& lock) {
  const Fd file(open(link.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  const std::int64_t rest = std::max(0L, status.st_size - lock.start);
  const std::int64_t size = lock.length == 0 ? rest : lock.length;
  Bytes bytes(std::min(size, guarded_bytes_max));
  if (pread(file.get(), bytes.data(), bytes.size(), lock.start) < 0) return 0;
  return digest_of(bytes, size);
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
  if (digest_guarded(link, lock) == lock.guarded) return {};
  return fail("another process changed {} while its lock passed between hosts", name);
}

}  // namespace

Result<std::vector<Lock>> capture_locks(const Sighting& seen) {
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
    lock.guarded = digest_guarded(seen.link, lock);
    locks.push_back(lock);
  }
  return locks;
}

Result<Locking> locking_of(int pid) {
  std::vector<std::string> files;
  for (const int number : FERRY_TRY(list_proc(pid, "fdinfo"))) {
    const std::string info = read_proc(pid, fmt::format("fdinfo/{}", number)).value_or("");
    for (const auto& words : lock_lines(info)) files.emplace_back(words.at(6));
  }
  if (files.empty()) return Locking::none;
  const std::string all = FERRY_TRY(read_file("/proc/locks"));
  for (const std::string_view line : lines_of(all)) {
    const auto words = words_of(line);  // a waiter's has "->" for its second
    if (words.size() > 6 && words[1] == "->" && std::ranges::count(files, words[6]) > 0)
      return Locking::disputed;
  }
  return Locking::undisputed;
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
