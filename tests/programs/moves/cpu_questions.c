// cpu_questions STOP_FILE: asks the CPU what it is, before and after the file appears.
#include <cpuid.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static void ask(void) {
  unsigned model = 0, features = 0, extended = 0, cache_sets = 0, unused = 0;
  __get_cpuid(1, &model, &unused, &features, &unused);
  __get_cpuid_count(7, 0, &unused, &extended, &unused, &unused);
  __get_cpuid_count(4, 2, &unused, &unused, &cache_sets, &unused);
  printf("model=%x cache=%u avx=%d fma=%d avx2=%d builtin_avx2=%d\n", model, cache_sets,
         (features & bit_AVX) != 0, (features & bit_FMA) != 0, (extended & bit_AVX2) != 0,
         __builtin_cpu_supports("avx2") != 0);
  fflush(stdout);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  ask();
  while (access(argv[1], F_OK) != 0) usleep(10000);
  ask();
  return MPI_Finalize();
}
