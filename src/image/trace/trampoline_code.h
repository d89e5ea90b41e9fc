// The trampoline: the rest of an interrupted system call, with changed arguments. %rbx points to a
// Trampoline (threads/trampoline.h) with the program's own. The stub has one copy. The preloaded
// library has another, in which an unwinder finds the caller, as pthread_cancel needs.
#pragma once

// The rules say that the caller's %rbx is at 56(%rbx), and its %rip at 64(%rbx).
// The part at 0x70 follows the rest of one message of sendmmsg or recvmmsg. It stores that
// message's length, and goes on with the others if the message is whole. The last part tells the
// program which control messages the rest of its recvmsg has got.
#define FERRY_TRAMPOLINE_CODE                \
  ".cfi_startproc\n"                         \
  ".cfi_def_cfa %rsp, 152\n"                 \
  ".cfi_escape 0x10, 3, 2, 0x73, 56\n"       \
  ".cfi_escape 0x10, 16, 3, 0x73, 0xc0, 0\n" \
  "6:syscall\n"                              \
  "7:mov 72(%rbx), %rcx\n"                   \
  "  jrcxz 5f\n"                             \
  "  test %rax, %rax\n"                      \
  "  jg 9f\n"                                \
  "  xor %eax, %eax\n"                       \
  "4:add %rcx, %rax\n"                       \
  "5:mov 80(%rbx), %rcx\n"                   \
  "  jrcxz 8f\n"                             \
  "  mov %rax, %r8\n"                        \
  "  mov $2, %edi\n" /* SIG_SETMASK */       \
  "  lea 88(%rbx), %rsi\n"                   \
  "  mov $0, %edx\n"                         \
  "  mov $8, %r10d\n"                        \
  "  mov $14, %eax\n" /* rt_sigprocmask */   \
  "  syscall\n"                              \
  "  mov %r8, %rax\n"                        \
  "8:mov 16(%rbx), %rdi\n"                   \
  "  mov 24(%rbx), %rsi\n"                   \
  "  mov 32(%rbx), %rdx\n"                   \
  "  mov 40(%rbx), %r10\n"                   \
  "  mov 48(%rbx), %r8\n"                    \
  "  mov 64(%rbx), %rcx\n"                   \
  "  mov %rbx, %r11\n"                       \
  "  mov 56(%rbx), %rbx\n"                   \
  ".cfi_remember_state\n"                    \
  ".cfi_register %rip, %rcx\n"               \
  ".cfi_same_value %rbx\n"                   \
  "  lea 152(%rsp), %rsp\n"                  \
  ".cfi_def_cfa_offset 0\n"                  \
  "  movq $0, (%r11)\n"                      \
  "  jmp *%rcx\n"                            \
  ".cfi_restore_state\n"                     \
  ".org 6b + 0x70\n"                         \
  "  mov %eax, -8(%rsi)\n"                   \
  "  cmp 104(%rbx), %rax\n"                  \
  "  mov 96(%rbx), %rax\n"                   \
  "  je 6b\n"                                \
  "  xor %eax, %eax\n"                       \
  "  jmp 7b\n"                               \
  "9:cmpq $0, 192(%rbx)\n"                   \
  "  je 4b\n"                                \
  "  mov 24(%rbx), %rsi\n"                   \
  "  mov 176(%rbx), %rdi\n"                  \
  "  mov %rdi, 40(%rsi)\n"                   \
  "  mov 184(%rbx), %edi\n"                  \
  "  or %edi, 48(%rsi)\n"                    \
  "  jmp 4b\n"                               \
  ".cfi_endproc\n"
