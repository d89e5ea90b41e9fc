# Files in an XFS project, and busy new logs, never got a copy

**Symptom.** The script read the old file for the rest of the job, and nothing said so.

**Cause.** Each draft was made at the top of the root, from where no link leads into a project. And an unfinished file was taken only as the extension of an earlier version.

**Fix.** A draft is made in its own directory. A file that has grown slowly for five seconds counts as a log. `ferry run` names each file that gets no copy, with the reason.

A second reader (a model) found two faults in that. A history whose header changes as it grows passed for a log, and came torn (`files/growing-history-arrives-torn`), so a log's start must now agree with a digest from the look. And nothing was named if the first node's disk was too full for the list, or if a file was replaced before each round could read it.

**Cost.** A checkpoint that is written at less than about 2 MiB/s shows half written, as it does without ferry.

**Tests.** `files/no-early-copies-in-project`, `files/busy-new-log-never-arrives`, `files/outdated-file-is-named`.

**Found by.** An independent tester (a model).
