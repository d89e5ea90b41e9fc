// Writes a file in rank order through its shared pointer. Between two writes it reads the file
// through a second handle, closes that, says "ready" and waits for the file "stop".
#include <unistd.h>

#include "../defects/defect.h"

static void append(MPI_File file, int value) {
  EXPECT(MPI_File_write_ordered(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
}

static MPI_File open_records(int mode) {
  MPI_File file;
  EXPECT(MPI_File_open(MPI_COMM_WORLD, "records", mode, MPI_INFO_NULL, &file) == MPI_SUCCESS);
  return file;
}

static void expect_rounds(int rounds) {
  MPI_File reader = open_records(MPI_MODE_RDONLY);
  for (int round = 0; round < rounds; ++round) {
    int value = 0;
    MPI_File_read_ordered(reader, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
    EXPECT(value == value_of(rank, round));
  }
  MPI_File_close(&reader);
}

int main(void) {
  begin();
  MPI_File writer = open_records(MPI_MODE_CREATE | MPI_MODE_WRONLY);
  append(writer, value_of(rank, 0));
  append(writer, value_of(rank, 1));
  expect_rounds(1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready");
  while (access("stop", F_OK) != 0) usleep(10000);
  append(writer, value_of(rank, 2));
  MPI_File_close(&writer);
  expect_rounds(3);
  return end();
}
