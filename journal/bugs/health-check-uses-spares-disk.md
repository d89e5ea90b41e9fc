# ferry's own health check made an unused disk needed

**Symptom.** A job ran with `ferry-health-disk /scratch`, and never touched that disk. After one move, the disk of the new node failed. The drain was refused, and the job ended with 125.

**Cause.** The check makes and removes a file at the top of the root. Since 7b82a357 that counted as use, also for the question whether the job can do without the store.

**Fix.** Names that have come and gone only keep a destination from passing the root over. A store that has always been empty can be left out again.

**Cost.** A field in a message, and a mark in the store. At first there was no mark, so the names before the last move were forgotten, and a second move could take the directory away (`returns/empty-scratch-vanishes-in-second-move`).

**Test.** `returns/health-check-uses-spares-disk`.

**Found by.** An independent tester (a model).
