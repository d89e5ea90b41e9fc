// Rank 1 sends rank 0 more than it takes in, in messages of all sizes around those that stay with
// their sender. Rank 0 gets them in every way, and checks each word and their order.
#include "expect.h"

enum { messages = 4000, words_max = 16000, flood_tag = 1, late_tag };

static int source[messages + words_max], room[words_max];
static MPI_Request sends[messages];

static int words_of(int number) {
  return number % 5 == 0 ? number % 1100 : 250 + number * 7919 % (words_max - 250);
}

static void receive(int number) {
  MPI_Status status;
  MPI_Message claimed;
  int words;
  if (number % 3 == 0) {
    MPI_Mprobe(MPI_ANY_SOURCE, flood_tag, MPI_COMM_WORLD, &claimed, &status);
    MPI_Mrecv(room, words_max, MPI_INT, &claimed, &status);
  } else {
    MPI_Recv(room, words_max, MPI_INT, number % 2 ? 1 : MPI_ANY_SOURCE, flood_tag, MPI_COMM_WORLD,
             &status);
  }
  MPI_Get_count(&status, MPI_INT, &words);
  EXPECT(words == words_of(number));
  for (int word = 0; word < words; word++) EXPECT(room[word] == number + word);
}

// The second time the sender frees its requests, and goes straight to MPI_Finalize.
static void flood(int frees_requests) {
  for (int number = 0; rank == 1 && number < messages; number++) {
    MPI_Isend(source + number, words_of(number), MPI_INT, 0, flood_tag, MPI_COMM_WORLD,
              &sends[number]);
    if (frees_requests) MPI_Request_free(&sends[number]);
  }
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, late_tag, MPI_COMM_WORLD);
  if (rank == 1) MPI_Waitall(messages, sends, MPI_STATUSES_IGNORE);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_INT, 1, late_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int number = 0; rank == 0 && number < messages; number++) receive(number);
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  for (int word = 0; word < messages + words_max; word++) source[word] = word;
  flood(0);
  flood(1);
  if (rank == 0) puts("ok");
  return MPI_Finalize();
}
