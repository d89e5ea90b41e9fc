// A computed goto whose second label is at a CPUID. The loader fills in its table of addresses.
#include "job.h"

int highest_leaf(long which);
__asm__(
    ".pushsection .data.rel.ro; .balign 8; labels: .quad 1f, 2f; .popsection\n"
    ".pushsection .text; highest_leaf: .cfi_startproc\n"
    "  push %rbx; xor %eax, %eax; lea labels(%rip), %rdx; jmp *(%rdx,%rdi,8)\n"
    "1:mov $0, %eax\n"
    "2:cpuid\n"
    "  mov %eax, %eax; mov %eax, %eax; pop %rbx; ret; .cfi_endproc; .popsection");

int main(void) {
  begin();
  puts(highest_leaf(0) == highest_leaf(1) ? "the same" : "different");
  return MPI_Finalize();
}
