#include <sys/inotify.h>

#include "job.h"

int main(void) {
  char path[4096];
  struct inotify_event events[64];
  begin();
  snprintf(path, sizeof path, "%s/trigger", getenv("TMPDIR"));
  close(creat(path, 0644));
  int queue = inotify_init1(IN_NONBLOCK);
  inotify_add_watch(queue, path, IN_ATTRIB | IN_MODIFY | IN_CLOSE_WRITE);
  ready();
  idle();
  if (read(queue, events, sizeof events) > 0) {
    printf("rank %d has the event %#x\n", rank, events[0].mask);
  } else {
    printf("rank %d has no event\n", rank);
  }
  unlink(path);
  return MPI_Finalize();
}
