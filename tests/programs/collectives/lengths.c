// lengths NAME: collectives whose ranks give different lengths. MPI forbids them, but programs have
// them.
#include <string.h>

#include "library.h"

#define WORLD MPI_COMM_WORLD
enum { untouched = -1, words_max = 1 << 23 };
static int rank, size;
static int in[words_max], out[words_max];
// Of the receives. With a step of 2, their datatype has gaps.
static int step = 1;
static MPI_Datatype type;

static int word(int sender, int index) {
  return sender << 24 | index;
}

static void prepare(int words) {
  for (int i = 0; i < words; i++) in[i] = word(rank, i);
  memset(out, untouched, step * words * sizeof *out);
}

// The block has `room` words. Its sender has given `count`, from its word `first` on.
static void require_block(const char* call, int block, int room, int sender, int first, int count) {
  for (int i = 0; i < room * step; i++) {
    const int expected = i % step || i / step >= count ? untouched : word(sender, first + i / step);
    REQUIRE(out[block * room * step + i] == expected, "%s at rank %d: word %d of block %d, of %d",
            call, rank, i, block, room);
  }
}

static int shortened(int room, int turn) {
  return (int[]){room, 1, room / 2, room - 1}[turn % 4];
}

static void send_short_blocks(int room, int turn) {
  const int root = turn % size, own = shortened(room, rank + turn);
  prepare(room * size);
  MPI_Gather(in, own, MPI_INT, out, room, type, root, WORLD);
  for (int each = 0; rank == root && each < size; each++)
    require_block("gather", each, room, each, 0, shortened(room, each + turn));
  prepare(room * size);
  MPI_Allgather(in, own, MPI_INT, out, room, type, WORLD);
  for (int each = 0; each < size; each++)
    require_block("allgather", each, room, each, 0, shortened(room, each + turn));
  prepare(room * size);
  MPI_Alltoall(in, own, MPI_INT, out, room, type, WORLD);
  for (int each = 0; each < size; each++) {
    const int count = shortened(room, each + turn);
    require_block("all-to-all", each, room, each, rank * count, count);
  }
  prepare(room * size);
  MPI_Gather(in, rank == root ? 1 : room, MPI_INT, out, room, type, root, WORLD);
  for (int each = 0; rank == root && each < size; each++)
    require_block("gather with a short root", each, room, each, 0, each == root ? 1 : room);
}

static void require_error_only_if_cut(int error, int is_cut) {
  MPI_Error_class(error, &error);
#ifdef I_MPI_VERSION
  is_cut = 0;
#endif
  REQUIRE(error == (is_cut ? MPI_ERR_TRUNCATE : MPI_SUCCESS), "error %d at rank %d", error, rank);
}

static void receive_from_root(int count, int room, int root) {
  prepare(count * size + room);
  require_error_only_if_cut(MPI_Scatter(in, count, MPI_INT, out, room, type, root, WORLD),
                            room < count);
  require_block("scatter", 0, room + 1, root, rank * count, room < count ? room : count);
  prepare(count + room);
  if (rank == root) {
    MPI_Bcast(in, count, MPI_INT, root, WORLD);
  } else {
    require_error_only_if_cut(MPI_Bcast(out, room, type, root, WORLD), room < count);
    require_block("broadcast", 0, room + 1, root, 0, room < count ? room : count);
  }
}

// The lengths lie on both sides of each limit at which a block takes another way.
static void try_lengths(int cuts) {
  const int counts[] = {4, 900, 12000, 20000, 70000};
  for (int turn = 0; turn < 10; turn++) {
    const int count = counts[turn / 2];
    const int roomy = (int[]){count, count + 3, 80000}[(rank + turn) % 3];
    if (!cuts) send_short_blocks(count, turn);
    receive_from_root(count, cuts ? shortened(count, rank + turn) : roomy, turn % size);
  }
  // The root's own block does not tell it that this is over 8 MiB in all.
  const int room = (1 << 21) / size + 1;
  if (cuts || step > 1) return;
  prepare(room * size);
  MPI_Gather(in, rank == 0 ? 1 : room, MPI_INT, out, room, type, 0, WORLD);
  for (int each = 0; rank == 0 && each < size; each++)
    require_block("long gather", each, room, each, 0, each == 0 ? 1 : room);
}

// On four ranks, of which the last two differ from the first.
static void make_mistake(const char* name) {
  const int is_long = strncmp(name, "long-", 5) == 0;
  const int count = rank < 2 ? 1 : is_long ? 50000 : 2;
  const int counts[] = {count, 3 - count, 1, 1}, places[] = {0, 2, 4, 6};
  if (strstr(name, "allgatherv"))
    MPI_Allgatherv(in, counts[rank], MPI_INT, out, counts, places, MPI_INT, WORLD);
  else if (strstr(name, "allgather"))
    MPI_Allgather(in, count, MPI_INT, out, count, MPI_INT, WORLD);
  else if (strstr(name, "alltoall"))
    MPI_Alltoall(in, count, MPI_INT, out, count, MPI_INT, WORLD);
  else if (strstr(name, "gather"))
    MPI_Gather(in, rank < 2 ? 1 : 1 << 20, MPI_INT, out, 1 << 20, MPI_INT, 0, WORLD);
  else
    MPI_Bcast(out, rank < 2, MPI_INT, 0, WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  for (int call = 0; call < 300; call++) MPI_Barrier(WORLD);
  const int cuts = strcmp(argv[1], "cut") == 0;
  if (cuts) MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  if (cuts || strcmp(argv[1], "short") == 0) {
    type = MPI_INT;
    try_lengths(cuts);
    step = 2;
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &type);
    MPI_Type_commit(&type);
    try_lengths(cuts);
  } else {
    make_mistake(argv[1]);
  }
  MPI_Barrier(WORLD);
  if (rank == 0) puts("ok");
  MPI_Finalize();
}
