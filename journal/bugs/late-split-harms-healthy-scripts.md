# The first late split harms scripts that no fault has met

**Symptom.** On a site with a prolog, two steps side by side stopped seeing each other's local files, with status 0, a step beside a run waited for ever, and a server lost its node's name. Anywhere, a user's wrapper of `mpirun` and a `BASH_ENV` with a variable were passed over in silence. A module in a function, or `srun -o %J`, cancelled the job. A script that changed `HOME` got 125.

**Cause.** Moving out was taken for the safe way, but it is a move, with a move's limits, that nobody has asked for. The trap in bash put the stand-ins before any launcher, and functions do not inherit it. Each launch looked for the job's note under its own `HOME`.

**Fix.** A script that runs commands side by side, or uses its nodes' names, stays whole where it would move out. So does one with those modules or patterns. The trap passes over only Slurm's and an MPI's own launchers, and `BASH_ENV` is expanded. The script gets `FERRY_HOME`.

**Cost.** Those scripts are not protected. The signs are read from the script's own text, so one that hides them in a script that it starts still moved out. [Moving out has since been deleted](../no-moving-out.md).

**Tests.** `batch/runs-that-move-out-stop-sharing-files`, `batch/side-step-waits-for-run-that-moved-out`, `batch/node-that-moved-out-loses-its-name`, `reports/own-mpirun-is-passed-over`, `reports/own-bash-env-is-not-expanded`, `reports/module-in-function-cancels-job`, `reports/step-with-own-output-cancels-job`, `reports/launch-with-other-home-fails` and `SplitPlan.*`.

**Found by.** An independent tester (a model), before it was released.
