# One record of places for an allocation

## The problem

Each job wrote its own view of the nodes over the allocation's note, and only when it had lost one. The next launch sorted the remaining nodes by that note.
An independent tester (a model) found seven plain scripts in which ranks then began beside other ranks' files, with status 0: host files, smaller steps, unequal nodes, two models, and a node lost between runs.

## The decision

The line is mapped onto the original nodes, and heirs are put in afterwards (`cli/launch/substitutes.h`). Lists, slots and spares then need no rules of their own.
The note is a log to which launches and homecomings append (`cli/launch/places.h`), since jobs run side by side. The notes of 0.2.0 are valid logs.

## Weighed and not built

| Option | Why not |
|---|---|
| Every node that has ever had a rank keeps a place | One `ferry srun` that stages input on all nodes would leave no spare to inherit or to hand back. So `--spares` takes a node's place away |
| Refuse each launch after a first node has left without an heir | It would end scripts that restart from a checkpoint on the file server. ferry knows of a node's local files only if they have travelled |
| Note the original CPUs in the log | A script may call `ferry slurm-env` before its first job, and `$FERRY_HOME` may be full. Variables have neither trouble |

## Launches that would miss their places

A script that writes its list of hosts anew leaves the gone node out, and ferry has to put it back. That is exact for a list in Slurm's order with even slots, and a guess for any other. Three wrong guesses gave ranks each other's files with status 0.

The record now has each line's mapping of ranks to nodes, once for each distinct mapping. A launch that rests on a guess starts only if its ranks get the nodes that they had in an earlier line of the same size, with heirs for gone nodes.
If there is no such line, a guess at the order or the turns must agree with the list as it is written. A guess at slots alone then stands, since to refuse it broke `sites/heir-ignores-stated-slots`, a plain step with slots of its own. The way out is a list that names the gone node, which needs no guess.

| Option | Why not |
|---|---|
| Hold every launch against the record | A script may give a later step another mapping on purpose, and would be refused only because some node had left |
| Give the ranks their recorded nodes, whatever the list says | That overrides a list which was changed on purpose, in silence |
| Refuse every launch for which no spare is left | It would refuse the step that copies the results off the disks, and the epilog would then take them. Only a line of the size of an earlier one is refused, and only if files in the job's directories have travelled |

## An heir's own files

The group knows nothing of a staged file that its ranks removed before they left, and the heir has its own copy. To set aside all that the group lacks would rename a user's whole home, if that is the working directory.
So the file must have been made in the allocation, before the job, and before the last change to the group's directory. The last is a proof and no guess, since a removal changes its directory.
An earlier step's output in the very directory that the ranks have changed is still set aside. [Nothing can tell](ties.md#two-nodes-share-one-path) it from staged input.

Outside the job's directories, a newer file of the heir's may be staged input or another model's restart file. If both versions are from the allocation, the next launch on the heir is refused. Older files do not count, or any file in `/tmp` would refuse it.

A second reader (a model) has checked these limits. That of removed files holds.
Outside Slurm no allocation dates the files, so a newer file on a machine that replaces a node is a tie, and the job ends with 125 (`sites/successor-has-newer-input-elsewhere`). Hidden files and those that are being written do not count, or each machine's `.bash_history` would fail a healthy job.

## Slurm's own srun

| Option | Result |
|---|---|
| `SLURM_HOSTFILE` with `SLURM_DISTRIBUTION=arbitrary` | On Slurm 22.05 it orders a step with one task on each node, but `srun -n 6` and `srun -N 1 -n 2` then fail |
| `ferry slurm-env` exits 1 if the orders differ | `eval "$(...)"` drops that status. To print `false` would work only under `set -e`, and there it would also end scripts that only copy results or run `ferry run` |
| A task prolog that sets `SLURM_PROCID` | The ranks of MPI and the names of output files would keep Slurm's numbers |
| **A shell function `srun` that runs `ferry srun`, only if the orders differ** | Chosen. A step keeps its places, or is refused by the name of an option. The function does not reach an `srun` that another program starts |

A second reader (a model) has checked that limit, and it holds. The function had broken `eval $(ferry slurm-env)` without quotes, which joins the lines into a syntax error. Each line now ends with a semicolon (`sites/slurm-env-without-quotes`).
