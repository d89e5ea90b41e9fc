Options end at _PROGRAM_. Long options may have one dash, as in *-np*.

# NODES

A host file has a list of hosts on each line, then settings for all of them:

```
n1 slots=4            # as for mpirun
n2:4                  # as for Hydra
ada@gpu[01-16]:8      # ranges as in Slurm, and a user for ssh
10.0.0.7 port=7601 name=n7
```

A host that states no slots has no limit. Once any host is named twice, each
naming counts as one slot. A rank can move only to a free slot.

With no nodes named and outside Slurm, the job runs on one stand-in node.

# LAUNCHERS

ferry, the program and the working directory must have the same paths on every
node. Nodes must be able to reach each other on any TCP port, unless their
agents were started by hand.

*ssh*
	The default for named hosts. It needs a login that asks no questions, from
	this host alone. Each ssh ends once its agent is up.

*slurm*
	The default under sbatch and salloc. One job step carries all agents and
	ranks. A node that is set to DRAIN or FAIL is emptied, starting within five
	seconds, and takes ranks again when it is resumed. Give sbatch *--no-kill*,
	or Slurm ends the job when an emptied node goes down. The node that runs the
	batch script can be emptied, but must stay up.

*none*
	The agents already run: see *ferry-agent*(1). In _HOST:N_, an _N_ of 1024
	or more is then the agent's port, and _HOST:PORT:SLOTS_ gives both. Agents
	that share a host are named _HOST:PORT_.

# RANKS

Ranks inherit the environment and the working directory. *FERRY_RANK* and
*FERRY_SIZE* are set for wrapper scripts, and *TMPDIR* is a folder of the rank's
own that moves with it and is removed at the end. Resource limits are those of
the node's agent.

Cores are claimed across the machine, so jobs that share one get different
cores. A rank for which none is free runs unbound.

# SIGNALS

*SIGINT*, *SIGTERM*
	End the job: ranks get SIGTERM, and SIGKILL two seconds later.

*SIGUSR1*, *SIGUSR2*
	Reach every rank once.

*SIGTSTP*, *SIGCONT*
	Stop and continue every rank.

Any other signal that ends *ferry run* leaves the job running, for
*ferry-attach*(1).

# EXIT STATUS

That of the first rank to fail, or the one given to MPI_Abort, or:

*1*
	A rank exited with 0 but without MPI_Finalize.

*2*
	Bad usage, a bad host file or too few slots. Nothing was started.

*110*
	*--timeout* ran out.

*125*
	ferry could not start the job, or has stopped it. It says why.

*126*, *127*
	The program cannot be executed, or is missing.

*128* + _N_
	A rank was killed by signal _N_, or *ferry run* was interrupted by it.
