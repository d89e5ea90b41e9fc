# Ranks stayed stopped after Ctrl-Z and a logout

**Symptom.** The launcher died while suspended. `ferry attach` took the job up, but the ranks stayed stopped, and the status said "running".

**Cause.** Only the launcher's own SIGCONT undid its SIGSTOP.

**Fix.** A new launcher sends SIGCONT if the job's last SIGSTOP has none after it. Until then `ferry status` says that Ctrl-Z holds the ranks: a
launcher that is stopped and one that is dead are both silent.

**Cost.** None.

**Test.** `control/launcher-dies-suspended`.

**Found by.** The reviews of 0432b01.
