// Writes through the shared pointer of one handle, and reads through that of another.
#include "job.h"

int main(void) {
  begin();
  MPI_File writer, reader;
  int written = 10 + rank, found = 0;
  MPI_File_open(MPI_COMM_WORLD, "records", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                &writer);
  MPI_File_open(MPI_COMM_WORLD, "records", MPI_MODE_RDONLY, MPI_INFO_NULL, &reader);
  MPI_File_write_ordered(writer, &written, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_sync(writer);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_read_ordered(reader, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
  printf("rank %d read %d\n", rank, found);
  MPI_File_close(&reader);
  MPI_File_close(&writer);
  return MPI_Finalize();
}
