// The trampoline: the rest of an interrupted system call, with changed arguments. The stack holds a
// Trampoline (threads/trampoline.h) with the program's own. The stub has one copy. The preloaded
// library has another, in which an unwinder finds the caller, as pthread_cancel needs.
#pragma once

// The rules say that the caller's %rsp is at 48(%rsp), and its %rip at 32(%rsp).
#define FERRY_TRAMPOLINE_CODE             \
  ".cfi_startproc\n"                      \
  ".cfi_escape 0x0f, 3, 0x77, 48, 0x06\n" \
  ".cfi_escape 0x10, 16, 2, 0x77, 32\n"   \
  "  syscall\n"                           \
  "  mov 40(%rsp), %rcx\n"                \
  "  test %rcx, %rcx\n"                   \
  "  jz 5f\n"                             \
  "  test %rax, %rax\n"                   \
  "  jns 4f\n"                            \
  "  xor %eax, %eax\n"                    \
  "4:add %rcx, %rax\n"                    \
  "5:mov (%rsp), %rdi\n"                  \
  "  mov 8(%rsp), %rsi\n"                 \
  "  mov 16(%rsp), %rdx\n"                \
  "  mov 24(%rsp), %r10\n"                \
  "  mov 32(%rsp), %rcx\n"                \
  "  mov 56(%rsp), %r8\n"                 \
  "  mov 48(%rsp), %rsp\n"                \
  ".cfi_def_cfa %rsp, 0\n"                \
  ".cfi_register %rip, %rcx\n"            \
  "  jmp *%rcx\n"                         \
  ".cfi_endproc\n"
