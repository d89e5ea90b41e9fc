// The layout of a message, and its checks.
#include "message.h"

#include <inttypes.h>

#include "job.h"
#include "options.h"
#include "record.h"

enum { sequence_word, stamp_word, steps_word, header_words };
static const uint64_t payload_stride = 0x9e3779b97f4a7c15;

static uint64_t* sent_to;
static uint64_t* received_from;
static uint64_t sent_in_all;

void messages_create(void) {
  sent_to = allocate(job.size, sizeof *sent_to);
  received_from = allocate(job.size, sizeof *received_from);
}

uint64_t messages_sent(void) {
  return sent_in_all;
}

size_t message_words(uint64_t bytes) {
  const size_t words = bytes / sizeof(uint64_t);
  return words > header_words ? words : header_words;
}

static uint64_t identity(int source, int destination, uint64_t sequence) {
  return mix(mix(mix(options.seed, source), destination), sequence);
}

size_t message_draw_words(int destination) {
  const uint64_t draw = identity(job.rank, destination, sent_to[destination]);
  const size_t least = message_words(options.min_bytes);
  const size_t most = message_words(options.max_bytes);
  int octaves = 1;
  while (least << octaves < most) octaves++;
  const int coin_tosses = __builtin_ctzll(draw | 1ULL << (octaves - 1));
  const size_t low = least << (options.mostly_small ? coin_tosses : (int)(draw % octaves));
  const size_t high = 2 * low < most ? 2 * low : most;
  return low + (draw >> 32) % (high - low + 1);
}

// The length is part of the seed, so a message that was cut short does not pass.
static uint64_t payload_seed(int source, int destination, const uint64_t* message, size_t words) {
  const uint64_t seed = identity(source, destination, message[sequence_word]);
  return mix(mix(seed, message[stamp_word]), words);
}

void message_fill(uint64_t* message, size_t words, int destination) {
  message[sequence_word] = sent_to[destination]++;
  message[stamp_word] = job.digest;
  message[steps_word] = job.steps;
  uint64_t value = payload_seed(job.rank, destination, message, words);
  for (size_t i = header_words; i < words; i++) message[i] = value += payload_stride;
  record_message(record_sent, destination, message[sequence_word], message, words);
  sent_in_all++;
}

static bool payload_is_right(const uint64_t* message, size_t words, uint64_t value) {
  uint64_t wrong_bits = 0;
  for (size_t i = header_words; i < words; i++)
    wrong_bits |= message[i] ^ (value += payload_stride);
  return wrong_bits == 0;
}

uint64_t message_accept(const uint64_t* message, const MPI_Status* status) {
  const int source = status->MPI_SOURCE;
  int words;
  MPI_Get_count(status, MPI_UINT64_T, &words);
  if (words < header_words) fail("a message from rank %d has only %d words", source, words);
  const uint64_t sequence = message[sequence_word];
  record_message(record_received, source, sequence, message, words);

  const uint64_t due = received_from[source]++;
  if (sequence != due) {
    fail("message %" PRIu64 " from rank %d came when %" PRIu64 " was due", sequence, source, due);
  }
  const uint64_t seed = payload_seed(source, job.rank, message, words);
  if (!payload_is_right(message, words, seed)) {
    fail("message %" PRIu64 " from rank %d is damaged", sequence, source);
  }
  // Sinks take part in no reduction, so this is how they learn when to stop.
  if (message[steps_word] < job.steps) job.steps = message[steps_word];
  return seed;
}
