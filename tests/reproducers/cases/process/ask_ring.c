// ask PATH COMMAND: prints what an io_uring says about the path, before and after the command.
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct io_uring_params layout;
static int ring;
static char* queues;
static struct io_uring_sqe* request;

static int ask(const char* path) {
  struct statx status;
  *request = (struct io_uring_sqe){
      .opcode = IORING_OP_STATX, .fd = AT_FDCWD, .addr = (long)path, .off = (long)&status};
  ++*(unsigned*)(queues + layout.sq_off.tail);
  if (syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0L) != 1) exit(1);
  const unsigned slot = (*(unsigned*)(queues + layout.cq_off.head))++ % layout.cq_entries;
  return ((struct io_uring_cqe*)(queues + layout.cq_off.cqes))[slot].res;
}

int main(int count, char** words) {
  ring = syscall(SYS_io_uring_setup, 1, &layout);
  if (ring < 0 || count != 3) return 1;
  queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  request = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  const int before = ask(words[1]);
  if (system(words[2]) != 0) return 1;
  printf("%d %d\n", before, ask(words[1]));
}
