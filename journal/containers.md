# `apptainer exec` in front of the program

Sites write `mpirun apptainer exec IMAGE PROGRAM`. Under ferry that job ran, but each drain was refused, since the rank had a mount namespace of its own.

| Option | |
|---|---|
| Rebuild the rank's namespaces at the destination | Only reasoned about. The image is mounted by a FUSE process in the rank's own tree, whose state no move can keep |
| Start the keeper and the restore target in a container for each rank | Only reasoned about. The agent opens, walks and stores a rank's files by their paths, and every one of those would need translating. It would spare the image the agent's libraries |
| **Take the runtime's words off the command, and start each agent under them** | Built. Agents in containers already worked, so only the launcher changes, and only for such a command |

A node's ranks then share one container. That is the same to them unless an option gives each container something of its own, so only listed options are taken.
For any other, and for an image in which `ferry check` fails, the job runs as before, and the launcher says why no rank can move. To stop would end jobs that ran before.

Ranks must get the image's variables. To model Apptainer's rules would be a guess, so the launcher enters the container once and reads the result.

## What went wrong

- The first drain was refused for "files in /etc". Apptainer's root is an overlay without an upper layer, in which the user owns the mount points. `mountinfo` shows that mount as `rw`, and only its file system as `ro`.
  Such an overlay no longer counts as writable. That is not done for other file systems: an ext4 that errors have made read-only looks the same, and its files must still travel.
- Under a remote shell the agents then lost their image, with `ENOTCONN`. An agent goes into the background there, and Apptainer ends its FUSE process with the container's first process.
  Stand-in nodes had hidden that. Now the whole container goes into the background. The `--agent-prefix` for Apptainer that the manual gave, untested, starts agents in the same way, and is no longer advised.
- Apptainer itself does not start as root on the test machine, whose root lacks one capability. So root is untested, as is a setuid installation. The tests with sshd and Slurm, which run as root, use a script in its place.

- An agent in a container knows too little of its node. [Files were lost for that](bugs/container-hides-files.md), so it now has a helper outside.

The tests are in `tests/applications/test_apptainer.py`. They build their image from the host's own files.
