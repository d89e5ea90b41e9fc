// Descriptors of every kind, in numbered slots. No operation on them blocks.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "interpreter.h"

// How much a pipe or socket holds is unspecified, so they are never filled.
enum { channel_write_bytes_max = 200, transfer_bytes_max = 4 << 20 };

// F_GETFL also shows how the file was found, as with O_DIRECTORY. POSIX leaves those bits open.
enum { status_flags = O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DIRECT | O_NOATIME | O_PATH };

static struct {
  bool open;
  int descriptor;
  DescriptorKind kind;
  struct stat at_open;  // a runtime keeps this to know the file again, as libgfortran does
  bool awaits_name;     // it is from O_TMPFILE
} table[slots];

static char buffer[transfer_bytes_max];

// Only the process that has opened such a file knows whether it has had a name.
AFTER_FORK {
  for (int slot = 0; slot < slots; slot++) table[slot].awaits_name = false;
}

int descriptor_in(long slot) {
  return table[slot].open ? table[slot].descriptor : -1;
}

static int descriptor(int index) {
  return descriptor_in(number(index));
}

static int file(int index) {
  return table[number(index)].kind == kind_file ? descriptor(index) : -1;
}

// The links to other ranks come and go, and take the lowest numbers.
void keep_descriptor(long slot, int opened, DescriptorKind kind) {
  if (say_result(opened > 0 && getenv("HAS_PEERS") ? 0 : opened) < 0) return;
  if (table[slot].open && table[slot].descriptor != opened) close(table[slot].descriptor);
  table[slot].open = true;
  table[slot].descriptor = opened;
  table[slot].kind = kind;
  table[slot].awaits_name = false;
  fstat(opened, &table[slot].at_open);
}

bool is_same_file(const struct stat* one, const struct stat* other) {
  return one->st_dev == other->st_dev && one->st_ino == other->st_ino;
}

static bool is_open_in(int slot, const struct stat* status) {
  return table[slot].open && table[slot].kind == kind_file &&
         is_same_file(status, &table[slot].at_open);
}

void say_slots_of(const struct stat* status) {
  for (int slot = 0; slot < slots; slot++) {
    if (is_open_in(slot, status)) say(" is-slot-%d", slot);
  }
}

static int readiness(int of) {
  struct pollfd wanted = {of, POLLIN | POLLOUT, 0};
  poll(&wanted, 1, 0);
  return wanted.revents;
}

