#include "image/local/remounts.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <unistd.h>

namespace ferry::image::local {
namespace {

Mount as_writable(Mount mount) {
  mount.is_writable = true;
  return mount;
}

}  // namespace

// The table is always readable, so only an edge tells of a change.
Remounts::Remounts()
    : table_(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)),
      events_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event change{.events = EPOLLIN | EPOLLET};
  epoll_ctl(events_.get(), EPOLL_CTL_ADD, table_.get(), &change);
  update();
}

void Remounts::update() {
  epoll_event change{};
  epoll_wait(events_.get(), &change, 1, 0);
  Result<Mounts> mounts = read_mounts(getpid());
  if (!mounts) return;
  undo(*mounts);
  std::erase_if(*mounts, std::not_fn(&Mount::is_writable));
  const std::scoped_lock lock(mutex_);
  once_writable_ = {mounts->begin(), mounts->end()};
}

void Remounts::undo(Mounts& mounts) const {
  const std::scoped_lock lock(mutex_);
  for (Mount& mount : mounts) mount.is_writable |= once_writable_.contains(as_writable(mount));
}

}  // namespace ferry::image::local
