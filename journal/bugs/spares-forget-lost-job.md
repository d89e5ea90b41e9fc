# Spares forgot the status of a job that had lost all its ranks

**Symptom.** `ferry attach` found no job after the only host of a detached job had died.

**Cause.** A part without ranks that found all others gone took itself for left behind.

**Fix.** It keeps the status if a host died in its sight while no launcher was attached.

**Cost.** Those spares stay until `ferry attach`, `ferry stop` or `--keep-output`.

**Test.** `control/spares-forget-lost-job`.

**Found by.** An independent tester (a model).