// This sees the POSIX locks of every process, its own too. Which lock it meets is unspecified.
static bool meets_lock(int of, short type) {
  struct flock whole = {.l_type = type};
  return fcntl(of, F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK;
}

static void say_descriptor(long slot) {
  const int of = descriptor_in(slot);
  struct stat status;
  if (say_failure(fstat(of, &status) != 0)) return;
  say(" flags=%o cloexec=%d", fcntl(of, F_GETFL) & status_flags, fcntl(of, F_GETFD));
  say(" ready=%x", readiness(of));
  if (table[slot].kind != kind_file) return;
  if (S_ISREG(status.st_mode)) say(" offset=%ld", lseek(of, 0, SEEK_CUR));
  if (S_ISREG(status.st_mode))
    say(" locked=%d,%d", meets_lock(of, F_RDLCK), meets_lock(of, F_WRLCK));
  say_status(&status);
}

void say_descriptors(void) {
  for (int slot = 0; slot < slots; slot++) {
    if (!table[slot].open) continue;
    say("\n  descriptor in slot %d:", slot);
    say_descriptor(slot);
  }
}

OPERATION(fstat) {
  say_descriptor(number(0));
}

// A named pipe is opened for both directions, so that neither this nor a later call blocks.
static void open_in(int directory) {
  struct stat status;
  const bool is_pipe = fstatat(directory, path(1), &status, 0) == 0 && S_ISFIFO(status.st_mode);
  const int flags = is_pipe ? O_RDWR : (int)number(2);
  const int opened = directory == AT_FDCWD ? open(path(1), flags, (mode_t)number(3))
                                           : openat(directory, path(1), flags, (mode_t)number(3));
  keep_descriptor(number(0), opened, is_pipe ? kind_channel : kind_file);
  if (opened >= 0) table[number(0)].awaits_name = (flags & O_TMPFILE) == O_TMPFILE;
}

OPERATION(open) {
  open_in(AT_FDCWD);
}
OPERATION(openat) {
  open_in(file(4));
}
OPERATION(memfd_create) {
  keep_descriptor(number(0), memfd_create("data", 0), kind_file);
}

// Under its final name, or under none if that is "-".
OPERATION(mkstemp) {
  char name[PATH_MAX];
  snprintf(name, sizeof name, "%s/tmpXXXXXX", path(1));
  const int opened = mkstemp(name);
  keep_descriptor(number(0), opened, kind_file);
  if (opened >= 0 && (word_is(2, "-") || say_result(rename(name, path(2))) != 0)) unlink(name);
}

OPERATION(close) {
  say_result(close(descriptor(0)));
  table[number(0)].open = false;
}

OPERATION(dup) {
  keep_descriptor(number(0), fcntl(descriptor(1), F_DUPFD, number(2)), table[number(1)].kind);
}

OPERATION(dup2) {
  keep_descriptor(number(0), dup2(descriptor(1), descriptor(0)), table[number(1)].kind);
}

OPERATION(fcntl) {
  say_result(fcntl(descriptor(0), (int)number(1), number(2)));
}

static void say_data(ssize_t bytes) {
  if (say_result(bytes) > 0) say(" %lx", digest(0, buffer, bytes));
}

OPERATION(read) {
  if (!(readiness(descriptor(0)) & (POLLIN | POLLHUP))) return say(" would block");
  say_data(read(descriptor(0), buffer, number(1)));
}

OPERATION(write) {
  const DescriptorKind kind = table[number(0)].kind;
  const size_t bytes = kind == kind_channel ? number(1) % channel_write_bytes_max : number(1);
  if (kind == kind_event) return (void)say_result(eventfd_write(descriptor(0), bytes % 5));
  fill(buffer, bytes, number(2));
  say_result(write(descriptor(0), buffer, bytes));
}

OPERATION(pread) {
  say_data(pread(file(0), buffer, number(1), number(2)));
}

OPERATION(pwrite) {
  fill(buffer, number(1), number(3));
  say_result(pwrite(file(0), buffer, number(1), number(2)));
}

// An offset in a directory is an opaque value.
static int regular_file(int index) {
  return S_ISREG(table[number(index)].at_open.st_mode) ? file(index) : -1;
}

OPERATION(lseek) {
  say_result(lseek(regular_file(0), number(1), (int)number(2)));
}
OPERATION(ftruncate) {
  say_result(ftruncate(file(0), number(1)));
}
OPERATION(fallocate) {
  say(" %d", posix_fallocate(file(0), number(1), number(2)));
}
OPERATION(fdatasync) {
  say_result(fdatasync(file(0)));
}
OPERATION(fchmod) {
  say_result(fchmod(regular_file(0), number(1)));
}
OPERATION(fchdir) {
  say_result(fchdir(file(0)));
}
OPERATION(sendfile) {
  say_result(sendfile(regular_file(0), regular_file(1), NULL, number(2)));
}

OPERATION(futimens) {
  const struct timespec times[2] = {{number(1), 0}, {number(1), number(2)}};
  say_result(futimens(regular_file(0), times));
}

static const char* name_in_proc(int of) {
  static char name[64];
  snprintf(name, sizeof name, "/proc/self/fd/%d", of);
  return name;
}

int slot_to_map(long slot, bool opens_anew) {
  const int of = table[slot].kind == kind_file && S_ISREG(table[slot].at_open.st_mode)
                     ? descriptor_in(slot)
                     : -1;
  return opens_anew ? open(name_in_proc(of), fcntl(of, F_GETFL) & O_ACCMODE) : dup(of);
}

// No call tells whether the kernel would refuse to name a deleted file, so ferry cannot keep that.
OPERATION(link_descriptor) {
  if (!table[number(0)].awaits_name) return;
  const char* name = name_in_proc(regular_file(0));
  if (say_result(linkat(AT_FDCWD, name, AT_FDCWD, path(1), AT_SYMLINK_FOLLOW)) == 0)
    table[number(0)].awaits_name = false;
}

OPERATION(flock) {
  say_result(flock(regular_file(0), (int)number(1) | LOCK_NB));
}

OPERATION(lock) {
  struct flock range = {.l_type = (short)number(2), .l_start = number(3), .l_len = number(4)};
  say_result(fcntl(regular_file(0), (int)number(1), &range));
}

static void probe_locks(void) {
  const int other = open(name_in_proc(regular_file(0)), O_RDONLY);
  if (say_failure(other < 0)) return;
  for (int start = 0; start < 40; start += 10) {
    struct flock range = {.l_type = F_WRLCK, .l_start = start, .l_len = 1};
    fcntl(other, F_GETLK, &range);
    say(" %d", range.l_type);
  }
  say_result(flock(other, LOCK_SH | LOCK_NB));
  say_result(flock(other, LOCK_EX | LOCK_NB));
}

OPERATION(probe_locks) {
  in_child(probe_locks);
}

static void keep_pair(int result, const int ends[2]) {
  if (say_failure(result != 0)) return;
  keep_descriptor(number(0), ends[0], kind_channel);
  keep_descriptor(number(1), ends[1], kind_channel);
}

OPERATION(pipe) {
  int ends[2];
  keep_pair(pipe2(ends, (int)number(2)), ends);
}

OPERATION(socketpair) {
  int ends[2];
  keep_pair(socketpair(AF_UNIX, (int)number(2), 0, ends), ends);
}

OPERATION(shutdown) {
  say_result(shutdown(descriptor(0), SHUT_WR));
}
OPERATION(eventfd) {
  keep_descriptor(number(0), eventfd(0, (int)number(1)), kind_event);
}

static int epoll_descriptor(void) {
  static int made = -1;
  return made >= 0 ? made : (made = epoll_create1(EPOLL_CLOEXEC));
}

OPERATION(epoll_ctl) {
  struct epoll_event event = {.events = number(1), .data.u32 = number(0)};
  const bool added = epoll_ctl(epoll_descriptor(), EPOLL_CTL_ADD, descriptor(0), &event) == 0;
  say_result(added ? 1 : epoll_ctl(epoll_descriptor(), EPOLL_CTL_MOD, descriptor(0), &event));
}

// The order of events is unspecified.
OPERATION(epoll_wait) {
  struct epoll_event events[64];
  uint32_t by_slot[slots] = {0};
  const long count = say_result(epoll_wait(epoll_descriptor(), events, COUNT(events), 0));
  for (int i = 0; i < count; i++) by_slot[events[i].data.u32] |= events[i].events;
  for (int slot = 0; slot < slots; slot++) say(" %x", by_slot[slot]);
}
