// Preloaded into the program: sem_open gives one address for a semaphore that is open already. The
// C library knows those by the raw device and inode of their files, which a move changes.
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "image/files/notes.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/state.h"

using namespace ferry::image;

namespace {

// The C library counts each of these as opened once.
struct OpenSemaphore {
  sem_t* address = nullptr;
  std::size_t name_hash = 0;
  std::size_t open_count = 0;
  OpenSemaphore* next = nullptr;
};

constinit OpenSemaphore* open_semaphores = nullptr;
constinit std::mutex list_mutex;

[[gnu::constructor]] void lock_for_forks() {
  const auto unlock = [] { list_mutex.unlock(); };
  pthread_atfork([] { list_mutex.lock(); }, unlock, unlock);
}

// Zeros if the kernel does not tell.
FileId file_mapped_at(const sem_t* address) {
  FILE* const maps = std::fopen("/proc/self/maps", "re");
  if (maps == nullptr) return {};
  void* start = nullptr;
  unsigned high = 0;
  unsigned low = 0;
  unsigned long inode = 0;
  while (start != address &&
         std::fscanf(maps, "%p-%*x %*s %*x %x:%x %lu%*[^\n]", &start, &high, &low, &inode) == 4) {
  }
  std::ignore = std::fclose(maps);
  return start == address ? FileId{makedev(high, low), inode} : FileId{};
}

bool is_same_semaphore(const sem_t* one, const sem_t* other) {
  while (one != other) {
    const std::uint64_t moves = move_count();
    const FileId file = file_mapped_at(one);
    const bool is_same = file.inode != 0 && file == file_mapped_at(other);
    if (moves == move_count()) return is_same;
  }
  return true;
}

sem_t* count_open(sem_t* opened, std::string_view name) {
  const KeptErrno kept;
  while (name.starts_with('/')) name.remove_prefix(1);
  const std::size_t name_hash = note_hash(name);
  const std::scoped_lock lock(list_mutex);
  for (OpenSemaphore* known = open_semaphores; known != nullptr; known = known->next) {
    if (known->name_hash != name_hash || !is_same_semaphore(known->address, opened)) continue;
    FERRY_NEXT(sem_close)(opened);
    ++known->open_count;
    return known->address;
  }
  if (void* const room = std::malloc(sizeof(OpenSemaphore)))
    open_semaphores = new (room) OpenSemaphore{opened, name_hash, 1, open_semaphores};
  return opened;
}

// Whether it stays open.
bool count_close(const sem_t* address) {
  const std::scoped_lock lock(list_mutex);
  OpenSemaphore** link = &open_semaphores;
  while (*link != nullptr && (*link)->address != address) link = &(*link)->next;
  if (*link == nullptr) return false;
  if (--(*link)->open_count > 0) return true;
  std::free(std::exchange(*link, (*link)->next));
  return false;
}

}  // namespace

#pragma GCC visibility push(default)

sem_t* sem_open(const char* name, int flags, ...) noexcept {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  const unsigned value = (flags & O_CREAT) != 0 ? va_arg(rest, unsigned) : 0;
  va_end(rest);
  sem_t* const opened = FERRY_NEXT(sem_open)(name, flags, mode, value);
  return opened == SEM_FAILED ? opened : count_open(opened, name);
}

int sem_close(sem_t* semaphore) noexcept {
  return count_close(semaphore) ? 0 : FERRY_NEXT(sem_close)(semaphore);
}

#pragma GCC visibility pop
