# DESCRIPTION

*ferry run* takes the place of mpirun. While the job runs, *ferry drain* moves
all ranks off a node, which may then lose power. The program is neither changed
nor relinked, and nothing needs root.

An agent on each node hosts the ranks there. The other commands find the agents
through a contact file and work from any node of the job.

# EXAMPLE

```
ferry run --local 3 --spares 1 -n 4 ./model &
ferry drain local0
ferry status
```

# ENVIRONMENT

*FERRY_HOME*
	Where contact files and the default key are. Default _~/.ferry_.

*FERRY_SSH*
	The ssh program and its options.

*FERRY_DEBUG*
	If set, ferry says what it does on standard error.

# FILES

_$FERRY_HOME/jobs/ID.json_
	A running job's name, nodes and key. Whoever can read it controls the job.

_$FERRY_HOME/key_
	The key of agents that were started by hand. See *ferry-agent*(1).
