#pragma once

#include_next <sys/ptrace.h>

#ifndef PTRACE_GET_SYSCALL_INFO
#define PTRACE_GET_SYSCALL_INFO 0x420e
#define PTRACE_SYSCALL_INFO_EXIT 2

// Only up to the result of a call. The kernel fills as much as it is asked for.
struct __ptrace_syscall_info {
  unsigned char op;
  unsigned int arch;
  unsigned long long instruction_pointer;
  unsigned long long stack_pointer;
  struct {
    long long rval;
  } exit;
};
#endif
