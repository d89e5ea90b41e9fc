// Local files as a rank can use them while a drain in waves has parted its group: through
// descriptors of its own. On an errand, the ranks also use each other's files by name.
#include "load.h"

enum { table_size = 1 << 16 };

static int diary, table, unnamed;
static FILE* stream;

static int create(const char* name, int flags) {
  return SYS(open(path("%s.%d", name, rank), O_RDWR | O_CREAT | O_CLOEXEC | flags, 0644));
}

static void open_diary(void) {
  diary = create("diary", O_APPEND);
  table = create("index", 0);
  unnamed = create("unnamed", 0);
  stream = fdopen(create("notes", 0), "w");
  SYS(unlink(path("unnamed.%d", rank)));
  sync_directory(".");
}

// The recorder asks for an errand, and the reference then has one in the same step.
static bool has_errand(void) {
  int asked = 0;
  if (rank == 0 && options.steps)
    asked = !access(path("%s/../errand.%ld", options.records, step), F_OK);
  else if (rank == 0 && !access(path("%s/errand", options.records), F_OK))
    asked =
        !rename(path("%s/errand", options.records), path("%s/errand.%ld", options.records, step));
  MPI(Bcast(&asked, 1, MPI_INT, 0, MPI_COMM_WORLD));
  return asked;
}

static void run_errand(void) {
  fflush(stream);
  MPI(Barrier(MPI_COMM_WORLD));
  const long first = rank - rank % options.group;
  for (long mate = first; mate < first + options.group; mate++) {
    value("mate", hash_of_file(path("diary.%ld", mate)));
    value("mate",
          mix(hash_of_file(path("index.%ld", mate)), hash_of_file(path("notes.%ld", mate))));
  }
  sharing();
  tend_estate();
  if (dice(160, rank, 0) % 2) return;
  SYS(close(table));
  SYS(rename(path("index.%d", rank), path("index.%d.old", rank)));
  table = create("index", O_EXCL);
}

static u64 scribble(int file, u64 roll) {
  u64 word = 0;
  if (roll % 64 == 1) SYS(ftruncate(file, (roll >> 8) % table_size));
  SYS(pwrite(file, &digest, 8, (roll >> 16) % table_size));
  SYS(pread(file, &word, 8, (roll >> 32) % table_size));
  struct stat found;
  SYS(syscall(SYS_fstat, file, &found));
  return mix(word, found.st_size);
}

void keep_diary(void) {
  if (step == 0) open_diary();
  const u64 roll = dice(161, rank, 0);
  u64 earlier = 0;
  value("entry", digest);
  fflush(record);
  SYS(write(diary, &digest, 8));
  if (roll % 4 == 0 && SYS(fdatasync(diary)) == 0) note("L %ld\n", step), fflush(record);
  SYS(pread(diary, &earlier, 8, 8 * ((roll >> 8) % (step + 1))));
  fprintf(stream, "%ld %" PRIx64 "\n", step, digest);
  const u64 learned = mix(earlier, mix(scribble(table, roll), scribble(unnamed, next_word(roll))));
  value("diary", learned);
  digest = mix(digest, learned);
  if (has_errand()) run_errand();
}
