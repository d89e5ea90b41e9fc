// One-sided calls with large struct types, with gaps and without, that start away from their
// origin.
#include "defect.h"

enum { margin = 3 };

static MPI_Datatype struct_of(int count, int stride) {
  int* lengths = zeros(count);
  MPI_Aint* offsets = calloc(count, sizeof(MPI_Aint));
  MPI_Datatype *types = calloc(count, sizeof(MPI_Datatype)), type;
  for (int index = 0; index < count; ++index) {
    lengths[index] = 1;
    offsets[index] = sizeof(int) * (margin + stride * index);
    types[index] = index % 2 ? MPI_INT : MPI_UNSIGNED;
  }
  MPI_Type_create_struct(count, lengths, offsets, types, &type);
  MPI_Type_commit(&type);
  return type;
}

static void put_and_get(int count, int stride) {
  const int length = margin + stride * count;
  int *sent = zeros(length), *exposed = zeros(length), *fetched = zeros(length);
  for (int index = 0; index < count; ++index) sent[margin + stride * index] = value_of(rank, index);
  MPI_Datatype type = struct_of(count, stride);
  MPI_Win window = window_on(exposed, length);
  MPI_Win_fence(0, window);
  MPI_Put(sent, 1, type, right, 0, 1, type, window);
  MPI_Win_fence(0, window);
  EXPECT(holds(exposed + margin, count, stride, left));
  MPI_Get(fetched, 1, type, right, 0, 1, type, window);
  MPI_Type_free(&type);
  MPI_Win_fence(0, window);
  EXPECT(holds(fetched + margin, count, stride, rank));
  MPI_Win_free(&window);
}

int main(void) {
  begin();
  for (int count = 1; count <= 10000; count *= 10) {
    put_and_get(count, 1);
    put_and_get(count, 2);
  }
  return end();
}
