#include "image/copy_marks.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <thread>

#include "base/timeouts/moves.h"
#include "image/files/notes.h"
#include "image/keeper/copy_marks.h"
#include "image/proc.h"

namespace ferry::image {

void mark_released(int keeper_pid) {
  unlink(seen_by(keeper_pid, keeper::unreleased_path).c_str());
}

void mark_retired(int keeper_pid) {
  unlink(seen_by(keeper_pid, keeper::host_name_path).c_str());
  const Result<Fd> senders = open_file(seen_by(keeper_pid, guest_mount), O_RDONLY | O_DIRECTORY);
  const Instant limit = Clock::now() + timeouts::neighbours_signal;
  while (senders && flock(senders->get(), LOCK_EX | LOCK_NB) != 0 && Clock::now() < limit)
    std::this_thread::sleep_for(timeouts::neighbours_signal_poll_interval);
}

}  // namespace ferry::image
