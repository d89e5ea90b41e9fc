#include "image/trace/stub.h"

#include "image/trace/trampoline_code.h"

asm(R"(
  .pushsection .rodata
  .hidden ferry_stub_start, ferry_stub_end
  .globl ferry_stub_start, ferry_stub_end
ferry_stub_start:

  # run_calls: makes the system calls in the table at %rbx (Calls::Entry), up to a negative number
  # or an outcome at which its entry ends the run. It uses no stack.
.Lferry_run_calls:
1:mov (%rbx), %rax
  test %rax, %rax
  js 3f
  mov 8(%rbx), %rdi
  mov 16(%rbx), %rsi
  mov 24(%rbx), %rdx
  mov 32(%rbx), %r10
  mov 40(%rbx), %r8
  mov 48(%rbx), %r9
  syscall
  mov %rax, 64(%rbx)
  cmp $-4095, %rax
  sbb %rax, %rax
  cmp 56(%rbx), %rax
  je 3f
  add $72, %rbx
  jmp 1b

  # tkill(gettid(), SIGSTKFLT) stops it for the tracer. A breakpoint would do too, but the kernel
  # would reset a SIGTRAP that the program ignores.
  .org ferry_stub_start + 0x50
3:mov $186, %eax
  syscall
  mov %eax, %edi
  mov $16, %esi
  mov $200, %eax
  syscall
  jmp 3b

  .org ferry_stub_start + 0x80
)" FERRY_TRAMPOLINE_CODE R"(
  .org ferry_stub_start + 0x140

  # use_tile: ldtilecfg 4f(%rip); tilezero %tmm0; tilerelease. Not every assembler knows these.
  .byte 0xc4, 0xe2, 0x78, 0x49, 0x05
  .long 4f - . - 4
  .byte 0xc4, 0xe2, 0x7b, 0x49, 0xc0
  .byte 0xc4, 0xe2, 0x78, 0x49, 0xc0
  jmp .Lferry_run_calls

  # Palette 1, with one tile that has one row of 4 bytes.
  .org ferry_stub_start + 0x180
4:.byte 1
  .org ferry_stub_start + 0x190
  .short 4
  .org ferry_stub_start + 0x1b0
  .byte 1
  .org ferry_stub_start + 0x1c0
ferry_stub_end:
  .popsection
)");

extern "C" const std::byte ferry_stub_start[], ferry_stub_end[];

namespace ferry::image::stub {

ByteView machine_code() {
  return {ferry_stub_start, ferry_stub_end};
}

}  // namespace ferry::image::stub
