// long_accumulate MEBIBYTES: rank 0 adds to that many bytes of rank 1's window in one call. It also
// takes the maximum of three million padded pairs.
#include "../defects/defect.h"

static void add_bytes(int mebibytes) {
  enum { block_bytes = 1 << 20 };
  const size_t bytes = (size_t)mebibytes * block_bytes;
  unsigned char* const values = malloc(bytes);
  for (int block = 0; block < mebibytes; ++block)
    memset(values + (size_t)block * block_bytes, rank == 0 ? block % 100 + 1 : 5, block_bytes);
  MPI_Datatype type;
  MPI_Type_contiguous(block_bytes, MPI_UNSIGNED_CHAR, &type);
  MPI_Type_commit(&type);
  MPI_Win window;
  MPI_Win_create(values, bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (rank == 0) MPI_Accumulate(values, mebibytes, type, 1, 0, mebibytes, type, MPI_SUM, window);
  MPI_Win_fence(0, window);
  for (int block = 0; rank == 1 && block < mebibytes; ++block) {
    const unsigned char* const first = values + (size_t)block * block_bytes;
    EXPECT(*first == block % 100 + 6 && memcmp(first, first + 1, block_bytes - 1) == 0);
  }
  MPI_Win_free(&window);
  free(values);
}

static void take_largest_pairs(void) {
  enum { count = 3000000 };
  struct {
    double value;
    int owner;
  }* const pairs = malloc(count * sizeof *pairs);
  for (int index = 0; index < count; ++index) {
    pairs[index].value = index + (index % 2 == rank ? 0.5 : 0);
    pairs[index].owner = rank;
  }
  MPI_Win window;
  MPI_Win_create(pairs, count * sizeof *pairs, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (rank == 0)
    MPI_Accumulate(pairs, count, MPI_DOUBLE_INT, 1, 0, count, MPI_DOUBLE_INT, MPI_MAXLOC, window);
  MPI_Win_fence(0, window);
  for (int index = 0; rank == 1 && index < count; ++index)
    EXPECT(pairs[index].value == index + 0.5 && pairs[index].owner == index % 2);
  MPI_Win_free(&window);
}

int main(int argc, char** argv) {
  begin();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  add_bytes(atoi(argv[argc - 1]));
  take_largest_pairs();
  return end();
}
