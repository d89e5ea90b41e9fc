// Messages and collectives.
#include "load.h"

struct message {
  char* bytes;
  int length;
};

// Ring neighbours talk all the time. Others do so seldom, and so hold stale addresses.
static int sparse_count(u64 roll, int distance) {
  if (roll % 6000 == 0) return 1500;
  if (distance == 1 || distance == ranks - 1) return 1 + roll % 4;
  if (step % 4 == 2 && with("every-pair")) return 1;
  return roll % 400 == 1 ? 3 : 0;
}

// Some lengths are at a power of two, or next to it.
static int sparse_length(u64 roll, int index) {
  u64 spread = roll >> 20;
  if (index > 8) return 8 + spread % 200;
  if (roll % 500 == 0) return 8 + spread % (3 << 20);
  if (roll % 50 == 1) return (4096 << spread % 7) - 1 + (spread >> 8) % 3;
  return 8 + spread % 3000;
}

static int messages_between(int lane, int from, int to) {
  int distance = (to - from + ranks) % ranks;
  u64 roll = dice(lane, from, to);
  if (with("gossip")) return 1 + roll % 2;
  if (with("sparse")) return sparse_count(roll, distance);
  if (distance != 1 && distance != ranks - 1 && roll % 3) return 0;
  int flood = (roll >> 8) % 40 == 0 || to == (int)(mix(options.seed, step / 64) % ranks);
  return (roll >> 16) % (2 * options.traffic * (flood ? 6 : 1) + 1);
}

static int length_of(int lane, int from, int to, int index) {
  u64 roll = mix(dice(lane, from, to), index);
  // Short messages keep links relayed, and a spell of longer ones makes them direct.
  if (with("gossip")) return 8 + (roll >> 8) % (step % 400 < 340 ? 900 : 9000);
  if (with("sparse")) return sparse_length(roll, index);
  int class = roll % 200;
  long most = class < 4     ? 1
              : class < 120 ? 100
              : class < 185 ? 5000
              : class < 199 ? 70000
                            : options.big;
  return (roll >> 8) % (most < options.big ? most : options.big);
}

static void note_message(char kind, int lane, int peer, struct message m) {
  u64 number = 0;
  if (m.length >= 8) memcpy(&number, m.bytes, 8);
  note("%c %d %d %" PRIu64 " %d %" PRIx64 "\n", kind, lane, peer, number, m.length,
       hash(m.bytes, m.length));
}

static void take(struct lane* lane, int from, struct message m, u64* chains) {
  note_message('R', lane->id, from, m);
  chains[from] = mix(chains[from], hash(m.bytes, m.length));
  free(m.bytes);
}

static void receive_posted(struct lane* lane, int tag, int count, u64* chains) {
  struct message* in = calloc(count + 1, sizeof *in);
  MPI_Request* requests = calloc(count + 1, sizeof *requests);
  MPI_Status* statuses = calloc(count + 1, sizeof *statuses);
  int n = 0;
  for (int from = 0; from < ranks; from++)
    for (int i = 0; i < messages_between(lane->id, from, rank); i++, n++) {
      int room = length_of(lane->id, from, rank, i) + 16;
      in[n].bytes = malloc(room);
      MPI(Irecv(in[n].bytes, room, MPI_BYTE, from, i % 2 ? tag : MPI_ANY_TAG, lane->comm,
                &requests[n]));
    }
  if (dice(1, rank, 0) % 2)
    MPI(Waitall(count, requests, statuses));
  else
    for (int left = count, which; left > 0; left--) {
      MPI_Status status;
      MPI(Waitany(count, requests, &which, &status));
      statuses[which] = status;
    }
  for (n = 0; n < count; n++) {
    MPI(Get_count(&statuses[n], MPI_BYTE, &in[n].length));
    take(lane, statuses[n].MPI_SOURCE, in[n], chains);
  }
  free(in), free(requests), free(statuses);
}

static void receive_probed(struct lane* lane, int tag, int count, u64* chains) {
  int style = dice(2, rank, 0) % 3;
  while (count-- > 0) {
    MPI_Status status;
    MPI_Message handle;
    struct message m;
    if (style == 0)
      MPI(Probe(MPI_ANY_SOURCE, tag, lane->comm, &status));
    else if (style == 1)
      MPI(Mprobe(MPI_ANY_SOURCE, tag, lane->comm, &handle, &status));
    else
      for (int found = 0; !found; sched_yield())
        MPI(Improbe(MPI_ANY_SOURCE, tag, lane->comm, &found, &handle, &status));
    MPI(Get_count(&status, MPI_BYTE, &m.length));
    m.bytes = malloc(m.length + 1);
    if (style == 0)
      MPI(Recv(m.bytes, m.length, MPI_BYTE, status.MPI_SOURCE, tag, lane->comm, MPI_STATUS_IGNORE));
    else
      MPI(Mrecv(m.bytes, m.length, MPI_BYTE, &handle, MPI_STATUS_IGNORE));
    take(lane, status.MPI_SOURCE, m, chains);
  }
}

static void send_as_one_item(struct message m, int to, int tag, MPI_Comm comm,
                             MPI_Request* request) {
  MPI_Datatype whole;
  MPI(Type_contiguous(m.length, MPI_BYTE, &whole));
  MPI(Type_commit(&whole));
  MPI(Isend(m.bytes, 1, whole, to, tag, comm, request));
  MPI(Type_free(&whole));
}

