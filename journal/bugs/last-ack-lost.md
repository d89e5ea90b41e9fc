# A rank stayed in MPI_Finalize while its peer's script lived

**Symptom.** A rank's last acknowledgement was lost, its program exited, and its wrapper waited for the other ranks. Its peer
dialed it for ever.

**Cause.** A rank counted as exited only when its whole command had ended. The call waited in a socket that the wrapper held and
never read.

**Fix.** A rank counts as exited to its peers once its MPI process has ended after `MPI_Finalize`. The agent takes back the calls
that wait in the socket, and their callers dial again.

**Cost.** None is left. At first it stopped [a wrapper with two MPI programs](two-programs-in-a-row.md).

**Test.** `network/last-ack-lost`.

**Found by.** The reviews of 0432b01.
