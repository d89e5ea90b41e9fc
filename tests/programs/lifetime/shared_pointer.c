// All ranks write numbered records through a file's shared pointer, until the file "stop" exists.
// Rank 0 says "ready" after its first ones. Each record must be in the file once, and in order.
#include <unistd.h>

#include "../defects/defect.h"

int main(void) {
  begin();
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, "records", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  int written = 0;
  for (int stops = 0; !stops;) {
    do {
      const int record[] = {rank, written};
      EXPECT(MPI_File_write_shared(file, record, 2, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    } while (++written % 200 != 0);
    if (rank == 0 && written == 200) puts("ready");
    usleep(10000);
    stops = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
  MPI_Offset bytes = 0;
  MPI_File_get_position_shared(file, &bytes);
  int found = 0, record[2];
  EXPECT(bytes == (MPI_Offset)sizeof record * written * size);
  for (MPI_Offset at = 0; at < bytes; at += sizeof record) {
    MPI_File_read_at(file, at, record, 2, MPI_INT, MPI_STATUS_IGNORE);
    if (record[0] == rank) EXPECT(record[1] == found++);
  }
  EXPECT(found == written);
  MPI_File_close(&file);
  return end();
}
