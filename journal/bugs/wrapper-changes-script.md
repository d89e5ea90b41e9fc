# The wrapper of `ferry sbatch` changes how a script runs

**Symptom.** Debian's `csh` did not start, `sbatch $0` in tcsh ended a chain with status 0, and `Command=` of `scontrol show job` was `/dev/fd/200`. A Perl script that waited for all its children hung. A segment that the script had submitted with `sbatch` lost its protection in silence.

**Cause.** ferry submitted a wrapper, which ran the script from a descriptor and started `ferry keep --tend` as its child. Only the wrapper could split a job.

**Fix.** `ferry sbatch` submits the user's own file, with some variables. The first launch starts the other process, by a double fork. A job that the script submits inherits the variables. The wrapper remains for `--script-partition` and for an `--export` that would drop them, and writes the user's text over Slurm's copy before it runs that.

**Cost.** A script sees `BASH_ENV` and `SLURM_PROLOG`. A job that inherits them inherits the `--signal` of the first command line too.

**Tests.** `reports/csh-script`, `reports/tcsh-script-resubmits-itself`, `reports/script-finds-its-directory`, `reports/chain-loses-protection`, and `script-waits-for-all-children` in `reports` and `batch`.

**Found by.** Two independent testers (models).
