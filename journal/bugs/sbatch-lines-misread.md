# `ferry sbatch` refuses or misreads lines that sbatch takes

**Symptom.** It refused a flag of a site's plugin and an `#SBATCH` line with a last backslash. `--version` waited for a script. With `--script-partition`, `#PBS -l nodes=2:ppn=2` gave one rank and status 0.

**Cause.** ferry took every unknown option for one with a value, split the lines by a shell's rules, and knew only `#SBATCH`.

**Fix.** It learns the plugins' flags from `sbatch --help`, splits a line as sbatch does, and passes `--version` on. sbatch now reads the user's own file. `--script-partition` must understand every line, so it refuses `#PBS` and `#BSUB`.

**Cost.** One `sbatch --help` for a line with an option whose value is a word of its own.

**Tests.** `reports/flag-of-sites-plugin`, `reports/directive-ends-with-backslash`, `reports/version-waits-for-input` and `reports/pbs-directives-are-dropped`.

**Found by.** An independent tester (a model).
