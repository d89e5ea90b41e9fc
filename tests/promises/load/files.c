// Files in the working directory and in TMPDIR, and file locks.
#include "load.h"

u64 hash_of_file(const char* name) {
  int file = open(name, O_RDONLY | O_CLOEXEC);
  if (file < 0) return errno;
  char block[16384];
  u64 h = 0;
  for (long got; (got = SYS(read(file, block, sizeof block))) > 0;) h = mix(h, hash(block, got));
  close(file);
  return h;
}

static void note_listing(const char* directory) {
  struct dirent** entries;
  int count = SYS(scandir(directory, &entries, NULL, alphasort));
  flockfile(record);
  note("V listing %ld", step);
  for (int i = 0; i < count; free(entries[i++])) note(" %s", entries[i]->d_name);
  note("\n");
  funlockfile(record);
  if (count >= 0) free(entries);
}

// The contents begin with the step.
static void write_file(const char* name, int flags, size_t length, int sync) {
  u64* data = malloc(length + 8);
  fill(data, length, digest);
  data[0] = step;
  int file = SYS(open(name, O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0644));
  SYS(write(file, data, length));
  if (sync && !(flags & O_APPEND)) {
    note("B %s %ld %" PRIx64 "\n", strrchr(name, '/') + 1, step, hash(data, length));
    fflush(record);
  }
  if (sync) SYS(fsync(file));
  SYS(close(file));
  free(data);
}

