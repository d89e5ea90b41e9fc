# NO DRAIN: a shared library of the program has a getline of its own, as in Kernighan and Ritchie's book.
cat >lines.c <<'END'
#include <stdio.h>
static FILE* input;
int getline(char* line, int room) {
  int size = 0, next;
  while (size < room - 1 && (next = getc(input)) != EOF && next != '\n') line[size++] = next;
  line[size] = 0;
  return size;
}
int count_lines(const char* path) {
  char line[100];
  int count = 0;
  input = fopen(path, "r");
  while (getline(line, sizeof line) > 0) count++;
  return count;
}
END
cat >main.c <<'END'
#include <mpi.h>
#include <stdio.h>
int count_lines(const char* path);
int main(void) {
  MPI_Init(NULL, NULL);
  printf("%d lines\n", count_lines("input"));
  return MPI_Finalize();
}
END
seq 3 >input
cc -std=c99 -O2 -shared -fPIC -o liblines.so lines.c && mpicc.openmpi -o program main.c "$PWD/liblines.so" ||
  fail "set-up: the program does not build"
launch 1 -n 1 ./program
must_be_right "3 lines"
