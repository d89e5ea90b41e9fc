#include "image/local/old_version.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/files/sync.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/local/spool.h"
#include "image/local/tree_sender.h"

namespace ferry::image::local {
namespace {

Result<> copy_old_version(int file, const Status& status, int copy, const std::string& name) {
  WriteBehind behind(copy);
  const auto copy_block = [&](const Block& block) -> Result<> {
    for (const Extent data : block.data) {
      if (lseek(copy, data.start, SEEK_SET) < 0 || !behind.add(data.size()))
        return fail_errno("cannot copy {}", name);
      FERRY_TRY(write_all(copy, block.bytes.subspan(data.start - block.offset, data.size())));
    }
    return {};
  };
  const auto size = static_cast<off_t>(status.size);
  FERRY_TRY(read_blocks(file, {0, size}, name, copy_block));
  const std::array times{to_timespec(status.accessed), to_timespec(status.times.modified)};
  if ((geteuid() == 0 && fchown(copy, status.owner, status.group) != 0) ||
      ftruncate(copy, size) != 0 || fchmod(copy, status.mode & ACCESSPERMS) != 0 ||
      futimens(copy, times.data()) != 0 || fsync(copy) != 0)
    return fail_errno("cannot copy {}", name);
  return {};
}

}  // namespace

Result<OldVersion> OldVersion::put_in_place_of(int file, const Status& status,
                                               const std::string& path, std::uint64_t new_size) {
  const std::uint64_t growth = new_size - std::min(new_size, status.size);
  if (is_in_memory(file) || free_bytes_at(file) < 2 * status.allocated_bytes + growth)
    return OldVersion();
  OldVersion old;
  old.directory_ = open_guarded(directory_of(path), O_RDONLY | O_DIRECTORY).value_or(Fd());
  old.path_ = path;
  old.hidden_name_ = make_hidden_name();
  const Fd copy =
      open_below(old.directory_.get(), old.hidden_name_, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR);
  if (!copy) return OldVersion();
  FERRY_TRY(copy_old_version(file, status, copy.get(), path));
  if (!old.exchange()) return OldVersion();  // as for a mount point, or another user's file in /tmp
  if (fsync(old.directory_.get()) != 0) return fail_errno("cannot write {}", path);
  return old;
}

OldVersion::~OldVersion() {
  if (directory_) unlinkat(directory_.get(), hidden_name_.c_str(), 0);
}

Result<> OldVersion::exchange() {
  const std::string name(last_name_of(path_));
  if (renameat2(directory_.get(), hidden_name_.c_str(), directory_.get(), name.c_str(),
                RENAME_EXCHANGE) != 0)
    return fail_errno("cannot rename {}", path_);
  return {};
}

Result<> OldVersion::give_way_to(int file) {
  if (fsync(file) != 0) return fail_errno("cannot write out {}", path_);
  return take_name_again();
}

Result<> OldVersion::take_name_again() {
  if (!directory_) return {};
  FERRY_TRY(exchange());
  return fsync(directory_.get()) == 0 ? Result<>() : fail_errno("cannot write out {}", path_);
}

}  // namespace ferry::image::local
