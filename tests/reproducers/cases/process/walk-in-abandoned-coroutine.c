// A generator: a coroutine runs nftw and yields each name. The program takes one name from it, and
// frees it. It does so within a walk of its own, to see what each directory begins with.
#include <ftw.h>
#include <sys/mman.h>
#include <ucontext.h>

#include "../job.h"

static ucontext_t caller, generator;
static int yield(const char* path, const struct stat* status, int kind, struct FTW* place) {
  return swapcontext(&generator, &caller);
}
static void walk(void) {
  nftw(".", yield, 4, 0);
}

static int visit(const char* path, const struct stat* status, int kind, struct FTW* place) {
  void* stack = mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  getcontext(&generator);
  generator.uc_stack = (stack_t){.ss_sp = stack, .ss_size = 1 << 20};
  makecontext(&generator, walk, 0);
  swapcontext(&caller, &generator);
  munmap(stack, 1 << 20);
  return 1;
}

int main(void) {
  begin();
  nftw(".", visit, 4, 0);
  printf("rank %d is done\n", rank);
  MPI_Finalize();
}
