# An open file that an upgrade had replaced on an overlay refused the drain

**Symptom.** "it has /usr/local/share/tables (deleted) open, which now has another name".

**Cause.** An overlay only covers a file of its lower layer, which keeps its count of links.

**Fix.** A true loss of a name sets the time of change. A removed file on an overlay that is open for reading, and has not changed since the agent began, is of the lower layer. It travels as any removed file does.

**Cost.** None.

**Test.** `operator/upgraded-open-file-bars-drain`.

**Found by.** An independent tester (a model).
