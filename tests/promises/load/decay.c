// Memory in which some pages have uncorrected errors, for which UFFDIO_POISON stands in. Each step
// rewrites the others, and notes which pages the kernel cannot read.
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include "load.h"

enum { page_bytes = 4096, page_count = 2048, error_count = 5 };

static char* pages;

static size_t bad_page(int error) {
  return mix(mix(options.seed, rank), error) % page_count;
}

static void make_errors(void) {
  const size_t bytes = page_count * page_bytes;
  pages = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  fill(pages, bytes, digest);
  int file = syscall(SYS_userfaultfd, O_CLOEXEC | 1);
  struct uffdio_register range = {{(uintptr_t)pages, bytes}, UFFDIO_REGISTER_MODE_MISSING};
  need(ioctl(file, UFFDIO_API, &(struct uffdio_api){UFFD_API, 1 << 14}) == 0 &&
           ioctl(file, UFFDIO_REGISTER, &range) == 0,
       "a userfaultfd");
  for (int error = 0; error < error_count; error++) {
    char* page = pages + bad_page(error) * page_bytes;
    u64 request[4] = {(uintptr_t)page, page_bytes};
    madvise(page, page_bytes, MADV_DONTNEED);
    need(ioctl(file, _IOWR(UFFDIO, 8, u64[4]), request) == 0, "UFFDIO_POISON");
  }
  close(file);
}

static bool is_poisoned(size_t page) {
  return syscall(SYS_access, pages + page * page_bytes, F_OK) < 0 && errno == EFAULT;
}

void mind_memory_errors(void) {
  if (step == 0) make_errors();
  int poisoned = 0;
  for (int error = 0; error < error_count; error++) poisoned += is_poisoned(bad_page(error));
  value("poisoned", poisoned);
  for (int i = 0; i < 32; i++) {
    const size_t page = dice(60, rank, i) % page_count;
    if (is_poisoned(page)) continue;
    digest = mix(digest, hash(pages + page * page_bytes, page_bytes));
    fill(pages + page * page_bytes, page_bytes, digest);
  }
}
