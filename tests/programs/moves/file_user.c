// file_user ACTION PATH [PATH]...: does each action, and then counts its steps in the file that it
// writes or maps until "stop" appears. Prints what it then finds in the file that it reads, and the
// count. The actions are read, write, hold, map and unlink of one path, and link and rename of two.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int reader = -1, writer = -1;
static volatile int* mapping;

static int checked(int result) {
  if (result < 0) exit(2);
  return result;
}

static void map_and_close(const char* path) {
  const int file = checked(open(path, O_RDWR));
  mapping = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}

static char** act(char** words) {
  const char* action = *words++;
  const char* path = *words++;
  if (strcmp(action, "read") == 0) reader = checked(open(path, O_RDONLY));
  if (strcmp(action, "write") == 0) writer = checked(open(path, O_WRONLY));
  if (strcmp(action, "hold") == 0) checked(open(path, O_RDWR));
  if (strcmp(action, "map") == 0) map_and_close(path);
  if (strcmp(action, "unlink") == 0) checked(unlink(path));
  if (strcmp(action, "link") == 0) checked(link(path, *words++));
  if (strcmp(action, "rename") == 0) checked(rename(path, *words++));
  return words;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (char** words = argv + 1; *words != NULL;) words = act(words);
  puts("ready");
  int steps = 0, found = 0;
  for (int last = 0; !last; usleep(1000)) {
    last = access("stop", F_OK) == 0;
    ++steps;
    if (mapping) ++*mapping;
    if (writer >= 0) checked(pwrite(writer, &steps, sizeof steps, 0));
  }
  if (mapping) checked(msync((void*)mapping, sizeof(int), MS_SYNC));
  if (reader >= 0) checked(pread(reader, &found, sizeof found, 0));
  printf("%d %d\n", found, steps);
  MPI_Finalize();
}
