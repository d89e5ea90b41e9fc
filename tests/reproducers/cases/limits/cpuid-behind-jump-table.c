// A switch whose second case begins at a CPUID, just after the first.
#include "job.h"

int highest_leaf(long which);
__asm__(
    ".pushsection .rodata; .balign 4; table: .long 1f - table, 2f - table; .popsection\n"
    ".pushsection .text; highest_leaf: .cfi_startproc\n"
    "  push %rbx; xor %eax, %eax; lea table(%rip), %rdx; movslq (%rdx,%rdi,4), %rcx; add %rdx, "
    "%rcx\n"
    "  jmp *%rcx\n"
    "1:mov $0, %eax\n"
    "2:cpuid\n"
    "  mov %eax, %eax; mov %eax, %eax; pop %rbx; ret; .cfi_endproc; .popsection");

int main(void) {
  begin();
  puts(highest_leaf(0) == highest_leaf(1) ? "the same" : "different");
  return MPI_Finalize();
}
