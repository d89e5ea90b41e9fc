// Starts a helper in the background, before and after the move, and reads its answer.
#include "../job.h"

static int ask(const char* end) {
  char command[256], name[32];
  int value = 0;
  snprintf(name, sizeof name, "answer%d", rank);
  snprintf(command, sizeof command, "./helper >%s %s", name, end);
  if (system(command) != 0) return -1;
  sleep(2);
  FILE* answer = fopen(name, "r");
  if (fscanf(answer, "%d", &value) != 1) value = -1;
  fclose(answer);
  return value;
}

int main(int argc, char** argv) {
  begin();
  int before = ask(argv[1]);
  ready();
  idle();
  printf("rank %d: %d, then %d\n", rank, before, ask(argv[1]));
  MPI_Finalize();
}
