// Several threads of each rank pass messages of mixed sizes round the ring at once.
#include <pthread.h>

#include "expect.h"

enum { threads = 4, rounds = 500, words_max = 100000 };

static void* pass_messages(void* argument) {
  const int tag = *(int*)argument, left = (rank + size - 1) % size;
  int *out = calloc(words_max, sizeof *out), *in = calloc(words_max, sizeof *in);
  for (int round = 0; round < rounds; round++) {
    const int words = round % 50 == tag ? words_max : 1 + round * 5;
    out[words - 1] = (round * threads + tag) * size + rank;
    MPI_Sendrecv(out, words, MPI_INT, (rank + 1) % size, tag, in, words, MPI_INT, left, tag,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(in[words - 1] == (round * threads + tag) * size + left);
  }
  free(out);
  free(in);
  return NULL;
}

int main(void) {
  begin(MPI_THREAD_MULTIPLE);
  pthread_t thread[threads];
  int tags[threads];
  for (int each = 0; each < threads; each++) {
    tags[each] = each;
    EXPECT(pthread_create(&thread[each], NULL, pass_messages, &tags[each]) == 0);
  }
  for (int each = 0; each < threads; each++) pthread_join(thread[each], NULL);
  return end();
}
