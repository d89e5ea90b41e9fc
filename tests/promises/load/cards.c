// Floods of tiny blocking sends around the ring, into long queues of receives that were posted
// ahead. The receives for the second batch are posted first, so each message of the first has to
// pass them all.
#include "load.h"

enum { most_messages = 300, most_words = 12, batch_count = 2, first_lane = 2 };

struct batch {
  int count;
  u64 messages[most_messages][most_words];
  MPI_Request requests[most_messages];
};

static struct batch batches[batch_count];
static MPI_Comm ring;
static u64 messages_sent;

static int count_cards(int tag, int from) {
  u64 die = dice(140 + tag, from, 0);
  return (die >> 8) % (die % 8 ? 8 : most_messages);
}

static void note_small_message(const char* verb, int tag, int peer, const u64* message,
                               int length) {
  note("%s %d %d %" PRIu64 " %d %" PRIx64 "\n", verb, first_lane + tag, peer, message[0], length,
       hash(message, length));
}

static void post_receives(int tag, int from) {
  struct batch* batch = &batches[tag];
  batch->count = count_cards(tag, from);
  for (int index = 0; index < batch->count; index++) {
    u64 die = dice(142, index, 0);
    MPI(Irecv(batch->messages[index], sizeof batch->messages[index], MPI_BYTE,
              die % 3 ? from : MPI_ANY_SOURCE, tag == 0 && die % 5 == 0 ? MPI_ANY_TAG : tag, ring,
              &batch->requests[index]));
  }
}

static void send_cards(int tag, int to) {
  u64 messages[most_messages][most_words];
  int lengths[most_messages], count = count_cards(tag, rank);
  for (int index = 0; index < count; index++) {
    lengths[index] = 8 + mix(digest, index) % (8 * most_words - 7);
    fill(messages[index], lengths[index], mix(digest, messages_sent));
    messages[index][0] = messages_sent++;
    note_small_message("S", tag, to, messages[index], lengths[index]);
  }
  fflush(record);
  for (int index = 0; index < count; index++)
    MPI(Send(messages[index], lengths[index], MPI_BYTE, to, tag, ring));
}

static u64 read_cards(int tag, u64 learned) {
  struct batch* batch = &batches[tag];
  for (int index = 0, length; index < batch->count; index++) {
    MPI_Status status;
    MPI(Wait(&batch->requests[index], &status));
    MPI(Get_count(&status, MPI_BYTE, &length));
    note_small_message("R", status.MPI_TAG, status.MPI_SOURCE, batch->messages[index], length);
    learned = mix(learned, hash(batch->messages[index], length));
  }
  return learned;
}

void exchange_cards(void) {
  if (step == 0) MPI(Comm_dup(MPI_COMM_WORLD, &ring));
  for (int tag = batch_count - 1; tag >= 0; tag--) post_receives(tag, (rank + ranks - 1) % ranks);
  for (int tag = 0; tag < batch_count; tag++) send_cards(tag, (rank + 1) % ranks);
  digest = mix(digest, read_cards(1, read_cards(0, 0)));
}
