#include "image/files/write_errors.h"

#include <fcntl.h>
#include <unistd.h>

namespace ferry::image {

// After any fsync() that has failed, NFS lets the writer's close() succeed. A close() reports the
// error and leaves it pending, so that comes first.
void WriteErrors::sync(const File& file, int descriptor) {
  const bool failed =
      file.networked ? (close(dup(descriptor)) != 0 && errno != EBADF) || fsync(descriptor) != 0
                     : sync_file_range(descriptor, 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
                           (errno == EIO || errno == ENOSPC);
  if (failed) error_numbers_[{file.device, file.stamp.inode}] = errno;
}

Result<> WriteErrors::check(const std::vector<File>& files, const AcceptedLosses& accepted) {
  const std::map<Inode, int> known = std::exchange(error_numbers_, {});
  Result<> outcome;
  for (const File& file : files) {
    const auto error = known.find({file.device, file.stamp.inode});
    if (error == known.end() || !file.written) continue;
    error_numbers_.insert(*error);
    outcome = accepted.check(Loss::write_errors,
                             "a write to {} has failed ({}), and after a move it would not hear of "
                             "that; it can move once it has closed the file",
                             file.path, std::strerror(error->second));
  }
  return outcome;
}

}  // namespace ferry::image
