// Rank 1 has state of which the kernel shows too little. The argument chooses which.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "job.h"

static int files[2];

static void prepare(char question) {
  if (question == 'l') {
    files[0] = open("table", O_RDWR);
    mlock(mmap(NULL, 4096, PROT_READ, MAP_SHARED, files[0], 0), 4096);
  }
  if (question == 'f') {
    files[1] = open("data", O_RDWR | O_CREAT | O_NOFOLLOW, 0644);
    files[0] = open("data", O_RDWR | O_NOFOLLOW);
    unlink("data");
  }
  if (question == 's') {
    FILE* id = fopen("id", "r");
    if (fscanf(id, "%d", files) != 1) abort();
    fclose(id);
    semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID);
  }
}

int main(int count, char** arguments) {
  const char question = *arguments[1];
  const int maker = getpid();
  if (question == 'c' && (socketpair(AF_UNIX, SOCK_STREAM, 0, files) != 0 || fork() != 0)) _exit(0);
  begin();
  if (rank == 1) prepare(question);
  const int flags = fcntl(files[0], F_GETFL);
  ready();
  idle();
  if (rank != 1) return MPI_Finalize();
  struct ucred peer = {0};
  getsockopt(files[0], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer});
  int same = question == 'c' ? peer.pid == maker : fcntl(files[0], F_GETFL) == flags;
  if (question == 's') same = semop(files[0], &(struct sembuf){.sem_op = 1}, 1) == 0;
  if (question == 'l') {
    same = flock(files[0], LOCK_EX) == 0 && close(files[0]) == 0 &&
           flock(open("table", O_RDWR), LOCK_EX | LOCK_NB) != 0;
  }
  puts(same ? "the same" : "different");
  return MPI_Finalize();
}
