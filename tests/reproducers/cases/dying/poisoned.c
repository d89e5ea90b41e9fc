// Each rank has pages with memory errors: amid dense memory, alone in a mapping, and read-only.
// UFFDIO_POISON leaves a page as the kernel leaves one with an uncorrected error.
#include <linux/userfaultfd.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "job.h"

enum { page_bytes = 4096, dense_pages = 12288, bad_page = 5000 };

static sigjmp_buf back;
static void go_back(int number) {
  siglongjmp(back, number);
}

static int gives_sigbus(volatile char* page) {
  signal(SIGBUS, go_back);
  if (sigsetjmp(back, 1)) return 1;
  return *page, 0;
}

static void poison(char* page) {
  const int file = syscall(SYS_userfaultfd, O_CLOEXEC | 1);
  struct uffdio_register range = {{(uintptr_t)page, page_bytes}, UFFDIO_REGISTER_MODE_MISSING};
  uint64_t request[4] = {(uintptr_t)page, page_bytes};
  if (madvise(page, page_bytes, MADV_DONTNEED) ||
      ioctl(file, UFFDIO_API, &(struct uffdio_api){UFFD_API, 1 << 14}) ||
      ioctl(file, UFFDIO_REGISTER, &range) || ioctl(file, _IOWR(UFFDIO, 8, uint64_t[4]), request))
    close(creat("unsupported", 0644));
  close(file);
}

static char* map(size_t pages, int protection) {
  return mmap(NULL, pages * page_bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static char* poisoned_alone(int protection) {
  char* page = map(3, PROT_NONE) + page_bytes;
  mprotect(page, page_bytes, PROT_READ | PROT_WRITE);
  poison(page);
  mprotect(page, page_bytes, protection);
  return page;
}

int main(void) {
  begin();
  char* dense = map(dense_pages, PROT_READ | PROT_WRITE);
  for (long page = 0; page < dense_pages; page++)
    memset(dense + page * page_bytes, page % 255 + 1, page_bytes);
  char* bad[] = {dense + bad_page * page_bytes, poisoned_alone(PROT_READ | PROT_WRITE),
                 poisoned_alone(PROT_READ)};
  poison(bad[0]);
  ready();
  while (go_on()) rewrite(4);
  int poisoned = 0, wrong = 0;
  for (int i = 0; i < 3; i++) poisoned += gives_sigbus(bad[i]);
  for (long page = 0; page < dense_pages; page++)
    wrong += page != bad_page && dense[page * page_bytes + 9] != (char)(page % 255 + 1);
  printf("%d poisoned, %d wrong\n", poisoned, wrong);
  if (getenv("DISCARDS")) {
    madvise(bad[0], page_bytes, MADV_DONTNEED);
    puts(gives_sigbus(bad[0]) ? "still poisoned" : "fresh");
  }
  MPI_Finalize();
}
