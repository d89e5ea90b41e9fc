// A table that the ranks of one first node share, and the C library that a rank began with.
#include <gnu/libc-version.h>

#include "load.h"

// At the start of the first rank's part.
struct head {
  _Atomic u64 tickets, ticks, baton;
};
enum { head_words = 512, slice_words = 3000 };

static MPI_Win window = MPI_WIN_NULL;
static MPI_Comm group;
static int place, size;
static long born;
static size_t words, used;  // of each part; the pages beyond `used` have never been touched
static u64* parts[max_ranks];
static struct head* head;

static pthread_t ticker;
static atomic_bool ticking;
static u64 own_ticks;

// Counts in the window and in private memory, outside MPI. The two agree only if a move reads the
// window and all its ranks in one instant.
static void* tick(void* unused) {
  for (; ticking; nap(300))
    for (int i = 0; i < 200; i++, own_ticks++) head->ticks++;
  return unused;
}

static void meet(void) {
  MPI(Win_sync(window));
  MPI(Barrier(group));
  MPI(Win_sync(window));
}

// The reference has all ranks on one host, so the node's ranks are split once more.
static void find_group(void) {
  MPI_Comm node;
  int first;
  MPI(Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
  MPI(Comm_size(node, &size));
  MPI(Allreduce(&rank, &first, 1, MPI_INT, MPI_MIN, node));
  note("H %d %d\n", first, size);
  MPI(Comm_split(node, rank / options.group, rank, &group));
  MPI(Comm_free(&node));
  MPI(Comm_rank(group, &place));
  MPI(Comm_size(group, &size));
}

static void open_table(void) {
  find_group();
  born = step;
  words = 4 * slice_words + dice(50, 0, 0) % 9999 + (dice(50, 1, 0) % 2 ? (5 << 20) / size : 0);
  used = words / 2;
  bool has_gaps = dice(50, 2, 0) % 2;
  MPI_Info info;
  u64* own;
  MPI(Info_create(&info));
  if (has_gaps) MPI(Info_set(info, "alloc_shared_noncontig", "true"));
  MPI(Win_allocate_shared(8 * (head_words + words), 8, info, group, &own, &window));
  MPI(Info_free(&info));
  for (int other = 0; other < size; other++) {
    MPI_Aint length;
    int unit;
    MPI(Win_shared_query(window, other, &length, &unit, &parts[other]));
    if (other == 0) head = (struct head*)parts[0];
    parts[other] += head_words;
    if (!has_gaps) value("table-offset", parts[other] - parts[0]);
  }
  MPI(Win_lock_all(0, window));
  memset(own, 0, 8 * head_words);
  fill(parts[place], 8 * used, digest);
  meet();
  own_ticks = 0, ticking = true;
  need(pthread_create(&ticker, NULL, tick, NULL) == 0, "pthread_create");
}

void close_table(void) {
  if (window == MPI_WIN_NULL) return;
  ticking = false;
  pthread_join(ticker, NULL);
  meet();
  u64 ticks;
  MPI(Allreduce(&own_ticks, &ticks, 1, MPI_UINT64_T, MPI_SUM, group));
  value("table-ticks-lost", ticks - head->ticks);
  value("table", hash(parts[(place + 1) % size], 8 * used));
  note("E table.%d.%ld %" PRIu64 "\n", rank - place, born, head->tickets);
  MPI(Win_unlock_all(window));
  MPI(Win_free(&window));
  MPI(Comm_free(&group));
}

// Each rank waits for its turn with plain loads.
static void pass_baton(void) {
  while (head->baton != (u64)(step - born) * size + place) nap(200);
  head->baton++;
}

// Each rank writes its right neighbour's part, and reads its left neighbour's.
static void rewrite_parts(void) {
  int right = (place + 1) % size, left = (place + size - 1) % size;
  size_t at = dice(51, 0, 0) % (used - slice_words);
  u64 slice[slice_words];
  fill(slice, sizeof slice, digest);
  if (dice(52, rank, 0) % 3) {
    memcpy(parts[right] + at, slice, sizeof slice);
  } else {
    MPI(Put(slice, slice_words, MPI_UINT64_T, right, head_words + at, slice_words, MPI_UINT64_T,
            window));
    MPI(Win_flush(right, window));
  }
  for (int i = 0; i < 40; i++) parts[right][dice(53, rank, i) % used] += digest;
  if (used + slice_words <= words) {
    memcpy(parts[right] + used, slice, sizeof slice);
    used += slice_words;
  }
  meet();
  u64 seen = step % 16 ? hash(parts[left] + at, sizeof slice) : hash(parts[left], 8 * used);
  value("table", seen);
  digest = mix(digest, seen);
  meet();
}

// With "fleeting" the group has no window for half of its steps, and can be parted then.
void share_table(void) {
  bool is_turn = dice(54, 0, 0) % (with("fleeting") ? 25 : 150) == 0;
  if (window == MPI_WIN_NULL) {
    if (is_turn || !with("fleeting")) open_table();
  } else if (is_turn) {
    close_table();
  }
  if (window == MPI_WIN_NULL) return;
  for (int i = dice(55, rank, 0) % 8; i > 0; i--)
    note("T table.%d.%ld %" PRIu64 "\n", rank - place, born, head->tickets++);
  pass_baton();
  rewrite_parts();
}

// The text is in a page that no process writes, so a move could take it from the node's own file.
void note_library(void) {
  const char* release = gnu_get_libc_release();
  value("library", hash(release, strlen(release)));
}
