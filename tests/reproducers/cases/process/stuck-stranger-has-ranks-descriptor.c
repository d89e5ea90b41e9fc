// As stuck-stranger-maps-untouched-page.c, but the rank sends it the descriptor over a socket.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static int receive_descriptor(void) {
  int door = socket(AF_UNIX, SOCK_DGRAM, 0);
  struct sockaddr_un address = {AF_UNIX, "door"};
  bind(door, (struct sockaddr*)&address, sizeof address);
  _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))];
  struct msghdr message = {.msg_control = control, .msg_controllen = sizeof control};
  recvmsg(door, &message, 0);
  return *(int*)CMSG_DATA(CMSG_FIRSTHDR(&message));
}

int main(int argc, char** argv) {
  char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  *page = 'x';
  int file = receive_descriptor();
  char* result = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  dprintf(creat("mapped", 0644), "%d\n", getpid());
  while (access("hung", F_OK) != 0) usleep(10000);
  mmap(page, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  *result = 'R';
  return close(creat("stored", 0644));
}
