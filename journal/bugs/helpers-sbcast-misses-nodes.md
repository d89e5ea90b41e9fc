# A helper's sbcast reached only the first node, and its ssh the old machine

**Symptom.** After the split, a script that the job's script started ran `/usr/bin/sbcast`. The other nodes kept their old input, and the status was 0. After a move, `scp NODE:` read the files that had stayed behind.

**Cause.** ferry caught these commands only through `PATH` and the text of the job's own script.

**Fix.** [A preloaded library](../no-moving-out.md#catching-sbcast-and-ssh) has them begin as `ferry keep`. Before the first launch they keep the job whole. After it, `sbcast` reaches every node, and `ssh` goes to the machine that has the node's files.

**Cost.** Each program of the script loads one more small library. A script that replaces `LD_PRELOAD` loses the guard.

**Test.** `test_slurms_own_sbcast_in_a_helper_reaches_every_node`, `test_an_sbcast_before_the_first_launch_keeps_the_job_whole`, the two `test_a_login_*`, `test_the_hook_disturbs_no_sanitizer_preload_or_container` and `Logins.*`.

**Found by.** The developer, by reading.
