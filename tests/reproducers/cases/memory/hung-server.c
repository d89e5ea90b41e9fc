// hung-server look|input|log: in each step a rank rewrites 100 MiB. With `look` it also looks for a
// note in disk/. With `input` it has read a file there at its start, and with `log` it keeps one
// open.
#include "job.h"

int main(int argc, char** argv) {
  begin();
  char text[100];
  if (!strcmp(argv[1], "input")) {
    FILE* input = fopen("disk/input", "r");
    if (!fgets(text, sizeof text, input)) abort();
    fclose(input);
  }
  snprintf(text, sizeof text, "disk/log.%d", rank);
  if (!strcmp(argv[1], "log")) fopen(text, "w");
  int steps = rank == 0 ? open("steps", O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  rewrite(100);
  ready();
  while (go_on()) {
    rewrite(100);
    if (rank == 0 && write(steps, ".", 1) != 1) abort();
    FILE* note = strcmp(argv[1], "look") ? NULL : fopen("disk/note", "r");
    if (note) fclose(note);
  }
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
