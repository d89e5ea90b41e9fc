// 64 ranks all exchange numbered messages, so that the later half of each one's links stays
// relayed. The job ends when the file `stop` exists. After `pause` the last rank may be
// stopped, and after `go` the others send it more than a relay holds, and go on among themselves.
#include <stdio.h>
#include <unistd.h>

#include "expect.h"

enum { ranks = 64, words = 500, flood_rounds = 20, flood = 10 * flood_rounds };
enum { exchange_tag, flood_tag, unused_tag };
enum { goes_on, floods, stops };

// Both ends of a link meet at the same turn, and so agree on its route. The probe ends the last
// burst. Returns what rank 0 has seen.
static int exchange(int count, int step, int news) {
  int sent[ranks][3], received[3], found;
  MPI_Request requests[ranks];
  MPI_Iprobe(MPI_ANY_SOURCE, unused_tag, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  for (int turn = 1; turn < ranks; turn++) {
    const int peer = rank ^ turn;
    sent[turn][0] = step, sent[turn][1] = rank * ranks + peer, sent[turn][2] = news;
    MPI_Isend(sent[turn], 3, MPI_INT, peer < count ? peer : MPI_PROC_NULL, exchange_tag,
              MPI_COMM_WORLD, &requests[turn]);
  }
  for (int peer = 0; peer < count; peer++) {
    if (peer == rank) continue;
    MPI_Recv(received, 3, MPI_INT, peer, exchange_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(received[0] == step && received[1] == peer * ranks + rank);
    if (peer == 0) news = received[2];
  }
  MPI_Waitall(ranks - 1, requests + 1, MPI_STATUSES_IGNORE);
  return news;
}

static void send_flood(void) {
  static int messages[flood][words];
  static MPI_Request requests[flood];
  for (int index = 0; index < flood; index++) {
    messages[index][words - 1] = index;
    MPI_Isend(messages[index], words, MPI_INT, ranks - 1, flood_tag, MPI_COMM_WORLD,
              &requests[index]);
    if ((index + 1) % (flood / flood_rounds) == 0) exchange(ranks - 1, index, goes_on);
  }
  if (rank == 0) puts("the others are done"), fflush(stdout);
  MPI_Waitall(flood, requests, MPI_STATUSES_IGNORE);
}

static void receive_floods(void) {
  int message[words];
  for (int index = 0; index < flood * (ranks - 1); index++) {
    MPI_Recv(message, words, MPI_INT, index / flood, flood_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(message[words - 1] == index % flood);
  }
}

static int exists(const char* name) {
  return access(name, F_OK) == 0;
}

int main(void) {
  begin(MPI_THREAD_SINGLE);
  EXPECT(size == ranks);
  int news = goes_on;
  for (int step = 1; news == goes_on; step++, usleep(50000)) {
    news = exchange(ranks, step, exists("stop") ? stops : exists("pause") ? floods : goes_on);
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
  }
  if (news == stops) return end();
  puts("waiting"), fflush(stdout);
  while (!exists("go")) usleep(50000);
  (rank == ranks - 1 ? receive_floods : send_flood)();
  return end();
}
