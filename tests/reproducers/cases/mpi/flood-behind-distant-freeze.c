// Rank 0 takes a short record from ranks 1 and 2 in turn. Rank 2 passes on those of rank 3, so rank
// 0 has no link to rank 3. Ranks 1 and 3 keep level while nothing moves. With an argument, rank 1
// sends in buffered mode, and its buffer holds an eighth of a second of records.
#include "job.h"

enum { record_bytes = 32 << 10, records_per_second = 2000 };

static char record[record_bytes];

static void produce(int buffered) {
  const int buffer_bytes = records_per_second * record_bytes / 8;
  if (buffered) MPI_Buffer_attach(malloc(buffer_bytes), buffer_bytes);
  const double start = MPI_Wtime();
  for (long made = 0; !*record; made++) {
    while (MPI_Wtime() - start < (double)made / records_per_second) usleep(100);
    *record = access(stop_file, F_OK) == 0;
    (buffered ? MPI_Bsend : MPI_Send)(record, record_bytes, MPI_BYTE, rank - 1, 0, MPI_COMM_WORLD);
  }
}

static int receive_last(int from) {
  MPI_Recv(record, record_bytes, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  return *record;
}

int main(int argc, char** argv) {
  begin();
  if (rank == 3) rewrite(600);
  ready();
  const long before = own_mebibytes("VmHWM:");
  if (rank % 2 == 1) produce(rank == 1 && argc > 1);
  for (int last = 0; rank == 2 && !last;) {
    last = receive_last(3);
    MPI_Send(record, record_bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  }
  for (int ended[3] = {0}; rank == 0 && (!ended[1] || !ended[2]);) {
    for (int from = 1; from <= 2; from++) ended[from] = ended[from] || receive_last(from);
  }
  long growth = own_mebibytes("VmHWM:") - before;
  MPI_Allreduce(MPI_IN_PLACE, &growth, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
  if (rank == 0 && growth < 256) puts("each rank needs under 256 MiB more");
  if (rank == 0 && growth >= 256) printf("a rank needs %ld MiB more\n", growth);
  MPI_Finalize();
}
