// Holds a socket, which cannot move, until the file "close" appears. Ends when "stop" does.
#include <mpi.h>
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>

static void say_and_await(const char* news, const char* file) {
  puts(news);
  fflush(stdout);
  while (access(file, F_OK) != 0) usleep(10000);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int held = socket(AF_INET, SOCK_DGRAM, 0);
  say_and_await("open", "close");
  close(held);
  say_and_await("closed", "stop");
  return MPI_Finalize();
}
