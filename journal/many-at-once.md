# Many drains at once

## A question for separate machines

It was written before the run. **When each agent has its own core, do 100 drains make one stall, and is it at most 1.5 times that of one drain?**

On one machine the stall of 49 drains with slow links is no longer than that of the slowest node. But the stall of small ranks is CPU time, which stand-in nodes take from the same cores.
The smallest cluster that answers it has 205 machines of one core: 100 that are drained, 4 that stay, and 101 spares. Each node has 18 ranks of 1 MB, as in [the run that missed the target](thousand-machines.md).
The old and the new code take turns. Each job gets four single drains, then one command for 100 nodes, and then 100 notices.
