// Rank 1 registers a buffer with io_uring during the pre-copy, reads into it once its pages have
// gone ahead, and closes the ring before the freeze. The case says when, by making the files `pin`
// and `read`.
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "job.h"

enum { page = 4096, bytes = 256 << 20, pinned_pages = 64, distance = bytes / pinned_pages };

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(2000);
}

static void read_with_a_ring(char* state) {
  struct io_uring_params layout = {0};
  struct iovec buffers[pinned_pages];
  for (int i = 0; i < pinned_pages; i++) buffers[i] = (struct iovec){state + i * distance, page};
  await_file("pin");
  const int ring = syscall(SYS_io_uring_setup, pinned_pages, &layout);
  if (ring < 0 ||
      syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, buffers, pinned_pages) != 0) {
    perror("Error: no io_uring");
    MPI_Abort(MPI_COMM_WORLD, 77);
  }
  await_file("read");
  const int data = open("data", O_RDONLY), access = PROT_READ | PROT_WRITE;
  const size_t queue_bytes = layout.sq_off.array + pinned_pages * sizeof(unsigned);
  char* queue = mmap(NULL, queue_bytes, access, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe* entries =
      mmap(NULL, pinned_pages * sizeof *entries, access, MAP_SHARED, ring, IORING_OFF_SQES);
  for (int i = 0; i < pinned_pages; i++) {
    entries[i] = (struct io_uring_sqe){.opcode = IORING_OP_READ_FIXED,
                                       .fd = data,
                                       .buf_index = i,
                                       .addr = (uintptr_t)buffers[i].iov_base,
                                       .len = page};
    ((unsigned*)(queue + layout.sq_off.array))[i] = i;
  }
  __atomic_store_n((unsigned*)(queue + layout.sq_off.tail), pinned_pages, __ATOMIC_RELEASE);
  syscall(SYS_io_uring_enter, ring, pinned_pages, pinned_pages, IORING_ENTER_GETEVENTS, NULL, 0);
  munmap(queue, queue_bytes);
  munmap(entries, pinned_pages * sizeof *entries);
  close(ring);
  close(data);
}

int main(void) {
  begin();
  char* state = rank == 1 ? rewrite(bytes >> 20) : NULL;
  ready();
  if (rank == 1) read_with_a_ring(state);
  idle();
  int right = 0;
  for (int i = 0; i < pinned_pages && rank == 1; i++)
    right += memcmp(state + i * distance, "xxxxxxxx", 8) == 0;
  if (rank == 1) printf("%d of %d pages have what was read\n", right, pinned_pages);
  return MPI_Finalize();
}
