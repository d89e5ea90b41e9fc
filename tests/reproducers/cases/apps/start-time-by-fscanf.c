#include "job.h"

static long start_time(int by_character) {
  FILE* const file = fopen("/proc/self/stat", "r");
  long ticks = 0;
  if (by_character) {
    for (int field = 1, next; (next = fgetc(file)) != EOF; field += next == ' ')
      if (field == 22 && next != ' ') ticks = 10 * ticks + next - '0';
  } else {
    for (int field = 1; field < 22; field++) fscanf(file, "%*s");
    fscanf(file, "%ld", &ticks);
  }
  fclose(file);
  return ticks;
}

int main(void) {
  begin();
  const long before = start_time(0);
  ready();
  idle();
  printf("%d %d\n", before > 0 && start_time(0) == before, start_time(1) == before);
  return MPI_Finalize();
}
