// Senders that run ahead of their receiver, each kind by more than a rank may take for messages.
#include "load.h"

enum { records = 3000, words = 1 << 14 };
static u64 block[1 << 17];

static void send_record(int number) {
  block[0] = mix(digest, number);
  MPI(Send(block, words, MPI_UINT64_T, 0, 1, MPI_COMM_WORLD));
}

static void take_record(int from, int count) {
  MPI(Recv(block, count, MPI_UINT64_T, from, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
  digest = mix(digest, block[0]);
}

// Rank 0 takes a record from each of the others in turn, so while one is frozen the rest run ahead.
static void level(void) {
  for (int i = 0; i < records; i++) {
    if (rank > 0) send_record(i);
    for (int from = 1; rank == 0 && from < ranks; from++) take_record(from, words);
  }
}

// Rank 0 takes all of one rank's records before any of the next one's, as serial output does.
static void in_turn(void) {
  for (int i = 0; rank > 0 && i < records; i++) send_record(i);
  for (int from = 1; rank == 0 && from < ranks; from++)
    for (int i = 0; i < records; i++) take_record(from, words);
}

static void reducing(void) {
  for (int i = 0; i < records; i++) {
    block[0] = mix(digest, i);
    MPI(Reduce(block, block + words, words, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD));
    if (rank == 0) digest = mix(digest, block[words]);
  }
}

// The buffer has room for one step's messages, and all are received before the next step.
static void buffered(void) {
  enum { messages = 16, length = 1 << 13, room = messages * (8 * length + MPI_BSEND_OVERHEAD) };
  if (step == 0) MPI(Buffer_attach(malloc(room), room));
  for (int i = 0; i < messages; i++) {
    fill(block, 8 * length, digest + i);
    MPI(Bsend(block, length, MPI_UINT64_T, (rank + 1) % ranks, 1, MPI_COMM_WORLD));
  }
  for (int i = 0; i < messages; i++) {
    take_record((rank + ranks - 1) % ranks, length);
    digest = mix(digest, hash(block, 8 * length));
  }
}

// Rank 0 sends buffered messages with no handshake, at a rate for which its buffer is ample while
// the receivers run. The reference, which has no pace, sends them plainly.
static void streaming(void) {
  enum { room = 32 << 20, bytes_per_microsecond = 200 };
  int length = options.seed % 2 ? 1 << 17 : 1 << 14;
  if (step == 0) MPI(Buffer_attach(malloc(room), room));
  for (int i = 0; i < (1 << 26) / length; i++) {
    if (rank > 0) {
      take_record(0, length);
      continue;
    }
    block[0] = mix(digest, i);
    for (int to = 1; to < ranks; to++) {
      if (options.pace)
        MPI(Bsend(block, length, MPI_UINT64_T, to, 1, MPI_COMM_WORLD));
      else
        MPI(Send(block, length, MPI_UINT64_T, to, 1, MPI_COMM_WORLD));
    }
    if (options.pace) usleep(8 * length / bytes_per_microsecond);
  }
}

// Rank 0 frees its requests, and so never waits for a receiver.
static void freeing(void) {
  enum { messages = 50000, length = 1 << 10 };
  if (rank == 0) block[0] = digest;
  for (int i = 0; i < messages; i++) {
    if (rank > 0) take_record(0, length);
    for (int to = 1; rank == 0 && to < ranks; to++) {
      MPI_Request request;
      if (options.pace) {
        MPI(Isend(block, length, MPI_UINT64_T, to, 1, MPI_COMM_WORLD, &request));
        MPI(Request_free(&request));
      } else {
        MPI(Send(block, length, MPI_UINT64_T, to, 1, MPI_COMM_WORLD));
      }
    }
    if (rank == 0 && options.pace && i % 50 == 0) usleep(1000);
  }
}

// The others accumulate at rank 0, and wait only until they may use their buffers again.
static void accumulating(void) {
  MPI_Win window;
  u64* sums;
  MPI(Win_allocate(8 * words, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &sums, &window));
  memset(sums, 0, 8 * words);
  MPI(Barrier(MPI_COMM_WORLD));
  MPI(Win_lock_all(0, window));
  for (int i = 0; rank > 0 && i < records; i++) {
    block[i] = mix(digest, i);
    MPI(Accumulate(block, words, MPI_UINT64_T, 0, 0, words, MPI_UINT64_T, MPI_SUM, window));
    MPI(Win_flush_local(0, window));
  }
  MPI(Win_unlock_all(window));
  MPI(Barrier(MPI_COMM_WORLD));
  MPI(Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window));
  value("window", hash(sums, 8 * words));
  MPI(Win_unlock(rank, window));
  MPI(Win_free(&window));
}

void flood(void) {
  if (with("level")) level();
  if (with("in-turn")) in_turn();
  if (with("reducing")) reducing();
  if (with("buffered")) buffered();
  if (with("streaming")) streaming();
  if (with("freeing")) freeing();
  if (with("accumulating")) accumulating();
  MPI(Barrier(MPI_COMM_WORLD));
}
