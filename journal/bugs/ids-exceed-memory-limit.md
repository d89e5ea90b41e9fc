# Keeping the inode numbers of a large directory got a job killed for memory

**Symptom.** A rank with 150 MB under a limit of 200 had asked for the status of 5,000 files, in a directory of 100,000. Its drain had it killed.

**Cause.** Once the [ring of seen files](cap-file-ids.md) has wrapped, the freeze lists up to 131,072 files of the rank's directories. The source's agent holds
that list, within the job's limit, and no part of the plan counts it.

The comparison of the directories held a list of up to a million files in the same way.

**Fix.** Both lists are made and sent in parts, whose size follows the node's free memory. The move is refused by name if one directory does not fit, or if the memory runs low. Files
need numbers only where the destination has another disk, so they follow its answer, and are no longer in the image. The destination reads the source's rules from the process's own memory.

**Cost.** The messages of a move changed. A directory may be refused at a source that has under 1 KiB free for each of its files and each rank.

**Test.** `memory/ids-exceed-memory-limit` and `memory/listing-exceeds-memory-limit`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.

## Again, once all local files travelled

**Symptom.** With 150,000 local files and 25 MiB left under the limit, a drain had the rank killed. The walk and the sender's tables hold every file at once, and nothing counted them.

**Fix.** `TableRoom` counts each file before the walk keeps it, and the names of a directory as they are read. A first pass, a dry run and the survey may take half of the free memory, so that the pass
in the freeze still fits. The destination checks its own tables against the plan's count. Tables under 4 MiB are not checked.

**Cost.** Such a drain is refused, although the lists in parts had moved it. So `memory/listing-exceeds-memory-limit`, which demands the move, is an open bug, and `memory/many-files-near-memory-limit`
holds the same job to surviving. To move it, the tables would have to take under 100 bytes a file, or lie on a disk.

With enough room, the agent grew by 932 bytes for each of 150,150 files, against the 1,280 and more that are counted.

**Left.** The walks that renew a store's canary and send its files home are not counted. They take about an eighth of what the arrival was checked for.