void sync_directory(const char* name) {
  int directory = SYS(open(name, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  SYS(fsync(directory));
  close(directory);
}

void files(void) {
  enum { table_size = 1 << 18 };
  static int table = -1;
  static u64* mapped;
  static FILE* stream;
  static char own[32];
  if (table < 0) {
    sprintf(own, "out.%d", rank);
    SYS(mkdir(own, 0755));
    sync_directory(".");
    table = SYS(open(path("%s/table", own), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    if (!with("no-tmpdir")) SYS(flock(table, LOCK_EX));  // ferry keeps its gate there
    int file = SYS(open(path("%s/mapped", own), O_RDWR | O_CREAT, 0644));
    SYS(ftruncate(file, table_size));
    mapped = mmap(NULL, table_size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    stream = fopen(path("%s/stream", own), "we");
    write_file(path("%s/grid", own), O_EXCL, 100000, 1);  // never written again
  }
  u64 roll = dice(20, rank, 0), word = 0;
  write_file(path("%s/journal", own), O_APPEND, 8 + roll % 100, roll % 16 == 0);
  fprintf(stream, "%ld %" PRIx64 "\n", step, digest);
  SYS(pwrite(table, &digest, 8, roll % table_size));
  SYS(pread(table, &word, 8, (roll >> 20) % table_size));
  mapped[roll % (table_size / 8)] += digest;
  if (step % 8 == 0) {
    long number = step / 8;
    write_file(path("%s/restart.new", own), O_TRUNC, 8 + roll % 200000, 1);
    SYS(rename(path("%s/restart.new", own), path("%s/restart", own)));
    sync_directory(own);
    note("D %ld\n", step);
    fflush(record);
    SYS(mkdir(path("%s/dump.%ld", own, number), 0755));
    write_file(path("%s/dump.%ld/data", own, number), O_EXCL, 8 + roll % 20000, 0);
    if (number >= 3) {
      value("old-dump", hash_of_file(path("%s/dump.%ld/data", own, number - 3)));
      SYS(unlink(path("%s/dump.%ld/data", own, number - 3)));
      SYS(rmdir(path("%s/dump.%ld", own, number - 3)));
    }
  }
  // A flag that comes and goes under one name, with long stays in both states.
  const char* flag = path("%s/flag.%d", own, (int)((roll >> 32) % 16));
  value("flag", hash_of_file(flag));
  if (dice(21, rank, 0) % 4 == 0 && unlink(flag) != 0) write_file(flag, O_EXCL, 64, 0);
  const char* scratch =
      path("%s/scratch.%d.%d", getenv("TMPDIR") ?: "/tmp", rank, (int)((roll >> 40) % 4));
  if (!with("no-tmpdir")) {
    value("scratch", hash_of_file(scratch));
    write_file(scratch, O_TRUNC, 8 + roll % 3000, 0);
  }

  static const char* const names[] = {"journal", "table", "mapped", "restart", "grid", "stream"};
  const char* name = names[step % 6];
  if (step % 6 == 5) fflush(stream);
  value(name, mix(word, hash_of_file(path("%s/%s", own, name))));
  if (step % 5 == 0) note_listing(own);
  struct stat by_name, by_descriptor;
  SYS(stat(path("%s/table", own), &by_name));
  SYS(fstat(table, &by_descriptor));
  note("F name %lx.%lx\nF name %lx.%lx\n", by_name.st_dev, by_name.st_ino, by_descriptor.st_dev,
       by_descriptor.st_ino);
}

// A closed file with a hole, a mode, an ACL, an attribute and old times.
void file_traits(void) {
  enum { size = 1 << 22 };
  // A version, and then a tag with rights, and an id, for each entry. User 4321 may read.
  static const uint32_t acl[] = {2,  0x60001, -1, 0x40002, 4321, 0x00004,
                                 -1, 0x40010, -1, 0x10020, -1};
  const char* name = path("traits.%d", rank);
  if (step == 0) {
    int file = SYS(open(name, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    SYS(pwrite(file, &digest, 8, size));
    SYS(fchmod(file, 0641));
    fsetxattr(file, "user.origin", "load", 4, 0);  // not every file system has them
    fsetxattr(file, "system.posix_acl_access", acl, sizeof acl, 0);
    SYS(futimens(file, (struct timespec[]){{1000000000, 0}, {1100000000, 0}}));
    close(file);
  }
  struct stat found;
  char origin[8] = "";
  SYS(stat(name, &found));
  getxattr(name, "user.origin", origin, 7);
  char rights[sizeof acl] = "";
  getxattr(name, "system.posix_acl_access", rights, sizeof rights);
  note("F traits %o.%d.%d.%ld.%ld.%ld.%d.%s.%d\n", found.st_mode, found.st_uid, found.st_gid,
       found.st_atime, found.st_mtime, found.st_size, found.st_blocks < size / 1024, origin,
       !memcmp(rights, acl, sizeof acl));
}

// Input on a file server, which stays open and mapped, and is not needed again.
void project(void) {
  if (step > 0) return;
  int file = SYS(open("/media/project/mesh", O_RDONLY | O_CLOEXEC));
  value("mesh", hash(mmap(NULL, 65536, PROT_READ, MAP_PRIVATE, file, 0), 65536));
}

// The job's script has staged input in its TMPDIR, and collects the results from there.
void job_tmpdir(void) {
  value("staged", hash_of_file(path("%s/staged", getenv("TMPDIR"))));
  write_file(path("%s/result.%d", getenv("TMPDIR"), rank), O_APPEND, 8, 0);
}

// Ranks that started on one node pass data through its disk.
void sharing(void) {
  static MPI_Comm node = MPI_COMM_NULL;
  if (node == MPI_COMM_NULL) MPI(Comm_split(MPI_COMM_WORLD, rank / options.group, rank, &node));
  write_file(path("hand.%d", rank), O_TRUNC, 64, 0);
  MPI(Barrier(node));
  value("neighbour",
        hash_of_file(path("hand.%ld", rank - rank % options.group + (rank + 1) % options.group)));
  MPI(Barrier(node));
}

void parallel_io(void) {
  MPI_File file;
  u64 block[256], all[256 * max_ranks];
  fill(block, sizeof block, digest);
  MPI(File_open(MPI_COMM_WORLD, path("%s/parallel", options.records),
                MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file));
  MPI(File_write_at_all(file, rank * sizeof block, block, 256, MPI_UINT64_T, MPI_STATUS_IGNORE));
  MPI(File_sync(file)), MPI(Barrier(MPI_COMM_WORLD)), MPI(File_sync(file));
  MPI(File_read_at_all(file, 0, all, 256 * ranks, MPI_UINT64_T, MPI_STATUS_IGNORE));
  MPI(File_close(&file));
  MPI(Barrier(MPI_COMM_WORLD));
  value("mpi-io", hash(all, ranks * sizeof block));
}

// ---- File locks

static void set_lock(int kind, int file, int on) {
  struct flock range = {.l_type = on ? F_WRLCK : F_UNLCK, .l_len = 8};
  if (kind == 0)
    SYS(flock(file, on ? LOCK_EX : LOCK_UN));
  else
    SYS(fcntl(file, kind == 1 ? F_SETLKW : F_OFD_SETLKW, &range));
}

void locks(void) {
  if (step == 0) {  // held for the whole run
    int file =
        SYS(open(path("%s/held.%d", options.records, rank), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    set_lock(rank % 3, file, 1);
    MPI(Barrier(MPI_COMM_WORLD));
  }
  int other = (rank + 1 + dice(22, rank, 0) % (ranks - 1)) % ranks;
  int file = SYS(open(path("%s/held.%d", options.records, other), O_RDWR | O_CLOEXEC));
  struct flock range = {.l_type = F_WRLCK, .l_len = 8};
  int taken;
  while ((taken = other % 3 ? fcntl(file, F_SETLK, &range) : flock(file, LOCK_EX | LOCK_NB)) &&
         errno == EINTR) {
  }
  value("held", taken ? errno : 0);
  close(file);

  for (int i = 0; i < 2; i++) {
    int kind = dice(23, rank, i) % 3;
    u64 ticket = 0;
    file =
        SYS(open(path("%s/counter.%d", options.records, kind), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    set_lock(kind, file, 1);
    SYS(pread(file, &ticket, 8, 0));
    note("T lock.%d %" PRIu64 "\n", kind, ticket++);
    if (options.pace) usleep(dice(24, rank, i) % 16 ? 300 : 20000);
    SYS(pwrite(file, &ticket, 8, 0));
    set_lock(kind, file, 0);
    close(file);
  }
}

// Ranks that started on one node append to one file, which they keep open.
void common_log(void) {
  static int file;
  const char* name = path("common.%ld", rank / options.group);
  if (step == 0) file = SYS(open(name, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  SYS(write(file, &digest, 8));
  MPI(Barrier(MPI_COMM_WORLD));
  struct stat found;
  SYS(fstat(file, &found));
  value("common", found.st_size);
  MPI(Barrier(MPI_COMM_WORLD));
}
