// A persistent send of one row of an array, as a halo exchange would set it up.
#include "defect.h"

int main(void) {
  begin();
  EACH_COUNT(count) {
    int *rows = zeros(2 * count), *received = zeros(count);
    memcpy(rows + count, own_values(count), count * sizeof(int));
    MPI_Datatype second_row;
    MPI_Request request;
    MPI_Type_create_subarray(2, (int[]){2, count}, (int[]){1, count}, (int[]){1, 0}, MPI_ORDER_C,
                             MPI_INT, &second_row);
    MPI_Type_commit(&second_row);
    MPI_Send_init(rows, 1, second_row, right, 0, MPI_COMM_WORLD, &request);
    MPI_Start(&request);
    MPI_Recv(received, count, MPI_INT, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    EXPECT(holds(received, count, 1, left));
  }
  return end();
}
