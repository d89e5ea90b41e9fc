// forbid CALL COMMAND...: runs the command under a filter that fails this system call with EPERM.
#include <errno.h>
#include <seccomp.h>
#include <unistd.h>

int main(int, char** arguments) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  seccomp_attr_set(filter, SCMP_FLTATR_CTL_NNP, 0);
  int call = seccomp_syscall_resolve_name(arguments[1]);
  if (seccomp_rule_add(filter, SCMP_ACT_ERRNO(EPERM), call, 0) != 0 || seccomp_load(filter) != 0)
    return 2;
  return execvp(arguments[2], arguments + 2);
}
