#include "base/own_call.h"

#include <cerrno>

namespace ferry {

[[gnu::noinline]] long make_own_call(long number, long first, long second, long third,
                                     long fourth) {
  long result = number;
  asm volatile("mov %[fourth], %%r10; xor %%r8d, %%r8d; xor %%r9d, %%r9d; syscall; .quad %P[mark]"
               : "+a"(result)
               : "D"(first), "S"(second),
                 "d"(third), [fourth] "r"(fourth), [mark] "n"(own_call_mark)
               : "rcx", "r8", "r9", "r10", "r11", "memory", "cc");
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

}  // namespace ferry
