// Rank 0 needs a message that it can get only by taking in more than the bound on unexpected ones.
// The argument is their size, which the MPI must buffer under its own launcher.
#include "expect.h"

enum { unwanted = 1, wanted, chatter };

static char* buffer;
static int bytes;

static void send_unwanted(int mebibytes) {
  for (long sent = 0; sent < (long)mebibytes << 20; sent += bytes)
    MPI_Send(buffer, bytes, MPI_BYTE, 0, unwanted, MPI_COMM_WORLD);
}

static void receive_unwanted(int mebibytes) {
  for (long got = 0; got < (long)mebibytes << 20; got += bytes)
    MPI_Recv(buffer, bytes, MPI_BYTE, 1, unwanted, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void receive_wanted(int source) {
  MPI_Recv(NULL, 0, MPI_BYTE, source, wanted, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

// The wanted message comes from rank 2, which waits for the sender.
static void wait_through_another(int mebibytes) {
  if (rank == 1) send_unwanted(mebibytes);
  if (rank != 1) receive_wanted(MPI_ANY_SOURCE);
  if (rank != 0) MPI_Send(NULL, 0, MPI_BYTE, (rank + 1) % 3, wanted, MPI_COMM_WORLD);
  if (rank == 0) receive_unwanted(mebibytes);
}

// Rank 0 never waits for long: it talks with rank 2 until that has heard from the sender.
static void talk_meanwhile(int mebibytes) {
  if (rank == 1) send_unwanted(mebibytes);
  if (rank == 1) MPI_Ssend(NULL, 0, MPI_BYTE, 2, wanted, MPI_COMM_WORLD);
  for (int heard = 0, own = 0; rank != 1 && !heard; heard |= own) {
    if (rank == 2) MPI_Iprobe(1, wanted, MPI_COMM_WORLD, &own, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&own, 1, MPI_INT, 2 - rank, chatter, &heard, 1, MPI_INT, 2 - rank, chatter,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 2) receive_wanted(1);
  if (rank == 0) receive_unwanted(mebibytes);
}

int main(int argc, char** argv) {
  begin(MPI_THREAD_SINGLE);
  EXPECT(argc == 2);
  bytes = atoi(argv[1]);
  buffer = calloc(1, bytes);
  talk_meanwhile(56);
  MPI_Barrier(MPI_COMM_WORLD);
  wait_through_another(128);
  return end();
}
