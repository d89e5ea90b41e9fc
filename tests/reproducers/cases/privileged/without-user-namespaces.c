// For root: executes setpriv under a filter that forbids a new user namespace.
#include <errno.h>
#include <linux/sched.h>
#include <seccomp.h>
#include <unistd.h>

int main(int count, char** words) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  seccomp_attr_set(filter, SCMP_FLTATR_CTL_NNP, 0);
  seccomp_rule_add(filter, SCMP_ACT_ERRNO(EPERM), SCMP_SYS(unshare), 1,
                   SCMP_A0(SCMP_CMP_MASKED_EQ, CLONE_NEWUSER, CLONE_NEWUSER));
  if (seccomp_load(filter) == 0) execv("/usr/bin/setpriv", words);
  return 127;
}
