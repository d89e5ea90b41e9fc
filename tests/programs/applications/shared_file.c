// MPI-IO: the ranks write one file collectively, in order and without blocking, and read it back.
#include <mpi.h>
#include <stdio.h>

enum { blocks = 500, block_ints = 100, count = blocks * block_ints };
static int written[count], read_back[count];

static void interleave(MPI_File file, int size, int slot) {
  MPI_Datatype stripes;
  MPI_Type_vector(blocks, block_ints, size * block_ints, MPI_INT, &stripes);
  MPI_Type_commit(&stripes);
  MPI_File_set_view(file, slot * sizeof(int[block_ints]), MPI_INT, stripes, "native",
                    MPI_INFO_NULL);
}

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  for (int index = 0; index < count; ++index) written[index] = index * size + rank;

  MPI_File file;
  MPI_Request request;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  interleave(file, size, rank);
  MPI_File_write_all(file, written, count, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_set_view(file, size * sizeof written, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
  MPI_File_write_ordered(file, written, rank + 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_iwrite_at(file, size * size + rank * block_ints, written, block_ints, MPI_INT, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_sync(file);
  interleave(file, size, (rank + 1) % size);
  MPI_File_read_all(file, read_back, count, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);

  long sum = 0;
  for (int index = 0; index < count; ++index) sum += (long)index * read_back[index];
  printf("rank %d read %ld\n", rank, sum);
  return MPI_Finalize();
}
