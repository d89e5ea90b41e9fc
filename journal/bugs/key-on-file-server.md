# A `FERRY_HOME` on a file server shows the job's key to the network

**Symptom.** The contact file holds the job's key, and goes to the server like any other file. Whoever reads that traffic can run code in the job.

**Cause.** The default is `~/.ferry`, and most home directories are on NFS without encryption.

**Fix.** None. Three were weighed, and none was built:

| Way | Why not |
|---|---|
| Keep the key on each host's own disk | `ferry rejoin` on a node that has rebooted, and commands on another login node, have only the shared file |
| Encrypt it by MUNGE | It exists only under Slurm, and a credential is meant to last an hour at most |
| Let a command prove itself by writing a public key there | Every command would need a healthy file server, at the agent too. And plain NFS lets a forger write as any user |

A local `FERRY_HOME` avoids the bug, at the cost of the first row.

**Test.** `security/key-on-file-server`, which is expected to fail.
