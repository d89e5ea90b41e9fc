# A script's `--no-kill` was believed though the command line had turned it off

**Symptom.** With `sbatch --no-kill=off` over a script that has `#SBATCH --no-kill`, a drain said "may lose power". Slurm ended the job when the
node went down.

**Cause.** Slurm does not report the option, and ferry read only the script and the environment.

**Fix.** ferry asks `sacct` for the command line. One that turns the option off overrules both. Without one, the script is not believed.
[Nor are the variables](no-kill-variable-turned-off.md).

**Cost.** At a site without accounting, a batch job needs `--assume-no-kill` before a drain exits 0. A launch makes one more
query.

**Test.** `control/no-kill-off-on-command-line`; `NoKill.ACommandLineMayTurnNoKillOff`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