void* exchange(void* argument) {
  struct lane* lane = argument;
  int tag = step % 30000, sends = 0, receives = 0, n = 0;
  for (int peer = 0; peer < ranks; peer++) {
    sends += messages_between(lane->id, rank, peer);
    receives += messages_between(lane->id, peer, rank);
  }
  struct message* out = calloc(sends + 1, sizeof *out);
  MPI_Request* requests = calloc(sends + 1, sizeof *requests);
  for (int to = 0; to < ranks; to++)
    for (int i = 0; i < messages_between(lane->id, rank, to); i++, n++) {
      u64 number = ++lane->sent[to];
      struct message m = {.length = length_of(lane->id, rank, to, i)};
      m.bytes = malloc(m.length + 8);
      fill(m.bytes, m.length, mix(digest, number));
      memcpy(m.bytes, &number, 8);
      note_message('S', lane->id, to, out[n] = m);
      if (with("sparse") && dice(3, n, rank) % 8 == 1)
        send_as_one_item(m, to, tag, lane->comm, &requests[n]);
      else if (dice(3, n, rank) % 8 || to == rank)
        MPI(Isend(m.bytes, m.length, MPI_BYTE, to, tag, lane->comm, &requests[n]));
      else
        MPI(Issend(m.bytes, m.length, MPI_BYTE, to, tag, lane->comm, &requests[n]));
    }
  u64 chains[max_ranks] = {0};
  (dice(4, rank, lane->id) % 2 ? receive_posted : receive_probed)(lane, tag, receives, chains);
  MPI(Waitall(sends, requests, MPI_STATUSES_IGNORE));
  while (n > 0) free(out[--n].bytes);
  free(out), free(requests);
  lane->digest = hash(chains, sizeof chains);
  return NULL;
}

// Rank 0 sends the last rank one message of over 2 GiB. Each page has a word of its own.
void giant_message(void) {
  enum { words = (1 << 28) + 4096, stride = 509 };
  static u64* bytes;
  u64 h = 0;
  if (rank != 0 && rank != ranks - 1) return;
  if (!bytes) bytes = calloc(words, 8);
  if (rank == 0) {
    for (long at = 0; at < words; at += stride) bytes[at] = digest + at;
    MPI(Send(bytes, words, MPI_UINT64_T, ranks - 1, 0, MPI_COMM_WORLD));
  } else {
    MPI(Recv(bytes, words, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    h = hash(bytes, 8L * words);
  }
  value("giant", h);
}

// ---- Sessions. Open MPI 4, which is the reference, has none and duplicates the world.

#ifdef MPI_SESSION_NULL
static MPI_Session session = MPI_SESSION_NULL;
#endif

void renew_from_session(MPI_Comm* comm) {
  MPI(Comm_free(comm));
#ifdef MPI_SESSION_NULL
  MPI_Group group;
  if (session == MPI_SESSION_NULL) MPI(Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session));
  MPI(Group_from_session_pset(session, "mpi://WORLD", &group));
  MPI(Comm_create_from_group(group, path("lane.%ld", step), MPI_INFO_NULL, MPI_ERRORS_RETURN,
                             comm));
  MPI(Group_free(&group));
#else
  MPI(Comm_dup(MPI_COMM_WORLD, comm));
#endif
  int place;
  MPI(Comm_rank(*comm, &place));
  value("session", place);
}

void end_session(void) {
#ifdef MPI_SESSION_NULL
  MPI(Session_finalize(&session));
#endif
}

// ---- Collectives

void collectives(void) {
  static MPI_Request pending = MPI_REQUEST_NULL;
  static u64 mine[512], sums[512];
  MPI(Wait(&pending, MPI_STATUS_IGNORE));  // begun some steps ago
  digest = mix(digest, hash(sums, sizeof sums));
  fill(mine, sizeof mine, digest);
  if (step >= 0)
    MPI(Iallreduce(mine, sums, 512, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD, &pending));
  else
    return;

  int words = 1 + dice(5, 0, 0) % (dice(5, 1, 0) % 8 ? 64 : 1 + options.big / 8 / ranks);
  u64 *a = malloc(8 * words * ranks), *b = calloc(words * ranks, 8);
  fill(a, 8 * words * ranks, digest);
  switch (dice(6, 0, 0) % 5) {
    case 0:
      MPI(Allreduce(a, b, words * ranks, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD));
      break;
    case 1:
      MPI(Alltoall(a, words, MPI_UINT64_T, b, words, MPI_UINT64_T, MPI_COMM_WORLD));
      break;
    case 2:
      MPI(Allgather(a, words, MPI_UINT64_T, b, words, MPI_UINT64_T, MPI_COMM_WORLD));
      break;
    case 3:
      MPI(Scan(a, b, words, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD));
      break;
    default: {
      MPI_Comm part;
      int members[max_ranks + 1] = {0};
      MPI(Comm_split(MPI_COMM_WORLD, dice(7, rank, 0) % 2, -rank, &part));
      MPI(Comm_rank(part, &members[max_ranks]));
      MPI(Allgather(&rank, 1, MPI_INT, members, 1, MPI_INT, part));
      value("group", hash(members, sizeof members));
      MPI(Bcast(a, words, MPI_UINT64_T, 0, part));
      memcpy(b, a, 8 * words);
      MPI(Comm_free(&part));
    }
  }
  digest = mix(digest, hash(b, 8 * words * ranks));
  free(a), free(b);

  int kind = step / 4 % 3, count = kind == 2 ? 3000 : 1 + kind * 40;
  static double terms[3000], sum[3000];
  for (int i = 0; i < count; i++)
    terms[i] = (double)(int64_t)mix(rank, i) / (1 + mix(i, rank) % 99991);
  MPI(Allreduce(terms, sum, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD));
  note("F %d %" PRIx64 "\n", kind, hash(sum, 8 * count));
}
