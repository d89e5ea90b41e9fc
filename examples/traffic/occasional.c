// Reductions, large messages, the early MPI_Alltoall and the pairs that first talk late.
#include "occasional.h"

#include <mpi.h>
#include <stdlib.h>

#include "job.h"
#include "message.h"
#include "options.h"

enum { stop_word, digest_word, first_checked_word };

static MPI_Comm senders;
static uint64_t* sums;
static uint64_t* outgoing;
static uint64_t* incoming;

void occasional_create(void) {
  senders = MPI_COMM_WORLD;
  if (options.sinks) MPI_Comm_split(MPI_COMM_WORLD, job.rank < job.senders, job.rank, &senders);
  sums = allocate(message_words(options.reduce_bytes), sizeof *sums);
  outgoing = allocate(message_words(options.large_bytes), sizeof *outgoing);
  incoming = allocate(message_words(options.large_bytes), sizeof *incoming);
}

bool reduce(bool wants_to_stop) {
  const size_t words = message_words(options.reduce_bytes);
  const uint64_t sum_of_weights = (uint64_t)job.senders * (job.senders + 1) / 2;
  sums[stop_word] = wants_to_stop;
  sums[digest_word] = job.digest;
  for (size_t i = first_checked_word; i < words; i++) sums[i] = (job.rank + 1) * mix(job.step, i);
  MPI_Allreduce(MPI_IN_PLACE, sums, (int)words, MPI_UINT64_T, MPI_SUM, senders);
  for (size_t i = first_checked_word; i < words; i++) {
    if (sums[i] != sum_of_weights * mix(job.step, i)) fail("word %zu of a reduction is wrong", i);
  }
  job.digest = mix(job.digest, sums[digest_word]);
  return sums[stop_word] > 0;
}

static void shift(int ring_size, int distance, size_t words) {
  const int destination = (job.rank + distance) % ring_size;
  const int source = (job.rank + ring_size - distance) % ring_size;
  MPI_Status status;
  message_fill(outgoing, words, destination);
  MPI_Sendrecv(outgoing, (int)words, MPI_UINT64_T, destination, pair_tag, incoming, (int)words,
               MPI_UINT64_T, source, pair_tag, MPI_COMM_WORLD, &status);
  job.digest = mix(job.digest, message_accept(incoming, &status));
}

void pass_large_message(void) {
  shift(job.senders, 1, message_words(options.large_bytes));
}

void talk_to_all(void) {
  uint64_t* values = allocate(job.size, sizeof *values);
  for (int peer = 0; peer < job.size; peer++) values[peer] = mix(job.rank, peer);
  uint64_t* answers = allocate(job.size, sizeof *answers);
  MPI_Alltoall(values, 1, MPI_UINT64_T, answers, 1, MPI_UINT64_T, MPI_COMM_WORLD);
  for (int peer = 0; peer < job.size; peer++) {
    if (answers[peer] != mix(peer, job.rank)) fail("MPI_Alltoall is wrong from rank %d", peer);
  }
  free(values);
  free(answers);
}

// MPI_Alltoall passes small blocks through a few peers. Here all messages are under way at once.
void talk_to_each(void) {
  uint64_t* values = allocate(2 * (size_t)job.size, sizeof *values);
  uint64_t* answers = values + job.size;
  MPI_Request* requests = allocate(2 * (size_t)job.size, sizeof(MPI_Request));
  for (int distance = 0; distance < job.size; distance++) {
    const int peer = (job.rank + distance) % job.size;
    values[peer] = mix(job.rank, peer);
    MPI_Irecv(&answers[peer], 1, MPI_UINT64_T, peer, pair_tag, MPI_COMM_WORLD, &requests[peer]);
    MPI_Isend(&values[peer], 1, MPI_UINT64_T, peer, pair_tag, MPI_COMM_WORLD,
              &requests[job.size + peer]);
  }
  MPI_Waitall(2 * job.size, requests, MPI_STATUSES_IGNORE);
  for (int peer = 0; peer < job.size; peer++) {
    if (answers[peer] != mix(peer, job.rank)) fail("the message from rank %d is wrong", peer);
  }
  free(values);
  free(requests);
}

// Starts just past the far side of the ring: the rank opposite is a partner in reductions.
void talk_to_far_ranks(void) {
  for (int i = 1; i <= job.size && (uint64_t)i <= options.late_pairs; i++) {
    shift(job.size, (job.size / 2 + i) % job.size, message_words(0));
  }
}
