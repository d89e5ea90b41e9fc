// Rank 1 sends its records and then a summary. Rank 0 wants the summary first, and passes work
// items to itself while it waits. The arguments are its patience in seconds, and "any" if its
// receive names no sender.
#include "job.h"

enum { record_bytes = 4000, records = 100000 };
enum { record_tag, summary_tag, item_tag };

static char record[record_bytes];

static void send_all(void) {
  static MPI_Request requests[records];
  for (int i = 0; i < records; i++)
    MPI_Isend(record, record_bytes, MPI_BYTE, 0, record_tag, MPI_COMM_WORLD, &requests[i]);
  MPI_Send(record, 1, MPI_BYTE, 0, summary_tag, MPI_COMM_WORLD);
  MPI_Waitall(records, requests, MPI_STATUSES_IGNORE);
}

static void receive_all(int patience_seconds, int source) {
  char summary, item = 0;
  MPI_Request request;
  MPI_Irecv(&summary, 1, MPI_BYTE, source, summary_tag, MPI_COMM_WORLD, &request);
  int has_come = 0;
  for (const double end = MPI_Wtime() + patience_seconds; !has_come && MPI_Wtime() < end;) {
    MPI_Sendrecv_replace(&item, 1, MPI_BYTE, 0, item_tag, 0, item_tag, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
    MPI_Test(&request, &has_come, MPI_STATUS_IGNORE);
  }
  for (int i = 0; i < records; i++)
    MPI_Recv(record, record_bytes, MPI_BYTE, 1, record_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  puts(has_come ? "the summary came in time" : "the summary came late");
}

int main(int argc, char** argv) {
  begin();
  rank == 0 ? receive_all(atoi(argv[1]), argc > 2 ? MPI_ANY_SOURCE : 1) : send_all();
  MPI_Finalize();
}
