# A rank stayed in MPI_Finalize while its peer's script lived

**Symptom.** A rank's last acknowledgement was lost, its program exited, and its wrapper waited for the other ranks. Its peer
dialed it for ever.

**Cause.** A rank counted as exited only when its whole command had ended. The call waited in a socket that the wrapper held and
never read.

**Fix.** A rank counts as exited to its peers once its MPI process has ended after `MPI_Finalize`. The agent takes back the calls
that wait in the socket, and their callers dial again.

**Cost.** A wrapper that runs two MPI programs in a row now stops the job with a clear error, if the job has several ranks. Open
MPI 4's `mpirun` fails it too. Under ferry it could work, but nothing kept the messages of the two programs apart.

**Test.** `network/last-ack-lost` and `process/second-mpi-program`.
