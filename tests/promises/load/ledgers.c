// Files that are never synced: two that stay open, and in a directory of the rank's own making a
// file that grows, a restart file that is replaced by renaming, and pages that come and go.
#include "load.h"

enum { steps_a_page = 16, pages_kept = 3 };

static char directory[32];
static int open_ledgers[2];

static const char* open_name(int index) {
  return index ? path("%s/scratch.%d", getenv("TMPDIR") ?: "/tmp", rank) : path("own.%d", rank);
}

// By name, or without one by descriptor.
static const char* numbers_of(const char* name, int descriptor) {
  struct stat found;
  need((name ? stat(name, &found) : fstat(descriptor, &found)) == 0, "stat");
  static char texts[8][40];
  static int next;
  char* text = texts[next++ % 8];
  sprintf(text, "%lx:%lx", found.st_dev, found.st_ino);
  return text;
}

struct path {
  char text[64];
};

static struct path in_closed_files(const char* name, long number) {
  struct path path;
  snprintf(path.text, sizeof path.text, "closed_files.%d/%s.%ld", rank, name, number);
  return path;
}

// Returns the file's new length.
static long append(struct path path, u64 word) {
  FILE* file = fopen(path.text, "a");
  need(file != NULL && fwrite(&word, sizeof word, 1, file) == 1, path.text);
  long length = ftell(file);
  need(fclose(file) == 0, path.text);
  return length;
}

static u64 look_up(struct path path, long index) {
  u64 word = 0;
  int file = open(path.text, O_RDONLY);
  need(file >= 0 && pread(file, &word, 8, 8 * index) == 8 && close(file) == 0, path.text);
  return word;
}

// A page that was torn out must not turn up again on a node where the rank once wrote it.
static u64 turn_page(long page, u64 digest) {
  append(in_closed_files("page", page), digest);
  if (page < pages_kept) return digest;
  struct path oldest = in_closed_files("page", page - pages_kept);
  u64 learned = look_up(oldest, 0), ghosts = 0;
  need(unlink(oldest.text) == 0, oldest.text);
  for (long torn = page - pages_kept; torn >= 0 && torn > page - 64; torn--)
    ghosts += access(in_closed_files("page", torn).text, F_OK) == 0;
  value("ghosts", ghosts);
  return learned;
}

// The draft has the same numbers when it is the restart file, a page later.
static void note_ids(long page, struct path restart, struct path draft) {
  note("N directory=%s appended=%s restart.%ld=%s restart.%ld=%s\n", numbers_of(directory, 0),
       numbers_of(in_closed_files("appended", 0).text, 0), page - 1, numbers_of(restart.text, 0),
       page, numbers_of(draft.text, 0));
  note("N own=%s own=%s scratch=%s scratch=%s cwd=%s\n", numbers_of(NULL, open_ledgers[0]),
       numbers_of(open_name(0), 0), numbers_of(NULL, open_ledgers[1]), numbers_of(open_name(1), 0),
       numbers_of(".", 0));
}

static u64 replace_restart_file(long page, u64 digest) {
  struct path restart = in_closed_files("restart", 0), draft = in_closed_files("draft", page);
  u64 learned = page ? look_up(restart, 0) : 0;
  append(draft, digest);
  if (page) note_ids(page, restart, draft);
  need(rename(draft.text, restart.text) == 0, restart.text);
  return learned;
}

static void make_ledgers(void) {
  snprintf(directory, sizeof directory, "closed_files.%d", rank);
  need(mkdir(directory, 0700) == 0, directory);
  for (int index = 0; index < 2; index++)
    open_ledgers[index] = SYS(open(open_name(index), O_RDWR | O_CREAT | O_TRUNC, 0600));
  SYS(flock(open_ledgers[0], LOCK_EX | LOCK_NB));
}

static u64 append_and_look_back(int file) {
  u64 earlier = 0;
  need(write(file, &digest, 8) == 8, "write");
  need(pread(file, &earlier, 8, 8 * (digest % (step + 1))) == 8, "pread");
  return mix(earlier, lseek(file, 0, SEEK_CUR));
}

void keep_ledgers(void) {
  if (step == 0) make_ledgers();
  struct path appended = in_closed_files("appended", 0);
  long entries = append(appended, digest) / 8, page = step / steps_a_page;
  u64 learned = look_up(appended, digest % entries);
  for (int index = 0; index < 2; index++)
    learned = mix(learned, append_and_look_back(open_ledgers[index]));
  if (step % steps_a_page == 0) {
    value("appended", entries);
    learned = mix(turn_page(page, learned), replace_restart_file(page, learned));
  }
  digest = mix(digest, learned);
}

void close_ledgers(void) {
  for (int index = 0; index < 2; index++) {
    value("ledger", hash_of_file(open_name(index)));
    SYS(close(open_ledgers[index]));
  }
  SYS(unlink(open_name(1)));
}
