# A job in a container lost the files that its container did not show

An independent tester (a model) found this with real Apptainer. One run left results on a node's disk, and the next was `apptainer exec` without a bind of them.
After a drain the node counted as emptied. Under `ferry sbatch` it was handed back with the only copy. Under ssh the next run started on its heir without the results. Both ended with status 0 and no word.

The agent runs in the container, and so did the agent that looks at a node before it is given up. Neither could see the files.

| Option, each only reasoned about but the last | |
|---|---|
| Bind all the user's local roots into the container | It changes what the program sees, and a spare may lack those roots |
| Have the launcher look from outside after the drain | The node may lose power as soon as the drain ends. A look at the launch costs a second login or step on each node |
| List the files before the container starts | Each start of an agent would wait for a walk of the disks, also in a preemption's grace time |
| Count every node of such a job as not emptied | A script that binds all its files could no longer give a node back, or go on without its container |
| **Leave a helper outside, on a socket that the agent inherits** | Built. It compares the container's mounts with the node's by device and path, in the background |

The agent's report carries the answer, so it outlasts the node. While the helper has not answered, or if there is none, the node counts as having such files.
The look before a node is given up asks afresh, and so sees what other steps have written since. The rules for a node with files of its own then apply unchanged: it is kept, and under `ferry sbatch` the carrier moves them.

That path had a bug of its own. A run whose stores were all empty recorded a delivery to the node that the carrier had given up, and the script was cancelled for files "partly elsewhere". Such a run now records nothing.

A later job is refused on the heir, unless its agents have the same prefix. That job could not see the files on their own node either, so a loop of runs in one container goes on beside any stray file.

The same cause made a health command look at the container's paths, and close every healthy node. The helper now runs it.

**Cost.** Each node has one more process, and walks the user's local files once more at the start. An unrelated file outside the container keeps a node, and refuses a later job in another container or in none, until `--same-everywhere` names it.
A health command that needs a program of the image must now enter the container itself.

**Not covered.** Another step may write a file outside after the job has started. If the node then loses power before the look, nobody has seen it, as without a container. `ferry replace` only follows the launcher's warning.

The tests are `core/container-leaves-earlier-results`, `core/container-that-shows-all-has-heir`, `core/health-command-runs-in-container`, `batch/container-step-loses-earlier-files` and `batch/container-step-keeps-both-kinds-of-files`. Without Apptainer they use a stand-in made of bubblewrap.
