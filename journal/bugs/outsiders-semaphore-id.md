# The unused id of an outsider's System V object meant another one after a move

**Symptom.** A rank had read a semaphore's id from a file. Its first `semop` came after a move and failed, and the job exited 0.

**Cause.** An id that has not been used is only a number in memory.

**Fix.** Code that has `semop`, `msgsnd`, `msgrcv` or `shmat` among its dynamic symbols, and not the call that gets such an id, can only have it from elsewhere. If the node has an object of that kind
that the user may use, the move needs `--accept ipc-objects`. For `shmat` only the program counts, since UCX divides the two calls between its libraries.

Code that has both calls may use an outsider's id too: see [outsiders-id-beside-own](outsiders-id-beside-own.md).

**Cost.** Three reads in `/proc` for each process and inspection, and one of each library's symbol names if the node has such an object; not measured.

**Test.** `limits/outsiders-semaphore-id`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
