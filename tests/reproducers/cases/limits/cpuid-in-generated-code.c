// Generates code that asks the CPU for AVX2, as a just-in-time compiler does before it uses that.
#include <sys/mman.h>

#include "job.h"

int main(void) {
  // push rbx; mov eax, 7; xor ecx, ecx; cpuid; mov eax, ebx; pop rbx; ret
  static const char code[] = "\x53\xb8\x07\0\0\0\x31\xc9\x0f\xa2\x89\xd8\x5b\xc3";
  begin();
  void* const page =
      mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int features = ((int (*)(void))memcpy(page, code, sizeof code))();
  if (features >> 5 & 1) close(creat("has-seen-avx2", 0644));
  ready();
  idle();
  return MPI_Finalize();
}
