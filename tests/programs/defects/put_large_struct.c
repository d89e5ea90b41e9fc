// One-sided calls with struct types whose description is larger than any one packet.
#include "defect.h"

static MPI_Datatype every_other_as_struct(int count) {
  int* lengths = zeros(count);
  MPI_Aint* offsets = calloc(count, sizeof(MPI_Aint));
  MPI_Datatype *types = calloc(count, sizeof(MPI_Datatype)), type;
  for (int index = 0; index < count; ++index) {
    lengths[index] = 1;
    offsets[index] = 2 * sizeof(int) * index;
    types[index] = index % 2 ? MPI_INT : MPI_UNSIGNED;
  }
  MPI_Type_create_struct(count, lengths, offsets, types, &type);
  MPI_Type_commit(&type);
  return type;
}

int main(void) {
  begin();
  for (int count = 1; count <= 10000; count *= 10) {
    int *sent = zeros(2 * count), *exposed = zeros(2 * count), *fetched = zeros(2 * count);
    for (int index = 0; index < count; ++index) sent[2 * index] = value_of(rank, index);
    MPI_Datatype type = every_other_as_struct(count);
    MPI_Win window = window_on(exposed, 2 * count);
    MPI_Win_fence(0, window);
    MPI_Put(sent, 1, type, right, 0, 1, type, window);
    MPI_Win_fence(0, window);
    EXPECT(holds(exposed, count, 2, left));
    MPI_Get(fetched, 1, type, right, 0, 1, type, window);
    MPI_Type_free(&type);
    MPI_Win_fence(0, window);
    EXPECT(holds(fetched, count, 2, rank));
    MPI_Win_free(&window);
  }
  return end();
}
