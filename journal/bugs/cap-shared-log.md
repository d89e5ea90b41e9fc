# Two writers of one log were parted once they had written 100 other files

**Symptom.** The move was not refused, and 16 of 20 lines remained.

**Cause.** The table of updated files dropped old notes in silence, and a job on several nodes used only the latest 64.

**Fix.** All notes of updated files count. Their table has 4,096 slots, a removed file leaves it, and a lost note leaves a mark. A
rank with that mark is not parted from a neighbour that has updated any file. The table of new files still forgets. A file that
was written from empty and never opened again has no later write that a move could disturb, and a refusal there would bar every
job that writes a file for each step.

**Cost.** Such a move needs `--accept nfs-writers`, unless it takes all the node's ranks to one node. The freeze asks the server
about each file that two neighbours have both updated.

**Test.** `limits/cap-shared-log`, and `tests/system/test_file_servers.py -k overflow`.

**Found by.** The reviews of 0432b01.
