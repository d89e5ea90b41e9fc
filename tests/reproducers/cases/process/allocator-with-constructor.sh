# NO DRAIN: a program links an allocator that sets up its arena in a constructor. LAZY=1 leaves out the trigger.
# Rule: it runs, as under mpirun.
cc ${LAZY:+-DLAZY} -fno-builtin -shared -fPIC -o libarena.so -xc - <<'END'
#include <string.h>
#include <sys/mman.h>
static char* next;
__attribute__((constructor)) static void begin(void) {
  if (!next) next = mmap(0, 1 << 30, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}
void* memalign(size_t align, size_t n) {
#ifdef LAZY
  begin();
#endif
  size_t* p = (size_t*)((size_t)__sync_fetch_and_add(&next, (n + align + 31) & ~15) + 15 + align & -align);
  p[-1] = n;
  return p;
}
void* malloc(size_t n) { return memalign(16, n); }
void* aligned_alloc(size_t align, size_t n) { return memalign(align, n); }
int posix_memalign(void** p, size_t align, size_t n) { *p = memalign(align, n); return 0; }
void free(void* p) {}
void* calloc(size_t a, size_t b) { return malloc(a * b); }
void* realloc(void* p, size_t n) { void* q = malloc(n); size_t old = p ? ((size_t*)p)[-1] : 0; return memcpy(q, p, old < n ? old : n); }
END
cc -o tool -xc - -xnone -Wl,--no-as-needed "$PWD/libarena.so" <<<'int puts(const char*); int main(void) { puts("tool"); }'
mpicc.openmpi -o program -xc - <<<'#include <mpi.h>
  int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }'
launch 2 -n 2 sh -c './tool && ./program'
must_be_right tool tool
