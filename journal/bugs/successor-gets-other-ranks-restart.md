# A successor's files gave way to another group's

**Symptom.** A machine had replaced one first node, and held the files of a second that was off at the job's end. The second group's restart file took the name of the successor's own, and both ranks of the next job read it. Every status was 0.

**Cause.** A successor counted as a foreign node, so nothing noted what had come home to it. Its files were new inodes with old times, which is how another job's outdated copies look.

**Fix.** All that gets its name on a successor is noted as that node's own output. A successor also gets its own files before it names those of others, as a first node does.

**Test.** `tools/successor-gets-other-ranks-restart`.

**Found by.** An independent tester (a model).
