// Has the note of Go's linker and, like Go's runtime, makes its system calls by itself.
#include <dirent.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>

__asm__(
    ".pushsection .note.go.buildid, \"a\", @note; .balign 4; .long 4, 4, 4; .ascii "
    "\"Go\\0\\0none\"; .popsection");

static long call(long number, long first, long second, long third) {
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(third)
                   : "rcx", "r11", "memory");
  return number;
}

#ifdef STARTS_RUNTIME
static void* run(void* nothing) {
  return nothing;
}

// A library of Go's starts the runtime in a thread of its own.
__attribute__((constructor)) static void start_runtime(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, run, NULL);
}
#endif

int look(void) {
  return call(SYS_access, (long)"served/made", 0, 0) == 0;
}

int main(int count, char** words) {
  if (strcmp(words[count - 1], "look") == 0) return !look();
  static long entries[4096];
  const long size = call(SYS_getdents64, call(SYS_open, (long)"disk/members", 0, 0), (long)entries,
                         sizeof entries);
  for (char* at = (char*)entries; at < (char*)entries + size; at += ((struct dirent*)at)->d_reclen)
    puts(((struct dirent*)at)->d_name);
  return 0;
}
