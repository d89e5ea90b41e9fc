// The same arena, but its middle is set apart by advice.
#include <sys/mman.h>

#define mprotect(start, size, rights) \
  madvise(start, size, (rights) == PROT_READ ? MADV_DONTDUMP : MADV_DODUMP)
#include "mremap-of-replaced-mappings.c"
