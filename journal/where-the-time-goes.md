# Where the time of a drain goes, at full size

The question was written before the run.

**In the brief's job of 2,048 ranks on 512 nodes, where does the time go when one node with 4 x 1.5 GB is drained, and when a tenth of the nodes are? Is the limit the link, the CPUs, the tail or waiting?**

One machine cannot tell. Its stand-in nodes share one memory bus and are all equally fast, so they have no tail, and 50 such nodes with their spares need 600 GB.
The smallest cluster that answers it gives four cores only to the nodes that are drained and to their spares, and two to each other node, whose ranks have 1 MB of state.
