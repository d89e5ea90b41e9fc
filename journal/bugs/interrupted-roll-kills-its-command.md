# Ctrl-C on a piped roll killed the node's command

**Symptom.** The command died halfway, by SIGPIPE.

**Cause.** It wrote to the roll's own pipe, whose reader had ended too.

**Fix.** It writes to a `cat`, which drops the rest once the reader has gone. Terminals and files are passed on as before.

**Cost.** One or two more processes for each command. Its last line may follow the roll's next.

**Test.** `operator/interrupted-roll-kills-its-command`.

**Found by.** An independent tester (a model).
