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
