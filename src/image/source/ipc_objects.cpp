#include "image/source/ipc_objects.h"

#include <fcntl.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// The kind in words, or nothing if the object is gone.
std::string_view describe(SystemVKind kind, int id) {
  const auto exists = [](int result) { return result >= 0 || errno == EACCES; };
  msqid_ds queue{};
  shmid_ds memory{};
  switch (kind) {
    case SystemVKind::semaphores:
      return exists(semctl(id, 0, GETVAL)) ? "semaphore set" : "";
    case SystemVKind::queue:
      return exists(msgctl(id, IPC_STAT, &queue)) ? "message queue" : "";
    case SystemVKind::memory:
      return exists(shmctl(id, IPC_STAT, &memory)) ? "shared memory segment" : "";
  }
  return "";
}

// Nothing if the object is gone.
std::string describe(const std::string& note) {
  const std::string key = note.substr(1);
  if (note.front() == posix_queue_letter) {
    const Fd queue(
        static_cast<int>(syscall(SYS_mq_open, key.c_str() + 1, O_RDONLY | O_CLOEXEC, 0, nullptr)));
    return queue || errno != ENOENT ? fmt::format("POSIX message queue {}", key) : "";
  }
  const auto id = static_cast<int>(leading_number(key));
  const std::string_view kind = describe(static_cast<SystemVKind>(note.front()), id);
  return kind.empty() ? "" : fmt::format("System V {} with the id {}", kind, id);
}

std::string find_object(int pid) {
  std::error_code error;
  std::filesystem::directory_iterator note(seen_by(pid, ipc_notes_directory), error);
  for (; !error && note != decltype(note)(); note.increment(error)) {
    const std::string target = read_link(note->path()).value_or("");
    if (std::string object = target.size() < 2 ? "" : describe(target); !object.empty())
      return object;
  }
  return "";
}

}  // namespace

Result<> check_no_ipc_objects(int pid, const AcceptedLosses& accepted) {
  const std::string object = find_object(pid);
  if (object.empty()) return {};
  return accepted.check(Loss::ipc_objects, "it uses the {}, which stays on its node", object);
}

Result<> check_no_ipc_objects(const NeighbourRank& neighbour, const AcceptedLosses& accepted) {
  const std::string object = find_object(neighbour.pid);
  if (object.empty()) return {};
  return accepted.check(Loss::ipc_objects,
                        "rank {} may share the {} with it, which stays on its node", neighbour.rank,
                        object);
}

}  // namespace ferry::image
