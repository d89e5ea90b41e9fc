// The same short exchange with every other rank, again and again, which ferry bundles.
#include "load.h"

enum { rounds = 12, most_words = 100, halo_lane = 4 };

static void note_halo(char kind, int peer, const u64* words, int length) {
  note("%c %d %d %" PRIu64 " %d %" PRIx64 "\n", kind, halo_lane, peer, words[0], length,
       hash(words, length));
}

static int length_between(int from, int to) {
  return 8 * (1 + mix(options.seed, from * ranks + to) % most_words);
}

void exchange_halos(void) {
  static u64 in[max_ranks][most_words], out[max_ranks][most_words], number;
  static MPI_Comm comm;
  if (step == 0) MPI(Comm_dup(MPI_COMM_WORLD, &comm));
  for (int round = 0; round < rounds; round++, number++) {
    MPI_Request requests[2 * max_ranks];
    MPI_Status statuses[2 * max_ranks];
    int count = 0;
    for (int peer = 0; peer < ranks; peer++) {
      if (peer == rank) continue;
      fill(out[peer], length_between(rank, peer), mix(digest, peer));
      out[peer][0] = number;
      note_halo('S', peer, out[peer], length_between(rank, peer));
      MPI(Irecv(in[peer], sizeof in[peer], MPI_BYTE, peer, 0, comm, &requests[count++]));
    }
    fflush(record);
    for (int peer = 0; peer < ranks; peer++) {
      if (peer == rank) continue;
      MPI(Isend(out[peer], length_between(rank, peer), MPI_BYTE, peer, 0, comm,
                &requests[count++]));
    }
    MPI(Waitall(count, requests, statuses));
    for (int index = 0, length; index < ranks - 1; index++) {
      const int peer = statuses[index].MPI_SOURCE;
      MPI(Get_count(&statuses[index], MPI_BYTE, &length));
      note_halo('R', peer, in[peer], length);
      digest = mix(digest, hash(in[peer], length));
    }
  }
}
