// Ranks 0 and 1 share a node, and a log on the file server. They append in turns, as Fortran does
// with position='append'. Between two lines each also appends to 100 station files of its own.
#include "job.h"

static void append(const char* name) {
  const int file = open(name, O_RDWR | O_CREAT, 0644);
  lseek(file, 0, SEEK_END);
  if (write(file, "line\n", 5) != 5) MPI_Abort(MPI_COMM_WORLD, 3);
  close(file);
}

static void log_in_turns(void) {
  for (int turn = 0; turn < 10; turn++) {
    if (rank == turn % 2) append("disk/log");
    MPI_Barrier(MPI_COMM_WORLD);
  }
}

int main(int count, char** words) {
  begin();
  log_in_turns();
  for (int station = 0; station < 2 * atoi(words[1]) && rank < 2; station++) {
    char name[64];
    snprintf(name, sizeof name, "disk/station.%d.%d", rank, station / 2);
    append(name);
  }
  ready();
  idle();
  log_in_turns();
  return MPI_Finalize();
}
