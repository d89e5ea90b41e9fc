// Which short writes are continued after a freeze.
#include "image/threads/short_transfer.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "image/borrow.h"
#include "unit/image/moving.h"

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

// The writer cannot stop while the reader holds the pipe's lock. The reader waits for a page, as it
// would for a slow disk.
TEST(ShortWrite, OfAThreadThatStopsTooLateIsContinued) {
  if (!Fd(static_cast<int>(syscall(SYS_userfaultfd, 0))))
    GTEST_SKIP() << "no userfaultfd for the kernel's faults";
  Hosted hosted = python(R"(
import struct
reader, writer = os.pipe()
if os.fork(): sys.exit(print(os.write(writer, bytes(1 << 20))))
os.close(writer)
page = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE)
start = ctypes.addressof(ctypes.c_char.from_buffer(page))
faults = ctypes.CDLL(None).syscall(323, 0)
fcntl.ioctl(faults, 0xc018aa3f, struct.pack('3Q', 0xaa, 0, 0))  # UFFDIO_API
fcntl.ioctl(faults, 0xc020aa00, struct.pack('4Q', start, 4096, 1, 0))  # UFFDIO_REGISTER
threading.Thread(target=os.readv, args=(reader, [page])).start()
os.read(faults, 32)
ready(); input()
os.close(faults)
while os.read(reader, 4096): pass)");
  for (int stops = 0; stops < 2; ++stops)
    EXPECT_THAT(error_of(Checkpointer(*hosted.process).stop()), testing::HasSubstr("did not stop"));
  EXPECT_EQ(finish(hosted), "1048576\n");
}

}  // namespace
}  // namespace ferry::image
