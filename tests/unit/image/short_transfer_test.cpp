// Which short writes are continued after a freeze.
#include "image/threads/short_transfer.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "image/borrow.h"
#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

// For a thread of this process that has stopped as write() returned 10 of 100 bytes.
bool is_continued(const Fd& descriptor) {
  Registers registers{};
  registers.orig_rax = SYS_write;
  registers.rax = 10;
  registers.rdi = descriptor.get();
  registers.rdx = 100;
  Trampoline record{.size_bytes = sizeof record};  // as after an earlier stop
  registers.rbx = reinterpret_cast<Address>(&record);
  registers.rip = stub::after_trampoline_call;
  Tracee self(getpid(), must(RemoteMemory::open(getpid())));
  Trampolines trampolines(self);
  must(
      continue_transfer({self.memory(), must(open_pidfd(getpid())).get(), registers, trampolines}));
  return registers.rax != 10;
}

// Only a limit cuts it short, and at the size limit its rest would raise SIGXFSZ.
TEST(ShortWrite, ToAFileIsNotContinued) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(is_continued(must(open_file(directory.path + "/file", O_WRONLY | O_CREAT))));
}

TEST(ShortWrite, ToAPipeIsContinued) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd reader(ends[0]);
  EXPECT_TRUE(is_continued(Fd(ends[1])));
}

}  // namespace
}  // namespace ferry::image
