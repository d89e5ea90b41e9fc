# A moved rank lost a neighbour's System V object, or a POSIX message queue that it had closed

**Symptom.** A rank had a semaphore's id from a message. After its move `semop` failed or reached another object, and the job exited 0. A message in a closed POSIX queue was gone likewise.

**Cause.** Only `semget`, `msgget` and `shmget` made notes.

**Fix.** `semop`, `semtimedop`, `semctl`, `msgsnd`, `msgrcv`, `shmat` and `mq_open` do too. An object of any rank on the node refuses the move, under `ipc-objects`, since an id may not have been used yet.

**Cost.** Ranks beside one that has such an object are refused; their node could not be drained before either. An object of a process [outside the job](outsiders-semaphore-id.md) counts from its first use, or sooner.

**Test.** `limits/semaphore-id-by-message`, `limits/semaphore-id-used-later`, `limits/closed-message-queue` and `test_ipc_objects.py`.

**Found by.** The reviews of 0432b01.
