// Updates the key that it has inherited, and reads it after the drain.
#include <linux/keyctl.h>
#include <sys/syscall.h>

#include "job.h"

int main(void) {
  begin();
  syscall(SYS_add_key, "user", "login", "newest", 6, KEY_SPEC_SESSION_KEYRING);
  ready();
  idle();
  char token[8] = "";
  const long key = syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_SESSION_KEYRING, "user", "login", 0);
  syscall(SYS_keyctl, KEYCTL_READ, key, token, 6);
  printf("rank %d has \"%s\"\n", rank, token);
  return MPI_Finalize();
}
