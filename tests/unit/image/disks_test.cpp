#include "image/local/disks.h"

#include <fcntl.h>

#include "unit/image/local_copy.h"

namespace ferry::image::local {
namespace {

TEST(Disks, ThoseOfAContainerOnThisKernelStaySharedAfterItsEnd) {
  const Disks here = must(describe_disks());
  Disks container{"another boot id", here.lock_offset + 2, here.mounts};
  const Fd top(open("/", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct flock lock{
      .l_type = F_RDLCK, .l_start = static_cast<off_t>(container.lock_offset), .l_len = 1};
  ASSERT_EQ(fcntl(top.get(), F_OFD_SETLK, &lock), 0);
  remember_kernel(container);
  lock.l_type = F_UNLCK;
  ASSERT_EQ(fcntl(top.get(), F_OFD_SETLK, &lock), 0);
  EXPECT_TRUE(unshared_points(here, container).empty());
}

TEST(Disks, ThoseOfAnotherKernelStayUnshared) {
  const Disks here = must(describe_disks());
  Disks other{"another boot id", here.lock_offset + 2, here.mounts};
  remember_kernel(other);
  EXPECT_FALSE(unshared_points(here, other).empty());
}

}  // namespace
}  // namespace ferry::image::local
