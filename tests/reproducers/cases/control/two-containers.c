#include "job.h"

static void write_line(const char* path, const char* line) {
  FILE* file = fopen(path, "w");
  fprintf(file, "%s\n", line);
  fclose(file);
}

int main(int argc, char** argv) {
  begin();
  char log[64], found[64] = "nothing";
  sprintf(log, "../disk/%s.log", argv[1]);
  write_line(log, "begun");
  if (argv[2][0] == 't') unlink(log);
  rewrite(64);
  ready();
  idle();
  write_line("../disk/restart", argv[1]);
  write_line("written", "");
  while (access("../j0/written", F_OK) != 0 || access("../j1/written", F_OK) != 0) usleep(20000);
  if (fscanf(fopen("../disk/restart", "r"), "%63s", found) != 1) return 1;
  printf("%s reads %s\n", argv[1], found);
  return MPI_Finalize();
}
