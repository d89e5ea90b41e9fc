// Prints the steps and the digest that the traffic generator must print, by one loop over all ranks
// with no messages. It shares only the options and mix() with the generator.
//
// usage: traffic-digest RANKS [OPTIONS OF THE GENERATOR]
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include "job.h"
#include "options.h"
#include "state.h"

enum { header_words = 3, block_ranks = 64 };

typedef struct {
  uint64_t digest;
  uint64_t stamp;  // the digest that its messages of this round carry
  uint64_t words;
  uint64_t factor;  // each rewritten word is factor * its first value + offset
  uint64_t offset;
} Rank;

static Rank* ranks;

static uint64_t word_of(int rank, uint64_t word) {
  const Rank* own = &ranks[rank];
  const uint64_t first = mix(mix(options.seed, rank), word);
  const bool is_rewritten = word < (uint64_t)(options.rewritten_share * (double)own->words);
  return is_rewritten ? own->factor * first + own->offset : first;
}

static void advance_state(int rank) {
  Rank* own = &ranks[rank];
  own->factor *= state_multiplier;
  own->offset = own->offset * state_multiplier + own->digest;
  own->stamp = own->digest = mix(own->digest, word_of(rank, own->digest % own->words));
}

static uint64_t words_in(uint64_t bytes) {
  return bytes / 8 > header_words ? bytes / 8 : header_words;
}

static uint64_t halo_words(uint64_t identity) {
  const uint64_t least = words_in(options.min_bytes);
  const uint64_t most = words_in(options.max_bytes);
  int octaves = 1;
  while (least << octaves < most) octaves++;
  const uint64_t low = least << identity % octaves;
  const uint64_t high = 2 * low < most ? 2 * low : most;
  return low + (identity >> 32) % (high - low + 1);
}

static uint64_t message_hash(int source, int destination, uint64_t sequence, bool is_halo) {
  const uint64_t identity = mix(mix(mix(options.seed, source), destination), sequence);
  return mix(mix(identity, ranks[source].stamp), is_halo ? halo_words(identity) : header_words);
}

static uint64_t neighbours_wanted(int rank) {
  if (options.fewest_neighbours == 0) return options.neighbours;
  const uint64_t kinds = (options.neighbours - options.fewest_neighbours) / 2 + 1;
  return options.neighbours - 2 * (rank / block_ranks % kinds);
}

static uint64_t messages_per_step(int rank, int peer) {
  const int apart = abs(rank - peer);
  const uint64_t needed = 2 * (uint64_t)(2 * apart < job.size ? apart : job.size - apart);
  if (needed > neighbours_wanted(rank) && needed > neighbours_wanted(peer)) return 0;
  const bool is_busy = (uint64_t)(peer < rank ? peer : rank) < options.busy_ranks;
  return options.messages * (is_busy ? options.busy_factor : 1);
}

static void receive_halo(int rank, uint64_t step) {
  const int reach = (int)options.neighbours / 2;
  uint64_t sum = 0;
  for (int distance = -reach; distance <= reach; distance++) {
    const int peer = (rank + job.size + distance) % job.size;
    const uint64_t count = distance == 0 ? 0 : messages_per_step(rank, peer);
    for (uint64_t i = 0; i < count; i++) sum += message_hash(peer, rank, step * count + i, true);
  }
  ranks[rank].digest = mix(ranks[rank].digest, sum);
}

static void take_step(uint64_t step) {
  for (int rank = 0; rank < job.size; rank++) advance_state(rank);
  for (int rank = 0; rank < job.size; rank++) receive_halo(rank, step);
  if (step % options.reduce_every != 0) return;
  uint64_t sum = 0;
  for (int rank = 0; rank < job.size; rank++) sum += ranks[rank].digest;
  for (int rank = 0; rank < job.size; rank++) ranks[rank].digest = mix(ranks[rank].digest, sum);
}

static void shift(int distance) {
  for (int rank = 0; rank < job.size; rank++) ranks[rank].stamp = ranks[rank].digest;
  for (int rank = 0; rank < job.size; rank++) {
    const int source = (rank + job.size - distance) % job.size;
    const uint64_t sequence = options.steps * messages_per_step(rank, source);
    ranks[rank].digest = mix(ranks[rank].digest, message_hash(source, rank, sequence, false));
  }
}

static uint64_t final_digest(int rank) {
  uint64_t sum = ranks[rank].words;
  for (uint64_t word = 0; word < ranks[rank].words; word++) sum += mix(word, word_of(rank, word));
  return mix(ranks[rank].digest, sum);
}

static void refuse_if(bool condition, const char* complaint) {
  if (!condition) return;
  fprintf(stderr, "traffic-digest: %s\n", complaint);
  exit(2);
}

int main(int argc, char** argv) {
  job.size = argc > 1 ? atoi(argv[1]) : 0;
  refuse_if(job.size <= 0, "the first argument must be the number of ranks");
  parse_options(argc - 1, argv + 1);
  refuse_if(options.until_file != NULL, "give the --steps that the job has printed, not --until");
  refuse_if(options.wander || options.smooth || options.hubs || options.sinks ||
                options.mostly_small || options.large_bytes || options.threads > 1,
            "it lacks --wander, --smooth, --hubs, --sinks, --mostly-small, --large and --threads");
  refuse_if(
      options.neighbours >= (uint64_t)job.size || 2 * options.late_pairs >= (uint64_t)job.size,
      "it needs more ranks than --neighbours, and than twice --late-pairs");

  ranks = allocate(job.size, sizeof *ranks);
  for (int rank = 0; rank < job.size; rank++) {
    const bool is_heavy = (uint64_t)rank < options.heavy_ranks;
    ranks[rank] = (Rank){.digest = mix(options.seed, rank),
                         .words = (is_heavy ? options.heavy_bytes : options.state_bytes) / 8 + 1,
                         .factor = 1};
  }
  for (uint64_t step = 0; step < options.steps; step++) take_step(step);
  for (int i = 1; i <= (int)options.late_pairs; i++) shift(job.size / 2 + i);
  uint64_t digest = 0;
  for (int rank = 0; rank < job.size; rank++) digest += final_digest(rank);
  printf("steps %" PRIu64 "\ndigest %016" PRIx64 "\n", options.steps, digest);
}
