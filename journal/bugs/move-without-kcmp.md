# Without kcmp, a moved rank's descriptors overwrote each other

**Symptom.** Under Podman's seccomp profile, a rank with `>log 2>&1` moved with no warning. Its two streams then overwrote each other's lines, and the job ended with 0. `ferry check` had passed.

**Cause.** That profile refuses `kcmp` without `CAP_SYS_PTRACE`. The inspection took the failure for "these are two open files", and gave each descriptor its own offset.

**Fix.** The inspection first tries the call, and refuses the move by name if it fails. `ferry check` and a dry run make that inspection too.
Sharing could also be found by changing a flag through one descriptor and reading it through the other. But the comparison after a move, and those of threads and epoll sets, need `kcmp` as well.

**Cost.** In such a container no rank moves, also one without duplicated descriptors.

**Test.** `clients/container-parts-shared-offset`.

**Found by.** An independent tester (a model).
