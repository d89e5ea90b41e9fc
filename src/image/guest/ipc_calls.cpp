// Preloaded into the program: the calls that find an object of the node by a key or a name, or use
// one by its id. The kernel does not show which of them a process knows, so each gets a note.
#include <fcntl.h>
#include <mqueue.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <cstdarg>

#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/note_text.h"

using namespace ferry::image;

namespace {

// The kernel's table has this many places, and an id modulo this is the object's place in it.
constexpr int ipc_places = 32768;

void replace_note(char letter, std::uint64_t place, const Path& target) {
  const KeptErrno kept;
  if (syscall(SYS_mkdir, ipc_notes_directory, S_IRWXU) != 0 && errno == ENOENT) return;
  const auto note = ShortPath().append("{}/{}{}", ipc_notes_directory, letter, place);
  if (Path old; old.read_link(note.c_str()) && old.view() != target.view())
    syscall(SYS_unlink, note.c_str());
  write_note(note, target);
}

int noting(SystemVKind kind, int id) {
  const auto letter = static_cast<char>(kind);
  if (id >= 0) replace_note(letter, id % ipc_places, Path().append("{}{}", letter, id));
  return id;
}

// An id that is out of date must not replace the note of the object that has its place now.
bool exists(SystemVKind kind, int id) {
  const KeptErrno kept;
  msqid_ds queue{};
  shmid_ds memory{};
  const long result = kind == SystemVKind::semaphores ? syscall(SYS_semctl, id, 0, GETVAL)
                      : kind == SystemVKind::queue    ? syscall(SYS_msgctl, id, IPC_STAT, &queue)
                                                      : syscall(SYS_shmctl, id, IPC_STAT, &memory);
  return result >= 0 || errno == EACCES;
}

// The id may have come from another process. The note precedes the call, which may wait.
int using_id(SystemVKind kind, int id) {
  static std::array<std::atomic<std::uint64_t>, 64> noted;
  const std::uint64_t key = static_cast<std::uint64_t>(kind) << 32 | static_cast<unsigned>(id);
  std::atomic<std::uint64_t>& last = noted[key % noted.size()];
  if (last == key || !exists(kind, id)) return id;
  noting(kind, id);
  last = key;
  return id;
}

mqd_t noting_queue(const char* name, mqd_t queue) {
  if (queue >= 0)
    replace_note(posix_queue_letter, note_hash(name),
                 Path().append("{}{}", posix_queue_letter, name));
  return queue;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// The C library's own would not see the numbers that the file had before a move.
key_t ftok(const char* path, int project) noexcept {
  struct stat status{};
  if (stat(path, &status) != 0) return -1;
  return static_cast<key_t>((project & 0xffU) << 24 | (status.st_dev & 0xff) << 16 |
                            (status.st_ino & 0xffff));
}

int semget(key_t key, int count, int flags) noexcept {
  return noting(SystemVKind::semaphores, FERRY_NEXT(semget)(key, count, flags));
}

int msgget(key_t key, int flags) noexcept {
  return noting(SystemVKind::queue, FERRY_NEXT(msgget)(key, flags));
}

int shmget(key_t key, size_t bytes, int flags) noexcept {
  return noting(SystemVKind::memory, FERRY_NEXT(shmget)(key, bytes, flags));
}

int semop(int id, sembuf* operations, size_t count) noexcept {
  return FERRY_NEXT(semop)(using_id(SystemVKind::semaphores, id), operations, count);
}

int semtimedop(int id, sembuf* operations, size_t count, const timespec* timeout) noexcept {
  return FERRY_NEXT(semtimedop)(using_id(SystemVKind::semaphores, id), operations, count, timeout);
}

// The commands that list the node's objects take no id. A fourth argument is one register.
int semctl(int id, int semaphore, int command, ...) noexcept {
  va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  if (command != IPC_INFO && command <= SETALL) using_id(SystemVKind::semaphores, id);
  return FERRY_NEXT(semctl)(id, semaphore, command, argument);
}

int msgsnd(int id, const void* message, size_t bytes, int flags) {
  return FERRY_NEXT(msgsnd)(using_id(SystemVKind::queue, id), message, bytes, flags);
}

ssize_t msgrcv(int id, void* message, size_t bytes, long type, int flags) {
  return FERRY_NEXT(msgrcv)(using_id(SystemVKind::queue, id), message, bytes, type, flags);
}

void* shmat(int id, const void* address, int flags) noexcept {
  return FERRY_NEXT(shmat)(using_id(SystemVKind::memory, id), address, flags);
}

mqd_t mq_open(const char* name, int flags, ...) noexcept {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(rest, mode_t) : 0;
  mq_attr* const attributes = (flags & O_CREAT) != 0 ? va_arg(rest, mq_attr*) : nullptr;
  va_end(rest);
  return noting_queue(name, FERRY_NEXT(mq_open)(name, flags, mode, attributes));
}

mqd_t __mq_open_2(const char* name, int flags) noexcept {
  return noting_queue(name, FERRY_NEXT(__mq_open_2)(name, flags));
}
}
#pragma GCC visibility pop
