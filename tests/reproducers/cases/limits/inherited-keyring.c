// With an argument, adds a key to the session keyring that it has inherited. It reads that key, or
// the login's, after the drain.
#include <linux/keyctl.h>
#include <sys/syscall.h>

#include "job.h"

int main(int count, char** arguments) {
  begin();
  const char* name = count > 1 ? arguments[1] : "login";
  if (count > 1) syscall(SYS_add_key, "user", name, "secret", 6, KEY_SPEC_SESSION_KEYRING);
  ready();
  idle();
  char token[8] = "";
  const long key = syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_SESSION_KEYRING, "user", name, 0);
  syscall(SYS_keyctl, KEYCTL_READ, key, token, 6);
  printf("rank %d has \"%s\"\n", rank, token);
  return MPI_Finalize();
}
