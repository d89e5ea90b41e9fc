# Kerberos tickets travelled to the spare

**Symptom.** `/tmp/krb5cc_0_Ab3dEf`, as sshd and PAM name a cache, was copied at a drain.

**Cause.** Only the exact name `krb5cc_UID` stayed behind.

**Fix.** The walk knows a ticket by its prefix, so one that is made during the move stays too. Files that `KRB5CCNAME` and six like variables name stay as well. Variables that name a directory, such as `GNUPGHOME`, are not followed: one that pointed at the job's output would leave that behind. For that reason `KRB5CCNAME=DIR:` counts only if it holds none of the job's directories.

**Cost.** A job that relied on the travelling ticket needs one on each node.

**Test.** `home/kerberos-ticket-with-suffix`, `home/credentials-in-variables`.

**Found by.** An independent tester (a model).
