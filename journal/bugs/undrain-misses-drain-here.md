# Each kind of undrain ended only half of `ferry drain --here`

**Symptom.** A node stayed drained if its agent was gone at `ferry undrain --here`. One that `ferry undrain NODE` had opened did not return by itself when its agent died.

**Cause.** The drain leaves a hold in the job and a note on the host. Without an agent the first command reached only the note, and the second reaches only the hold.

**Fix.** Both leave a note with their time. A new agent lifts the hold if `ferry undrain --here` came after it, and a job ignores a drain's note that is older than its own `ferry undrain`.
A missing note would have been no proof, since a container can hide it, and other jobs still need the drain's note.

**Still open.** The second symptom remains for agents in a container, or that cannot write in `/run/lock`.

**Cost.** Empty files that last until the reboot. The hold's term is now its time.

**Test.** `holds/undrain-here-without-agent-lifts-nothing`, `holds/drain-here-outlasts-its-undrain` and `holds/drain-here-after-undrains`.

**Found by.** An independent tester (a model).
