# Every remote shell got the options of ssh

**Symptom.** A shell that takes a host and a command took `-xT` for the host. One in `OMPI_MCA_plm_rsh_agent` was ignored.

**Cause.** ferry assumed ssh.

**Fix.** Only a command with `ssh` in a word's last part gets the options. Of Open MPI's list, the first shell that exists is taken.

**Cost.** A wrapper of ssh with another name no longer gets `BatchMode`.

**Test.** `control/remote-shell-gets-options-of-ssh` and `control/other-remote-shell-in-variable`.

**Found by.** An independent tester (a model).
