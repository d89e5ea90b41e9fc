// Says where its pages are and which policies it has, before a move and after it.
#include <numaif.h>
#include <sched.h>

#include "../state/state.h"

enum { pages = 2048, bytes = pages * page };

static char* make_array(void) {
  char* array = map(bytes + page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  CHECK(munmap(array + bytes, page) == 0 && madvise(array, bytes, MADV_NOHUGEPAGE) == 0);
  return array;
}

// On the first or the last of the CPUs that it may use.
static char* touch_on(bool last, char* array) {
  cpu_set_t all, one = {0};
  CHECK(sched_getaffinity(0, sizeof all, &all) == 0);
  int cpu = last ? CPU_SETSIZE - 1 : 0;
  while (!CPU_ISSET(cpu, &all)) cpu += last ? -1 : 1;
  CPU_SET(cpu, &one);
  CHECK(sched_setaffinity(0, sizeof one, &one) == 0);
  memset(array, 1, bytes);
  CHECK(sched_setaffinity(0, sizeof all, &all) == 0);
  return array;
}

static void print_policy(void* address) {
  int mode;
  unsigned long nodes;
  CHECK(get_mempolicy(&mode, &nodes, 64, address, address ? MPOL_F_ADDR : 0) == 0);
  printf("%s/%lu", (const char*[]){"default", "preferred", "bind", "interleave"}[mode], nodes);
}

// To the nearest quarter.
static int percent_on_node_1(char* array) {
  static void* addresses[pages];
  static int nodes[pages];
  for (int i = 0; i < pages; i++) addresses[i] = array + i * page;
  CHECK(move_pages(0, pages, addresses, NULL, nodes, 0) == 0);
  int count = 0;
  for (int i = 0; i < pages; i++) count += nodes[i] == 1;
  return (4 * count + pages / 2) / pages * 25;
}

static void report(char* arrays[3]) {
  print_policy(NULL);
  for (int i = 0; i < 3; i++) {
    putchar(' ');
    print_policy(arrays[i]);
    printf(":%d", percent_on_node_1(arrays[i]));
  }
  putchar('\n');
  fflush(stdout);
}

static atomic_bool done;

// A pre-copy does not send such pages, but has the destination allocate them.
static void* rewrite(void* array) {
  for (int round = 0; !done; round++, usleep(50000)) memset(array, 1 + round % 200, bytes);
  return NULL;
}

int main(void) {
  begin();
  char* arrays[] = {touch_on(false, make_array()), touch_on(true, make_array()), make_array()};
  CHECK(mbind(arrays[2], bytes, MPOL_INTERLEAVE, &(unsigned long){3}, 64, 0) == 0);
  touch_on(false, arrays[2]);
  const pthread_t thread = start_thread(rewrite, arrays[1]);
  report(arrays);
  be_moved();
  done = true;
  join(thread);
  report(arrays);
  return pass();
}
