#include "image/held_file.h"

#include <fcntl.h>

#include <map>
#include <mutex>

#include "image/files/file.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// Returns the descriptor that another rank holds for the file, or else `own`.
std::shared_ptr<const Fd> find_or_add(const Inode& inode, const std::shared_ptr<const Fd>& own) {
  static std::mutex mutex;
  static std::map<Inode, std::weak_ptr<const Fd>> held;
  static std::size_t size_after_sweep = 0;
  const std::scoped_lock lock(mutex);
  if (held.size() > 2 * size_after_sweep) {
    std::erase_if(held, [](const auto& entry) { return entry.second.expired(); });
    size_after_sweep = held.size();
  }
  if (auto other = held[inode].lock()) return other;
  held[inode] = own;
  return own;
}

}  // namespace

// A rank keeps its own descriptor if the file's path does not lead to it.
HeldFile::HeldFile(Fd opened, const struct stat& status, int pid)
    : descriptor_(std::make_shared<const Fd>(std::move(opened))),
      pid_(pid),
      device_(status.st_dev),
      inode_(status.st_ino) {
  std::shared_ptr<const Fd> first = find_or_add(inode_of(status), descriptor_);
  if (first == descriptor_) return;
  std::string path = read_link(path_to(descriptor_->get())).value_or("");
  struct stat named{};
  if (stat(seen_by(pid, path).c_str(), &named) != 0 || inode_of(named) != inode_of(status)) return;
  path_ = std::move(path);
  descriptor_ = std::move(first);
}

Result<std::shared_ptr<const Fd>> HeldFile::get() const {
  if (!descriptor_) return fail("the image uses a file that the destination does not hold");
  if (path_.empty()) return descriptor_;
  Fd named(open(seen_by(pid_, path_).c_str(), O_PATH | O_CLOEXEC));
  if (!named && errno != ENOENT && errno != ENOTDIR)
    return fail_errno("the destination cannot reach {}", path_);
  struct stat status{};
  if (named && fstat(named.get(), &status) == 0 && inode_of(status) == Inode{device_, inode_})
    return std::make_shared<const Fd>(std::move(named));
  return fail_transient("{} was replaced at the destination during the move", path_);
}

}  // namespace ferry::image
