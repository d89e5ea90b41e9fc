// Threads spin with known values in the general, vector and floating-point control registers.
#include <fenv.h>
#include <sys/syscall.h>
#include <xmmintrin.h>

#include "state.h"

static atomic_int spinning;
static atomic_int stop;

// LOAD and STORE are repeated for each register number \n of the list.
#define SPIN_WITH(LIST, LOAD, STORE, ...)                                 \
  __asm__ volatile(".irp n," LIST "\n" LOAD                               \
                   "\n.endr\n"                                            \
                   "lock incl %[spinning]\n"                              \
                   "1: pause\n cmpl $0, %[stop]\n je 1b\n"                \
                   ".irp n," LIST "\n" STORE "\n.endr\n"                  \
                   : [spinning] "+m"(spinning)                            \
                   : [stop] "m"(stop), [in] "S"(before), [out] "D"(after) \
                   : "memory", "cc", __VA_ARGS__)
#define LOW "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15"
#define HIGH "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"
#define VECTORS                                                                            \
  "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10", \
      "xmm11", "xmm12", "xmm13", "xmm14", "xmm15"

typedef void Spin(const char* before, char* after);

static void general(const char* before, char* after) {
  SPIN_WITH("8,9,10,11,12,13,14,15", "mov 8*\\n(%[in]), %%r\\n", "mov %%r\\n, 8*\\n(%[out])", "r8",
            "r9", "r10", "r11", "r12", "r13", "r14", "r15");
}

static void x87(const char* before, char* after) {
  SPIN_WITH("0,1,2,3", "fildq 8*\\n(%[in])", "fistpq 24-8*\\n(%[out])", "st", "st(1)", "st(2)",
            "st(3)");
}

static void sse(const char* before, char* after) {
  SPIN_WITH(LOW, "movups 16*\\n(%[in]), %%xmm\\n", "movups %%xmm\\n, 16*\\n(%[out])", VECTORS);
}

static void avx(const char* before, char* after) {
  SPIN_WITH(LOW, "vmovups 32*\\n(%[in]), %%ymm\\n", "vmovups %%ymm\\n, 32*\\n(%[out])", VECTORS);
}

static void avx512(const char* before, char* after) {
  SPIN_WITH(LOW "," HIGH, "vmovups 64*\\n(%[in]), %%zmm\\n", "vmovups %%zmm\\n, 64*\\n(%[out])",
            VECTORS);
}

static void masks(const char* before, char* after) {
  SPIN_WITH("0,1,2,3,4,5,6,7", "kmovw 2*\\n(%[in]), %%k\\n", "kmovw %%k\\n, 2*\\n(%[out])", "xmm0");
}

// Two tiles of 16 rows of 64 bytes.
static void tiles(const char* before, char* after) {
  static const unsigned char shapes[64] = {[0] = 1, [16] = 64, [18] = 64, [48] = 16, [49] = 16};
  __asm__ volatile("ldtilecfg %0" : : "m"(shapes));
  SPIN_WITH("0,1", "mov $64, %%r8d\n tileloadd 1024*\\n(%[in],%%r8), %%tmm\\n",
            "tilestored %%tmm\\n, 1024*\\n(%[out],%%r8)", "r8");
}

static int may_use_tiles(void) {
  enum { request_permission = 0x1023, tile_data = 18 };
  return syscall(SYS_arch_prctl, request_permission, tile_data) == 0;
}

static void* hold_registers(void* spin) {
  char before[32 * 64], after[32 * 64];
  fill(before, sizeof before, gettid() % 100);
  memcpy(after, before, sizeof after);
  CHECK(fesetround(FE_UPWARD) == 0);
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  const unsigned control = _mm_getcsr();
  ((Spin*)spin)(before, after);
  CHECK(memcmp(before, after, sizeof after) == 0);
  CHECK(_mm_getcsr() == control);
  CHECK(fegetround() == FE_UPWARD);
  return NULL;
}

int main(void) {
  begin();
  Spin* const spins[] = {general, x87, sse, avx, avx512, masks, tiles};
  const int count = __builtin_cpu_supports("avx512f") ? 6 + may_use_tiles()
                    : __builtin_cpu_supports("avx")   ? 4
                                                      : 3;
  pthread_t threads[COUNT(spins)];
  for (int i = 0; i < count; i++) threads[i] = start_thread(hold_registers, spins[i]);
  AWAIT(spinning == count);
  be_moved();
  stop = 1;
  for (int i = 0; i < count; i++) join(threads[i]);
  CHECK(fegetround() == FE_TONEAREST);
  return pass();
}
