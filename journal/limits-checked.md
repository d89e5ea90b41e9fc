# Do the arguments for "no fix" hold?

The manual lists some wrong answers as limits, each with an argument. An independent tester (a model) read those arguments. It tried none of the fixes that it names, and nobody has since.

| Limit | Verdict | Left to try |
|---|---|---|
| Slurm's signal reaches a moving rank twice | Fails. A signal has no identity, but each agent can now count it | Carry the source's count with the rank |
| Raw calls see NFS's old cache | Holds only for refusals | A filter, installed at the restore |
| A static program lists in another order | Holds only for refusals | A filter on `getdents64` from its `exec` on |
| Go code is missed | Partly | Look for `.go.buildinfo`, and at load time |
| Static programs see other groups as 65534 | Fails | A filter that the owner service answers |
| A later `dlopen` mixes versions on a patched node | There is no argument | Carry the siblings of loaded libraries, or refuse |
| An outsider first opens an NFS file after the move | Holds for refusals | The source can watch those files while it lives |
| Sums differ from `mpirun`'s | Holds, since those depend on placement | |
| An outsider takes a moving lock | Holds for the gap. Not for the hang, nor for the rank's own static helpers | Bound the wait; pause the helpers |
| A nameless file that an outsider shares | The outsider cannot be seen, but the file can | Refuse on such servers, at a cost to ordinary programs |
| Raw inode numbers | Holds for raw calls. Not for `ftok` and `fts_children` | Wrap those two |
| A brief MPI process behind a static wrapper | Holds for a daemon's child only | Say so if no rank has called `MPI_Init` |
| Unreported mistakes of faulty programs | Fails. They are choices of cost | Check them |
| A copy of another user's file | Holds for its owner. Not for what `stat` shows, nor for a lost ACL | Show the true ids; refuse |
